package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

// Voter a0 is long dead, and c0 reports that a1 has its seat. That needs b0's vote, and b0 is lost.
func TestAMoveIsFollowedOnlyIfAQuorumCanHaveAgreedToIt(t *testing.T) {
	const lastWithout, firstWith = -4000, 0
	kept, unseated := []string{"a1", "b0", "c0"}, []string{"a1", "b1", "c0"}
	for name, c := range map[string]struct {
		kind     history.FaultKind
		lostAt   int
		voters   []string
		followed bool
	}{
		"killed between two samples":  {history.Kill, -100, kept, true},
		"cut off between two samples": {history.Partition, -100, kept, true},
		"killed before them":          {history.Kill, lastWithout - 401, kept, false},
		"cut off before them":         {history.Partition, lastWithout - 401, kept, false},
		"killed, and unseated":        {history.Kill, -100, unseated, false},
		"there, and knows of no move": {history.Kill, 5000, kept, false},
	} {
		h := ht.Healthy()
		h.Run.Relays = nil
		for _, region := range ht.Relays {
			h.Run.Relays = append(h.Run.Relays, history.Relay{Name: region + "0", Region: region, Voter: true}, history.Relay{Name: region + "1", Region: region})
		}
		h.Add(
			ht.Fault(history.Kill, -60_000, 99_000, "a0"), ht.Fault(c.kind, c.lostAt, 99_000, "b0"),
			history.Sample{Relay: "c0", At: ht.At(lastWithout)},
			history.Sample{Relay: "c0", At: ht.At(firstWith), Voters: c.voters, VotersFrom: ht.Slot + 3},
		)
		require.Equal(t, !c.followed, evidence.New(h).Network.Throughout(ht.At(60_000), ht.At(60_001)).CutOff("c0"), name)
	}
}
