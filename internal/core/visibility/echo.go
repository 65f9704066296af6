package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A voter echoes each moment's winner among the steps that are stored or backed. If it has spoken for a step's date already,
// it echoes late, from the first moment that it has not. That is always safe, but voters then differ, and a relay needs
// more of their words. If the ones that it needs are dead, it refuses. So a word stops short of a bid that may yet be backed.

// hush is how long peers may hold a word that they have taken. A voter that has lost track of its own says nothing
// for that long, nor later about that time. So it contradicts none, unless its clock was further out than memory and its last word came late.
const hush = maxLead + memory

// outlook is an auction as it will be once its backed bids are stored.
type outlook struct {
	key   auction.Key
	firm  *register.Register
	lanes register.Lanes
}

// Speak takes this voter's word as far as it can go.
func (t *Table) Speak() {
	h := t.host
	// The run before may have spoken for these moments. After a pause, the bids that it should echo lie unread.
	if !h.Self.Voter || h.Now-t.startedAt < hush*time.Millisecond || h.CatchingUp() {
		return
	}
	if t.spoken > t.now()+maxLead { // the clock has been put back
		t.forgetWords()
		t.spoken = min(t.spoken, t.now()+hush)
	}
	if t.spoken == never {
		t.spoken = t.after(t.startedAt + hush*time.Millisecond - h.Now)
	}
	until := t.after(t.reach()) + 1
	if until <= t.spoken {
		return
	}
	var room [8]outlook
	outlooks, passing := room[:0], false
	for _, a := range t.window.Auctions() {
		o := t.outlookOf(a, until)
		stop, passes := t.stopIn(o, until)
		outlooks, until, passing = append(outlooks, o), stop, passing || passes
	}
	if until <= t.spoken {
		return
	}
	var said []agreement.Echo
	for _, o := range outlooks {
		said = t.appendWinners(said, o, until)
	}
	t.words, t.spoken = t.words.Say(h.Self.ID, t.spoken, until, t.window.Oldest(), said, t.doubted(passing)), until
}

func (t *Table) outlookOf(a *window.Auction, until message.Milli) outlook {
	o := outlook{a.Key, &a.Register, a.Lanes()}
	for _, e := range t.expected {
		if e.date.At >= until || e.bid.Key.Bare() != a.Key.Bare() || !t.isOpen(e) || !t.isBacked(e) {
			continue
		}
		switch step := (register.Step{Bid: e.bid, VisibleAt: e.date.At.Time()}); {
		case e.bid.Replaceable():
			for _, s := range append(t.window.Ceilings(a.Key, e.bid.Rank.Builder).Cuts(step), t.Mark(step)) {
				o.lanes, _ = o.lanes.Merge(s)
			}
		case e.bid.Key == a.Key:
			if o.firm == &a.Register {
				o.firm = new(a.Register.Clone())
			}
			o.firm.Merge(step)
		}
	}
	if o.lanes.Any() && a.Key.Slot < t.VouchesFrom() {
		o.lanes = register.Lanes{} // it may have forgotten a cut that it voted for, and relays take its echo as proof that there was none
	}
	return o
}

// stopIn returns the first moment, up to a limit, whose winner is still open. It reports whether a bid is passed by for being late.
func (t *Table) stopIn(o outlook, limit message.Milli) (_ message.Milli, passing bool) {
	for _, e := range t.expected {
		switch at := max(e.date.At, t.now()-e.patience(), t.spoken); {
		case e.date.At >= limit || e.bid.Key != o.key || e.isStored() || o.isSettled(e.bid, at) && !t.isBacked(e):
		case !t.holds(e):
			passing = passing || !o.isSettled(e.bid, at)
		case t.isBacked(e):
			limit = min(limit, e.date.At+lapse) // its echo may fall there
		case t.isDelayed(e):
			passing = true // a wait would be in vain, and would delay every date
		default:
			limit, passing = min(limit, at), passing || at > e.date.At
		}
	}
	return limit, passing
}

// isSettled reports whether a bid cannot change the winner from a moment on: it or one that takes its place is visible by then.
func (o outlook) isSettled(bid *auction.Bid, moment message.Milli) bool {
	reaches := func(bid *auction.Bid) bool {
		r := o.firm
		if bid.Replaceable() {
			r = o.lanes.For(bid)
		}
		at, found := r.Reaches(bid)
		return found && at <= moment.Time()
	}
	return reaches(bid) || bid.Pledged && reaches(bid.AsPledged(false)) // its holders may have taken it only once it had passed
}

// appendWinners adds an echo for each change of an auction's winner before a time.
func (t *Table) appendWinners(said []agreement.Echo, o outlook, until message.Milli) []agreement.Echo {
	last := t.words.Last(t.host.Self.ID, o.key)
	for from := t.spoken; from < until; {
		next := until
		reached := func(stamp time.Duration) bool {
			at := message.MilliOf(stamp)
			if at <= from || at > t.now()+maxLead { // a wrong clock must not hide a saved bid
				return true
			}
			next = min(next, at)
			return false
		}
		head := func(r *register.Register) (step register.Step) {
			for _, s := range slices.Backward(r.Steps()) {
				if reached(s.VisibleAt) {
					step = s
					break
				}
			}
			if r == o.firm && !last.Replaceable() && register.Compare(last, step.Bid) > 0 && t.find(last.StepID()).isStored() {
				step.Bid = last // the clock has moved, and a saved bid's echo never falls
			}
			return step
		}
		if winner := o.lanes.Best(o.key, o.firm, register.Moment{Head: head, Reached: reached}); register.Compare(winner, last) != 0 {
			said, last = append(said, agreement.Echo{Key: o.key, Bid: winner, From: from}), winner
		}
		from = next
	}
	return said
}
