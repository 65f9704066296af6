package stake

import (
	"maps"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// The gossip network forwards only so many of a builder's bids, and all relays are one builder. So each of
// those bids is a turn, which the slot's roster gives to one voter. That takes no messages, and so holds in a partition.

// turnLeads say how long before its slot each turn comes, in milliseconds. A small stake gets only the first few.
// The first reaches any proposer by its slot's start, and the second a near one. Those after the start are for proposers that wait.
var turnLeads = [...]int64{500, 120, 250, -200, -50, -400, -300, -500, 35, -125, 185, -450, -250, 1000, -350, -750}

// BidLimit is at most the consensus specs' get_builder_bid_limit, since Owed is at least what is pending.
func (a Account) BidLimit() int {
	const ether = 1e9
	return int((a.Balance - min(a.Balance, a.Owed)) / ether)
}

// Topic is what the gossip network counts a builder's bids by.
type Topic struct {
	Slot               auction.Slot
	Parent, ParentRoot auction.Hash
}

// Occasion is a topic as one relay sees it at one moment.
type Occasion struct {
	Topic
	// Roster is the one that serves the slot, if the relay is in it, and Account the builder's on the parent.
	Roster  *roster.Roster
	Account Account
	// UntilSlot is by network time, and Uptime by the monotonic clock.
	UntilSlot, Uptime time.Duration
}

// Turns is one run of a relay's share of the builder's bids on the gossip network.
type Turns struct {
	self         roster.RelayID
	slotDuration time.Duration
	taken        map[Topic]taken
}

type taken struct {
	turns int
	best  Gwei
	at    time.Duration // of uptime
}

// NewTurns returns those of a relay that has just started.
func NewTurns(self roster.RelayID, slotDuration time.Duration) *Turns {
	return &Turns{self: self, slotDuration: slotDuration, taken: map[Topic]taken{}}
}

// Retime gives the length of the slot in progress.
func (t *Turns) Retime(slotDuration time.Duration) { t.slotDuration = slotDuration }

// InSeason reports whether any turn can be taken so long before a slot. Gossip ignores a bid until a quarter of a slot is left.
func (t *Turns) InSeason(untilSlot time.Duration) bool {
	return untilSlot <= t.slotDuration/5 && -untilSlot < min(time.Second, t.slotDuration/4)
}

// UntilSeason returns how long no turn can be taken for any slot, at a time into one.
func (t *Turns) UntilSeason(intoSlot time.Duration) time.Duration {
	if t.InSeason(-intoSlot) {
		return 0
	}
	return max(t.slotDuration-intoSlot-t.slotDuration/5, 0)
}

// Has reports whether a turn of this relay's has come, and is still unused.
func (t *Turns) Has(o Occasion) bool {
	// Gossip takes a slot's bids for a slot and a quarter. So an earlier run's no longer count, whatever its clock said.
	if o.Uptime < t.slotDuration*3/2 || o.Roster == nil || !t.InSeason(o.UntilSlot) {
		return false
	}
	come := 0
	for turn, lead := range turnLeads[:min(len(turnLeads), o.Account.BidLimit())] {
		if o.UntilSlot.Milliseconds() <= lead && ownerOf(o.Roster, o.Slot, turn) == t.self {
			come++
		}
	}
	return come > t.taken[o.Topic].turns
}

// Take spends a turn on a bid, if there is one, and reports whether the bid may be sent.
func (t *Turns) Take(o Occasion, value Gwei) bool {
	before := t.taken[o.Topic]
	if value <= before.best || !t.Has(o) {
		return false
	}
	t.taken[o.Topic] = taken{turns: before.turns + 1, best: value, at: o.Uptime}
	maps.DeleteFunc(t.taken, func(_ Topic, old taken) bool { return old.at+2*t.slotDuration < o.Uptime })
	return true
}

// ownerOf gives successive turns to different regions, so that the loss of one costs few of them.
func ownerOf(r *roster.Roster, slot auction.Slot, turn int) roster.RelayID {
	place, regions := uint64(slot)+uint64(turn), uint64(r.Regions())
	voters := r.Voters(roster.Region(place % regions))
	return voters[place/regions%uint64(len(voters))]
}
