package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func servedSlot100(t *testing.T) *Epochs {
	t.Helper()
	saved := recovery.Record{Witness: true, Slot: 102, Tenure: recovery.Tenure{Own: 100}}
	return start(t, Config{Installed: fileOf(1), Saved: []Record{{Document: []byte{1}, Recovery: saved}}})
}

func (l *Epochs) toldOfVersion2(by roster.RelayID, from auction.Slot) (version uint32) {
	l.Step(node.Time{}, node.Received{From: by, Message: &message.InForce{
		Chain: []message.Link{{Document: []byte{2}, Until: Undecided}}, Held: []message.Epoch{{Roster: 2, From: from, After: 1}},
	}})
	return l.Head().Version
}

func TestOnePeerCanTellOfAMissedChange(t *testing.T) {
	require.EqualValues(t, 2, servedSlot100(t).toldOfVersion2(1, 101))
}

func TestOnlyAQuorumOfItsSuccessorTakesARostersSlotsAway(t *testing.T) {
	l := servedSlot100(t)
	require.EqualValues(t, 1, l.toldOfVersion2(1, 50))
	require.EqualValues(t, 2, l.toldOfVersion2(2, 50))
}

func TestGossipBringsNoAbandonedHandoverBack(t *testing.T) {
	l := servedSlot100(t)
	prepare := &message.Prepare{Paxos: paxos.State{Chosen: paxos.Handover{To: 2, From: 50}}}
	l.Step(node.Time{}, node.Received{From: 1, Message: &message.Under{Level: level.Oldest, Roster: 1, Inner: prepare}})
	require.Zero(t, l.latest().Paxos)
}

// A payload for this relay's own disk comes back to it as a message.
func TestASuccessorHearsItsOwnRelayAtOnce(t *testing.T) {
	l := servedSlot100(t)
	l.Step(node.Time{}, Installed{File: fileOf(2)})
	require.True(t, l.hears(l.candidate(), 0, &message.Claim{}))
	require.False(t, l.hears(l.candidate(), 1, &message.Claim{}))
}
