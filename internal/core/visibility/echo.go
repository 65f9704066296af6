package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A voter echoes each step of its register from the moment that it is visible. If it has spoken for that moment
// already, it echoes late, from the first that it has not. That is always safe, but voters then differ, and a relay
// needs more of their words. If the ones that it needs are dead, it refuses. So a voter keeps its word short of any step that may be on its way.

const (
	// wordLead is how far ahead a voter speaks. A bid's Valid comes about this long before the bid is visible.
	// A longer lead shortens waits, but voters then differ, and dates are refused if one dies just then.
	wordLead message.Milli = 30
	// lateness is how much later than its link explains a stamp may come, and still be echoed on time.
	lateness message.Milli = 60
	// hush is how long peers may hold a word that they have taken. A voter that has lost track of its own says nothing
	// for that long, so it contradicts none, however far out its clock was or is.
	hush = maxLead + memory
)

// lead returns how far this voter speaks when no step is on its way.
func (t *Table) lead() message.Milli { return min(t.Mark(), t.now()+wordLead) }

// Speak takes this voter's word as far as it can go.
func (t *Table) Speak() {
	h := t.host
	// The run before may have spoken for these moments. After a pause, the stamps that it should echo lie unread.
	if !h.Self.Voter || h.Now-t.startedAt < hush*time.Millisecond || h.CatchingUp() {
		return
	}
	if t.spoken > t.now()+maxLead { // the clock has been put back
		t.forgetWords()
		t.spoken = min(t.spoken, t.now()+hush)
	}
	if t.spoken == never {
		t.spoken = t.after(t.startedAt + maxLead*time.Millisecond - h.Now)
	}
	until := t.nextStep(t.lead())
	if until <= t.spoken {
		return
	}
	var said []agreement.Echo
	for _, a := range t.window.Auctions() {
		if last := t.words.Last(h.Self.ID, a.Key); len(a.Lanes()) == 0 {
			said = t.appendEchoes(said, a.Register.Steps(), last, until)
		} else {
			said = t.appendWinners(said, a, last, until)
		}
	}
	t.words, t.spoken = t.words.Say(h.Self.ID, t.spoken, until, t.window.Oldest(), said, t.doubted(until)), until
}

// appendEchoes adds an echo for each step above the last that is the best at some moment before a time.
func (t *Table) appendEchoes(said []agreement.Echo, steps []register.Step, last *auction.Bid, until message.Milli) []agreement.Echo {
	for _, step := range slices.Backward(steps) {
		if register.Compare(step.Bid, last) <= 0 {
			break
		}
		from := max(message.MilliOf(step.VisibleAt), t.spoken)
		if message.MilliOf(step.VisibleAt) > t.now()+maxLead { // a wrong clock must not hide a saved bid
			from = t.spoken
		}
		if from < until {
			said, until = append(said, agreement.Echo{Bid: step.Bid, From: from}), from
		}
	}
	return said
}

// appendWinners is appendEchoes for an auction whose winner can fall. It adds an echo for each change before a time.
func (t *Table) appendWinners(said []agreement.Echo, a *window.Auction, last *auction.Bid, until message.Milli) []agreement.Echo {
	lanes := a.Lanes()
	if a.Key.Slot < t.VouchesFrom() {
		lanes = nil // it may have forgotten a cut that it voted for, and relays take its echo as proof that there was none
	}
	for from := t.spoken; from < until; {
		next := until
		reached := func(stamp time.Duration) bool {
			at := message.MilliOf(stamp)
			if at <= from || at > t.now()+maxLead {
				return true
			}
			next = min(next, at)
			return false
		}
		head := func(r *register.Register) register.Step {
			for _, step := range slices.Backward(r.Steps()) {
				if reached(step.VisibleAt) {
					return step
				}
			}
			return register.Step{}
		}
		if winner := lanes.Best(a.Key, &a.Register, register.Moment{Head: head, Reached: reached}); register.Compare(winner, last) != 0 {
			said, last = append(said, agreement.Echo{Key: a.Key, Bid: winner, From: from}), winner
		}
		from = next
	}
	return said
}

// nextStep returns the first moment, up to a limit, at which a step that this voter has yet to get may be visible.
func (t *Table) nextStep(limit message.Milli) message.Milli {
	if len(t.attempts) == 0 {
		return limit
	}
	h, floor := t.host, t.now()-lateness
	// A stamp allows for its issuer's longest link, so one that has not come by a shorter link is later by the difference.
	var unheard [roster.MaxRegions]message.Milli
	for region := range h.Roster.Regions() {
		unheard[region] = floor + max(message.MilliOf(min(h.Peers.ReachFrom(region, h.Now), maxReach*time.Millisecond)-h.Peers.RoundTrip(region)/2), 0)
	}
	var due message.Milli
	soonest := func(b message.Bound) message.Milli {
		switch {
		case b.Final:
			return b.At
		case max(b.At, due) < t.now()-silence: // see dueAt
			return forever
		}
		return max(promised(b), unheard[h.Roster.RegionOf(b.Issuer)])
	}
	for _, a := range t.attempts {
		if a.latest() < t.now()-silence {
			continue
		}
		if due = t.earliest(a, promised); due >= limit {
			continue
		}
		if at := max(t.earliest(a, soonest), floor, t.spoken); at < limit && at < t.settledFrom(a) {
			limit = at
		}
	}
	return limit
}

// HeldBack reports whether a step that may be on its way keeps this voter's word from leading the clock as far as it could.
func (t *Table) HeldBack() bool {
	lead := t.lead()
	return t.nextStep(lead) < lead
}

// Busy reports whether some stamp is for a moment that this voter has yet to speak for, or may be.
func (t *Table) Busy() bool {
	return slices.ContainsFunc(t.attempts, func(a *attempt) bool { return a.latest() >= t.now()-silence })
}

// tickWords keeps the words to what a request could need.
func (t *Table) tickWords() {
	if t.host.Now-t.forgotAt < longestBeat*time.Millisecond {
		return
	}
	if t.spoken < t.now()-silence { // nobody has asked, and its word would lapse
		t.Speak()
	}
	t.forgetWords()
}
