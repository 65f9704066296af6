// Package visibility says when each bid becomes visible, and gives a voter's word on that.
//
// An entry relay dates a bid as it finds it valid, for when every relay should have a majority's receipts (dates.go).
// Voters echo it from that date while it is still being stored (expected.go, echo.go), so their words travel beside the copies.
// Words say which bid wins a moment, as package agreement explains. Receipts say whether a relay may serve it.
//
// No answer rests on a date, a lead or a guess that a bid will be stored. A wrong one costs a wait or a refusal.
package visibility

import (
	"maps"
	"math"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// These are spans of network time, in milliseconds.
const (
	// maxLead is the furthest ahead that a relay with a right clock speaks, or has a stored step become visible.
	maxLead = 211
	// memory is how far back a relay knows every change of winner.
	memory = 300

	never message.Milli = math.MinInt32
)

// Table is one relay's knowledge of dates and words.
type Table struct {
	host   *host.Host
	window *window.Window
	// VouchesFrom must be set if any bid is replaceable. It returns the first slot for which this voter remembers all its votes.
	VouchesFrom func() auction.Slot
	// Mark must be too. It gives a step that is not stored what is known against its bid.
	Mark func(register.Step) register.Step

	// bids has every bid that is dated or stored, for as long as its slot is in the window.
	bids     map[message.BidName]*known
	expected []expected
	// unreliable are the regions whose last bid was not stored in time.
	unreliable roster.Regions
	plan       plan
	misses     [roster.MaxRegions]misses
	// untriedUntil is when the regions that stand in for a slow one will have shown whether they are slow too.
	untriedUntil time.Duration

	words *agreement.Words
	// spoken is the first moment that this voter has not given its word on.
	spoken message.Milli
	// unspoken are the dates of bids that it may echo once its word gets there.
	unspoken []message.Milli
	// freed is set when a receipt lets its word go on.
	freed bool

	startedAt, forgotAt time.Duration
	listening
}

// known is a valid bid, which may lack its header until it is stored.
type known struct {
	bid *auction.Bid
	// told is set once its Valid or a copy has come. A voter that hears of it only by a receipt is seldom alone, and others have spoken past it.
	told bool
	// unseconded is set while it takes stake, and lacks a second opinion.
	unseconded bool
	// dates are all that it has been given.
	dates []message.Milli
	// held are the regions whose receipts have come, and step is set once it has been merged.
	held roster.Regions
	step register.Step
}

func (k *known) isStored() bool { return k != nil && k.step.Bid != nil }

// New returns a table that has proved nothing.
func New(h *host.Host, w *window.Window) *Table {
	return &Table{
		host: h, window: w, startedAt: h.Now, forgotAt: h.Now, spoken: never, words: agreement.New(h.Roster),
		bids: map[message.BidName]*known{}, listening: listening{beatingSince: host.Forever},
	}
}

func (t *Table) now() message.Milli { return message.MilliOf(t.host.NetworkTime) }

func (t *Table) after(wait time.Duration) message.Milli {
	return message.MilliOf(t.host.NetworkTime + wait)
}

// Horizon returns the earliest moment whose winner a relay remembers at a network time.
func Horizon(networkTime time.Duration) time.Duration {
	return (message.MilliOf(networkTime) - memory).Time()
}

func (t *Table) know(bid *auction.Bid) *known {
	name := message.NameBid(bid.StepID())
	if t.bids[name] == nil {
		t.bids[name], t.words = &known{bid: bid}, t.words.Identify(bid)
	}
	return t.bids[name]
}

func (t *Table) find(id auction.Hash) *known { return t.bids[message.NameBid(id)] }

// Tick keeps the dates and words to what a request could need.
func (t *Table) Tick() {
	t.expire()
	if t.host.Now-t.forgotAt < 2*Beat {
		return
	}
	if t.spoken < t.now()-lapse { // nobody has asked, and peers would drop its word
		t.Speak()
	}
	t.forgetWords()
}

// Forget drops what concerns the slots that have left the window.
func (t *Table) Forget() {
	maps.DeleteFunc(t.bids, func(_ message.BidName, k *known) bool { return k.bid.Key.Slot < t.window.Oldest() })
	t.expire()
}
