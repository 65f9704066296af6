package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// rollCallPatience is how long the other voters have to reply once a quorum has.
const rollCallPatience = 500 * time.Millisecond

// rollCall is how a voter bounds what it may have done before it started. A quorum
// is not enough for that: its members may all have lost their disks, while one more
// voter remembers the slot, or that the roster has been replaced.
type rollCall struct {
	replied map[roster.RelayID]bool
	// touched is the newest slot that any witness says may have been on sale.
	touched auction.Slot
	endsAt  time.Duration
	// strict means that no voter may be done without.
	strict bool
}

func newRollCall(config Config) rollCall {
	return rollCall{replied: map[roster.RelayID]bool{config.Self: true}, touched: max(config.DiskSlot, config.ChainSlot), endsAt: host.Forever}
}

// SetDoubted says whether there is cause to think that this voter promised to make
// way for a successor, and lost that with its disk.
func (n *Node) SetDoubted(doubted bool) { n.rollCall.strict = doubted }

func (n *Node) damaged() { n.rollCall.touched = max(n.rollCall.touched, n.window.Newest()) }

// noteReply takes in the newest slot that a voter has heard of. Only its first reply
// counts, as later ones tell of slots that opened during this run.
func (n *Node) noteReply(peer roster.RelayID, newest auction.Slot) {
	c := &n.rollCall
	if c.replied[peer] {
		return
	}
	c.replied[peer] = true
	c.touched = max(c.touched, newest, n.window.Newest(), n.SlotOnSale(max(n.Wall, n.NetworkTime)))
	if c.endsAt == host.Forever && n.Roster.IsQuorum(c.heard) {
		c.endsAt = n.After(rollCallPatience)
	}
	n.lowerFloorToUntouched()
}

func (c *rollCall) heard(voter roster.RelayID) bool { return c.replied[voter] }

func (n *Node) heardEveryVoter() bool {
	return !slices.ContainsFunc(n.Roster.AllVoters(), func(voter roster.RelayID) bool { return !n.rollCall.heard(voter) })
}

func (n *Node) lowerFloorToUntouched() {
	c := &n.rollCall
	if c.touched+1 < n.recovery.floor && (n.heardEveryVoter() || !c.strict && n.Due(c.endsAt)) {
		n.lowerFloor(c.touched + 1)
	}
}

// witnessed reports whether this voter still has every copy that it took in a slot,
// and the slot is this roster's. Denials are final, and refusing costs nothing, so
// here a silent voter is never done without.
func (n *Node) witnessed(slot auction.Slot) bool {
	return slot > n.rollCall.touched && !n.foreign(slot) && n.heardEveryVoter()
}
