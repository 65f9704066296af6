package beacon

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// editedStream passes each write of an event stream through a function.
type editedStream struct {
	http.ResponseWriter
	edit func(string) string
}

func (s editedStream) Write(p []byte) (int, error) {
	_, err := fmt.Fprint(s.ResponseWriter, s.edit(string(p)))
	return len(p), err
}

func (s editedStream) Unwrap() http.ResponseWriter { return s.ResponseWriter }

// followEdited follows a node that opens only one stream, and edits that from a time on.
func followEdited(t *testing.T, plan *chain.Plan, from time.Time, edit func(string) string) (viewAt func(time.Time) auction.FeedView) {
	t.Helper()
	_, node := startNode(t, plan, chain.ServerOptions{})
	var opened atomic.Bool
	_, viewAt = follow(t, overlaid(node, map[string]http.HandlerFunc{"/eth/v1/events": func(w http.ResponseWriter, r *http.Request) {
		if opened.Swap(true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		node.handler.ServeHTTP(editedStream{w, func(text string) string {
			if time.Now().Before(from) {
				return text
			}
			return edit(text)
		}}, r)
	}}))
	return viewAt
}

const droppedNotice = ":error - dropped 3 messages\n\n"

func TestTheEventsThatFollowANoticeOfDroppedOnesAreTaken(t *testing.T) {
	for comment, isGap := range map[string]bool{droppedNotice: true, ": keep alive\n\n": false} {
		for _, before := range []string{"event: head", "event: payload_attributes"} {
			synctest.Test(t, func(t *testing.T) {
				plan := newPlan(t, chain.Script{}, 1)
				parent := plan.Slot(3).Final()
				viewAt := followEdited(t, plan, parent.Announced, func(text string) string { return strings.Replace(text, before, comment+before, 1) })
				view := viewAt(parent.Announced.Add(time.Millisecond))
				require.True(t, view.Connected)
				require.Equal(t, auction.Word{Key: parent.Attributes.Opening().Key, Announced: true, Stance: auction.OnChain}, view.Words[len(view.Words)-1])
				require.Equal(t, isGap, view.Missed >= 3, comment)
			})
		}
	}
}

func TestAReorgInDroppedEventsIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 3, At: seconds(-4)}}}, 1)
		slot := plan.Slot(3)
		at, gone := slot.Final().Announced, slot.Parents[0].Attributes.Opening().Key
		viewAt := followEdited(t, plan, at, func(string) string { return droppedNotice })
		require.False(t, viewAt(at.Add(-time.Millisecond)).Abandons(gone))
		require.True(t, viewAt(at.Add(time.Millisecond)).Abandons(gone))
	})
}

func TestASlotOpensOnALateBlocksParentThoughNoNodeAnnouncesThat(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Fork: "gloas", Events: []chain.Event{{Kind: chain.LateHead, Slot: 3, At: seconds(-8.5), Unannounced: true}}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		_, viewAt := follow(t, node)
		slot := plan.Slot(3)
		view, want := viewAt(slot.Start), slot.Final().Attributes.Opening()
		require.NotEmpty(t, view.Openings)
		if !slices.ContainsFunc(view.Openings, func(o auction.Opening) bool { return o.Key == want.Key }) {
			breach = errors.New("no auction is open for the proposer that reorgs the late block")
		}
	})
	knownbug.Expect(t, "C20", breach)
}
