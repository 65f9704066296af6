package node

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// noSlot is above every slot.
	noSlot = auction.Slot(math.MaxUint64)
	// amnesty is how long a voter's votes from before a restart may still be
	// counted, with a margin for the rates of two clocks.
	amnesty         = host.VoteLifetime + host.VoteLifetime/20
	catchUpInterval = 250 * time.Millisecond
	saveSlotRetry   = 250 * time.Millisecond
)

// recovery is how a voter earns back the right to vote. It cannot tell an intact
// disk from an old or empty one, so it starts out vouching for nothing, and lowers
// its floor in two ways:
//
//   - to the first slot that was not yet on sale when it started, once a roll
//     call has established which that is. It cannot have voted there.
//   - to what a quorum without it vouches for, once its old votes have expired.
//     Whatever they helped to decide is known to a member of that quorum.
type recovery struct {
	startedAt time.Duration
	// floor is the first slot for which this voter votes and counts in polls.
	floor auction.Slot
	// vouched is the voters' replies since the amnesty.
	vouched     map[roster.RelayID]auction.Slot
	nextCatchUp time.Duration

	// saved is the highest slot synced to disk, and so the highest voted for.
	// It is what bounds the next roll call when every clock is wrong.
	saved     auction.Slot
	saving    bool
	retrySave time.Duration
}

func newRecovery(diskSlot auction.Slot, now time.Duration) recovery {
	return recovery{
		startedAt: now, floor: noSlot, nextCatchUp: now, saved: diskSlot, retrySave: now,
		vouched: map[roster.RelayID]auction.Slot{},
	}
}

func (n *Node) vouchesFrom() auction.Slot { return max(n.recovery.floor, n.window.Oldest()) }

func (n *Node) mayVote(slot auction.Slot) bool {
	return n.vouchesFrom() <= slot && slot <= n.recovery.saved && !n.gavePlace(slot)
}

func (n *Node) catchingUp() bool {
	return n.Self.Voter && n.recovery.floor > max(n.window.Oldest(), 1)
}

func (n *Node) tickRecovery() {
	r := &n.recovery
	if r.saved < n.window.Newest() && !r.saving && n.Due(r.retrySave) {
		n.saveNewestSlot()
	}
	if !n.catchingUp() {
		return
	}
	n.lowerFloorToUntouched()
	if !n.Due(r.nextCatchUp) {
		return
	}
	wait := catchUpInterval
	if left := r.startedAt + amnesty - n.Now; left > 0 {
		wait = min(wait, left)
	}
	r.nextCatchUp = n.After(wait)
	n.Canvass(n.gossip.NewPull(register.TopStep), func(voter roster.RelayID) bool {
		from, heard := r.vouched[voter]
		return voter == n.Self.ID || heard && from <= n.window.Oldest()
	}, n.Now > r.startedAt+amnesty+catchUpInterval/2)
}

// recoverFrom counts a voter's State, which has been merged, toward lowering the floor.
func (n *Node) recoverFrom(peer roster.RelayID, state *message.State) {
	if n.Self.Voter {
		n.noteReply(peer, state.Newest)
	}
	if r := &n.recovery; n.catchingUp() && state.Asked.At >= r.startedAt+amnesty {
		r.vouched[peer] = state.VouchesFrom
		if state.VouchesFrom < r.floor {
			n.lowerFloorToVouched()
		}
	}
}

func (n *Node) lowerFloorToVouched() {
	r := &n.recovery
	for _, slot := range slices.Compact(slices.Sorted(maps.Values(r.vouched))) {
		vouches := func(voter roster.RelayID) bool { from, ok := r.vouched[voter]; return ok && from <= slot }
		if slot < r.floor && n.Roster.IsQuorum(vouches) {
			n.lowerFloor(slot)
			return
		}
	}
}

func (n *Node) lowerFloor(to auction.Slot) {
	n.recovery.floor = to
	n.payOwedVotes()
}

func (n *Node) saveNewestSlot() {
	if r := &n.recovery; n.Self.Voter && !r.saving && r.saved < n.window.Newest() {
		r.saving = true
		n.Emit(SaveSlot{Slot: n.window.Newest()})
	}
}

func (n *Node) slotSaved(slot auction.Slot, synced bool) {
	r := &n.recovery
	r.saving = false
	if synced {
		r.saved = max(r.saved, slot)
		n.payOwedVotes()
		n.saveNewestSlot()
	} else {
		r.retrySave = n.After(saveSlotRetry)
	}
}
