package doctor

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// votersIn has a voter for each letter, in the region of that name.
func votersIn(t *testing.T, regions string, r config.Roster) *config.Roster {
	t.Helper()
	r.Name, r.Regions = "coop", []string{"a", "b", "c"}
	for i, region := range regions {
		id := byte(i + 1)
		r.Relays = append(r.Relays, config.Member{
			ID: roster.RelayID(id), Name: fmt.Sprint("r", id), Region: string(region), Voter: true,
			Address: fmt.Sprint("host:", id), PeerKey: config.Key32{id}, SigningKey: config.PublicKey{id},
		})
	}
	_, err := r.Marshal()
	require.NoError(t, err)
	return &r
}

// whileFourWaitToJoin runs a check at one of three voters.
func whileFourWaitToJoin(t *testing.T, check func(*exam)) string {
	t.Helper()
	first, dir := votersIn(t, "abc", config.Roster{}), t.TempDir()
	next := votersIn(t, "abcaabb", config.Roster{Version: 2, Replaces: first.Fingerprint()})
	saved, err := json.Marshal([]membership.Record{{Document: first.File().Document}, {Document: next.File().Document, From: membership.Undecided}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "rosters.json"), saved, 0o600))
	return findings(config.Relay{DataDir: dir}, func(e *exam) {
		e.setup.Roster, e.setup.Self = next, next.Relays[0]
		check(e)
	})
}

func TestLinksAreJudgedByTheRosterInForce(t *testing.T) {
	joiners := func(answer bool, members ...status.Link) []status.Link {
		for id := range roster.RelayID(4) {
			members = append(members, status.Link{ID: 4 + id, Answered: answer})
		}
		return members
	}
	up := []status.Link{{Relay: "r2", Answered: true}, {Relay: "r3", Answered: true}}
	for want, links := range map[string][]status.Link{
		"^ok .*all 2 peers":          up,
		"^FAIL .*too far .*r2 .*r3 ": {{Relay: "r2", Answered: true, RoundTrip: 360}, {Relay: "r3", Answered: true, RoundTrip: 360}},
		"^WARN .*no answer from r4 ": joiners(false, up...),
		"^FAIL .*no answer from r2 ": joiners(true, status.Link{ID: 2}, status.Link{ID: 3}),
	} {
		require.Regexp(t, want, whileFourWaitToJoin(t, func(e *exam) { e.judgeLinks(links) }))
	}
}

func TestAStoppedRelaysFileSaysNothingOfItsBuilders(t *testing.T) {
	require.Regexp(t, "^WARN .*only while the relay runs", whileFourWaitToJoin(t, func(e *exam) { e.checkSimulator(t.Context(), nil) }))
}
