package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Durable is what a node keeps on disk, apart from bids.
type Durable struct {
	Paxos    paxos.State
	Recovery recovery.Record
}

// Voted is an effect: the last Checkpoint must be replaced before any effect of this event is carried out.
type Voted struct{}

// Checkpoint returns all that this voter's votes rest on.
func (n *Node) Checkpoint(continues bool) *message.State { return n.gossip.Checkpoint(continues) }

// MayContinueCheckpoint reports whether the next may leave out the lanes of the last.
func (n *Node) MayContinueCheckpoint() bool { return n.gossip.MayContinueCheckpoint() }

// WaitsFor returns the voters that keep this one from voting, if its disk is empty or a copy.
func (n *Node) WaitsFor() []roster.RelayID { return n.recovery.WaitsFor() }

// HeardQuorumAt returns the instant as of which this relay knows all that a quorum had accepted of a handover.
func (n *Node) HeardQuorumAt(now Time) time.Duration {
	n.begin(now)
	return n.gossip.FreshAt(recovery.NoFloor - 1)
}

// vote reports whether this relay may vote in a slot, and if so notes that it has.
func (n *Node) vote(slot auction.Slot) bool {
	if !n.mayVote(slot) {
		return false
	}
	n.handover.Voted(slot)
	n.outdateCheckpoint()
	return true
}

func (n *Node) mayVote(slot auction.Slot) bool {
	return n.recovery.MayVote(slot) && n.handover.MayVote(slot)
}

func (n *Node) outdateCheckpoint() {
	if n.Self.Voter {
		n.Emit(Voted{})
	}
}

func (n *Node) foreign(slot auction.Slot) bool { return n.handover.Foreign(slot) }

// witnessed reports whether this voter still has every copy that it took in a slot, and the slot is this roster's.
func (n *Node) witnessed(slot auction.Slot) bool { return n.recovery.KeptAll(slot) && !n.foreign(slot) }

// KeptFrom returns the slot from which this voter knows that it has lost no copy, or recovery.NoFloor.
func (n *Node) KeptFrom() auction.Slot { return n.recovery.KeptFrom() }

// recovering connects recovery to the other parts.
type recovering struct{ *Node }

func (n recovering) Slots() (oldest, newest auction.Slot) {
	return n.window.Oldest(), n.window.Newest()
}

func (n recovering) NewProbe() message.Message { return n.gossip.NewPull(register.TopStep) }

func (n recovering) Recovered() {
	n.outdateCheckpoint()
	n.replication.PayVotes()
}
