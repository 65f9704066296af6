package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Proved returns the moments for which every register of this relay has its final winner.
func (t *Table) Proved() Moments {
	now := t.now()
	found := Moments{}
	if t.host.Self.Voter {
		closed := t.closed()
		found = found.with(message.Span{From: now - memory, To: closed})
		// An issuer is taken for dead, or an attempt for lost, only once a quorum's news of the time has been handled, and had nothing of it.
		heard := min(closed, now)
		deadBefore := heard - grace
		if t.justResumed(heard) || t.host.HeldUpWithin(host.LateTimer) {
			deadBefore = never // its word may be on its way, or lie unread
		}
		for _, a := range t.attempts {
			if from := t.earliest(a, deadBefore); from < closed && from >= heard-lifetime {
				found = found.without(message.Span{From: from, To: t.settledFrom(a)})
			}
		}
	}
	t.adopt(found)
	return t.proved
}

// justResumed notes how far a quorum's news has come, and reports whether it has lately come after a stall.
// What held that up may have held up an issuer too, or kept its word from the voters that gave the first marks.
func (t *Table) justResumed(heard message.Milli) bool {
	if heard > t.heard && t.heard < t.now()-stall {
		t.resumedAt = t.host.Now
	}
	t.heard = heard
	return t.host.Now-t.resumedAt < stall*time.Millisecond
}

// LastProved returns what Proved last did, at no cost. A moment that is proved stays so, unless it is voided.
func (t *Table) LastProved() Moments { return t.proved }

func (t *Table) adopt(proved []message.Span) {
	for _, span := range proved {
		t.proved = t.proved.with(span)
	}
	now := t.now()
	past, farAhead := message.Span{From: -forever, To: now - memory}, message.Span{From: now + maxLead, To: forever}
	t.proved, t.void = t.proved.without(past).without(farAhead), t.void.without(past).without(farAhead)
	for _, span := range t.void {
		t.proved = t.proved.without(span)
	}
}

// Closed returns the time before which this voter has heard of every attempt that could be visible.
func (t *Table) Closed() time.Duration { return t.closed().Time() }

// closed returns the time that a quorum's marks have reached.
func (t *Table) closed() message.Milli {
	r := t.host.Roster
	var regions [roster.MaxRegions]message.Milli
	for region := range r.Regions() {
		var room [roster.MaxVotersPerRegion]message.Milli
		marks := room[:0]
		for _, voter := range r.Voters(region) {
			marks = append(marks, t.markOf(voter))
		}
		regions[region] = latestOfMost(marks)
	}
	return latestOfMost(regions[:r.Regions()])
}

// markOf returns a voter's latest mark. This relay gives none while it is new, as it has forgotten the attempts that it held,
// nor just after a pause, in which attempts have expired whose stamps it has yet to read.
func (t *Table) markOf(voter roster.RelayID) message.Milli {
	switch {
	case voter != t.host.Self.ID:
		return t.marks[voter]
	case t.isNew(t.host.Now), t.host.CatchingUp():
		return never
	}
	return min(t.Mark(), t.now()+maxSharedLead)
}

// latestOfMost returns the latest time that more than half of the marks have reached.
func latestOfMost(marks []message.Milli) message.Milli {
	slices.Sort(marks)
	return marks[(len(marks)-1)/2]
}

// FirstUnproved returns the time before which this relay needs no news of steps.
func (t *Table) FirstUnproved() time.Duration {
	if len(t.proved) == 0 || t.proved[0].From > t.now()-memory {
		return never.Time()
	}
	return t.proved[0].To.Time()
}

// Describe returns this relay's progress, for a reply that names its steps. A voter can build on the marks
// and attempts. The moments that are proved hold for a peer only if the reply brings it every step.
func (t *Table) Describe(forVoter, withEveryStep bool) (p message.Progress) {
	p.Void = t.void
	if withEveryStep {
		p.Proved = t.Proved()
	}
	if !forVoter || !t.host.Self.Voter {
		return p
	}
	for _, voter := range t.host.Roster.AllVoters() {
		p.Marks = append(p.Marks, t.markOf(voter))
	}
	for _, a := range t.attempts {
		if t.open(a) || a.withdrawnSince(t.now()-grace) {
			news := a.news()
			if a.Valid.At >= t.now()-lifetime { // an older one may have been forgotten
				news.Bid = nil
			}
			p.Attempts = append(p.Attempts, news)
		}
	}
	return p
}

// Absorb merges a peer's progress, once the steps and attempts that came with it have been. Of a
// step that it only named and that is unknown here, the time is given: the marks count only until then.
func (t *Table) Absorb(p *message.Progress, unknownAt time.Duration) {
	if voters := t.host.Roster.AllVoters(); len(p.Marks) == len(voters) {
		for i, voter := range voters {
			t.advance(voter, min(p.Marks[i], message.MilliOf(unknownAt)))
		}
	}
	t.avoid(p.Void...)
	t.adopt(p.Proved)
	t.Proved()
}

// Stamped returns the step that an attempt's stamps make, if they are all known and the register lacks it.
func (t *Table) Stamped(name message.AttemptName) (step register.StepName, found bool) {
	a := t.find(name)
	if at := t.earliest(a, forever); a.Bid != nil && at < t.settledFrom(a) {
		return register.StepName{ID: a.Bid.ID, VisibleAt: at.Time()}, true
	}
	return step, false
}
