package slots

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func textOf(t *testing.T, story Story) string {
	t.Helper()
	var text strings.Builder
	require.NoError(t, story.Write(&text))
	return text.String()
}

func TestAStoryOpensWithTheBidThatWasSigned(t *testing.T) {
	a := newRelay()
	require.Regexp(t, `^Slot 100: no bid\.`, textOf(t, tell(t, a)))

	signed, again, later := bidFor(2e17), bidFor(2e17), bidFor(4e17+1)
	again.Rank.Value = auction.Wei(3e17)
	a.Leading(signed)
	a.HeaderAnswered(t.Context(), slot, signed.Rank, nil)
	a.Leading(again)
	a.Leading(later)
	require.Regexp(t, `^Slot 100: 0x00000000… bid the most, 0\.4 ETH`, textOf(t, tell(t, a)))

	a.getsBlock(signed.Rank.BlockHash, nil)
	require.Regexp(t, `^Slot 100: 0x00000000… won with 0\.2 ETH\.\nIt is DELIVERED`, textOf(t, tell(t, a)))
}

func TestEachRelayIsNamedOnceAndTheChainIsNoCaller(t *testing.T) {
	a, b := newRelay(), newRelay()
	for _, r := range []*relay{a, b, a, b} {
		r.now = a.now.Add(time.Millisecond)
		r.Published(ours, 0, auction.Broadcast, "")
		a.now = r.now
	}
	a.getsBlock(ours.Rank.BlockHash, nil)
	text := textOf(t, tell(t, a, b))
	require.Contains(t, text, "at a and b, the first")
	require.Contains(t, text, "the relay's own beacon node got block")
}

func TestAMissedSlotIsTheProposersFaultOnlyIfNoRelayHeldItUp(t *testing.T) {
	for name, c := range map[string]struct {
		arrived, took time.Duration
		refusal       error
		proposers     bool
	}{
		"late":                   {4100 * time.Millisecond, time.Second, tooLate, true},
		"too near the deadline":  {3900 * time.Millisecond, 0, tooLate, true},
		"kept waiting till late": {time.Second, 3100 * time.Millisecond, tooLate, false},
		"signed twice":           {0, 0, auction.Refuse(auction.Equivocation, "twice"), true},
		"no quorum":              {0, 0, unavailable, false},
	} {
		r := newRelay()
		r.Leading(ours)
		r.now = r.now.Add(c.arrived + c.took)
		r.BlockAnswered(context.WithValue(t.Context(), arrivalKey{}, arrival{at: time.Now().Add(-c.took)}), slot, ours.Rank.BlockHash, true, c.refusal)
		story := tell(t, r)
		require.Equal(t, Missed, story.Outcome, name)
		require.Equal(t, c.proposers, story.ProposersFault, name)
	}
}

func TestEachClientGetsItsOwnFormAndTextStaysText(t *testing.T) {
	r := newRelay()
	r.HeaderAnswered(from("192.0.2.1", "<script>"), slot, ours.Rank, nil)
	story := tell(t, r)
	for _, c := range []struct{ page, query, accept, want string }{
		{"story", "", "text/html,*/*", `(?s)href="99".*href="101".*&lt;script&gt;.*</html>`},
		{"list", "", "text/html", `(?s)href="slots/100".*unsold.*</html>`},
		{"story", "?json", "text/html", `^\{"slot":100`},
		{"story", "", "*/*", `^\{"slot":100`},
		{"story", "", "text/plain", `^Slot 100: `},
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/"+c.query, nil), httptest.NewRecorder()
		request.Header.Set("Accept", c.accept)
		if c.page == "list" {
			respond(response, request, c.page, Stories{story})
		} else {
			respond(response, request, c.page, &story)
		}
		require.Regexp(t, c.want, response.Body.String())
	}
}

func TestAValueIsRoundedAsOnTheLivePage(t *testing.T) {
	for wei, want := range map[uint64]string{57_138e12: "0.05714 ETH", 999_999e12: "1 ETH", 10e18: "10 ETH", 1e12: "0.000001 ETH"} {
		require.Equal(t, want, roughEther(Wei(auction.Wei(wei))))
	}
}
