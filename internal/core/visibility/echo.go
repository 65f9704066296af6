package visibility

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay that has a step cannot tell whether the others have it too, or have lost its stamp and are about to take the
// issuer for dead. So each voter echoes the steps that it merges, and a step is served only on a quorum's echoes.
// Giving up on a stamp takes a quorum's marks, and a voter that has given such a mark echoes only for the moments after it.
// The two quorums share a voter, so no moment is proved both with the step and without it.

// holdBack is how far behind the clock a bound must fall before a voter gives a mark that could have its issuer taken for dead.
// Marks lead the clock, so it would otherwise do that while the issuer's word was still on its way, and echo late for nothing.
const holdBack = 70

type echo struct {
	message.Echo
	// from is the first moment for which a quorum has echoed.
	from message.Milli
}

func stepName(step register.Step) message.EchoName {
	return message.EchoName{Bid: message.NameAttempt(step.Bid.ID, 0).Bid, VisibleAt: message.MilliOf(step.VisibleAt)}
}

// give returns the mark that this voter sends, and notes the attempts that a peer could give up on with it.
func (t *Table) give() message.Milli {
	mark, now := t.markOf(t.host.Self.ID), t.now()
	var overdue []*attempt
	for _, a := range t.attempts {
		switch at := t.earliest(a, never); {
		case at >= mark-grace, at >= t.settledFrom(a):
		case at >= now-holdBack:
			mark = at + grace
		default:
			overdue = append(overdue, a)
		}
	}
	for _, a := range overdue {
		t.noteDoubt(a, mark)
	}
	t.given = max(min(t.given, now+maxLead), mark)
	return mark
}

func (t *Table) noteDoubt(a *attempt, mark message.Milli) {
	if a.doubtedUntil < mark && t.earliest(a, never) < mark-grace {
		a.doubtedUntil = mark
	}
}

// doubtedUntil returns the moment before which this voter's marks may have served to prove a winner without a step.
func (t *Table) doubtedUntil(step register.Step) message.Milli {
	name, until, followed := stepName(step), never, false
	for _, a := range t.attempts {
		if a.Name.Bid == name.Bid && !t.isNew(a.heardAt) && t.earliest(a, never) <= name.VisibleAt {
			until, followed = max(until, a.doubtedUntil), true
		}
	}
	if !followed { // any mark may have, and so may those of the run before
		until = max(t.given, t.after(t.startedAt+maxSharedLead*time.Millisecond-t.host.Now))
	}
	return min(until, t.now()+maxLead)
}

// Stepped is called once a step has raised a register.
func (t *Table) Stepped(step register.Step) {
	own := message.Echo{Name: stepName(step)}
	if until := t.doubtedUntil(step); until <= own.Name.VisibleAt {
		own.Prompt = t.seats[t.host.Self.ID]
	} else if t.host.Self.Voter {
		own.Late, own.LateUntil = t.seats[t.host.Self.ID], until
	}
	if t.echoes[own.Name] == nil {
		t.echoes[own.Name] = &echo{Echo: message.Echo{Name: own.Name}, from: forever}
	}
	t.hearEcho(own)
	t.adopt(nil)
}

// hearEcho merges the echoes of a step that this relay has.
func (t *Table) hearEcho(news message.Echo) {
	e := t.echoes[news.Name]
	if e == nil || e.from <= e.Name.VisibleAt {
		return
	}
	e.Prompt |= news.Prompt
	if news.LateUntil = min(news.LateUntil, t.now()+maxLead); news.LateUntil < e.from && t.isQuorum(e.Prompt|news.Late) {
		e.Late, e.LateUntil = news.Late, news.LateUntil
	} else if e.from == forever && news.Late != 0 {
		e.Late, e.LateUntil = e.Late|news.Late, max(e.LateUntil, news.LateUntil)
	}
	switch {
	case t.isQuorum(e.Prompt):
		e.from, e.Late, e.LateUntil = e.Name.VisibleAt, 0, 0
	case t.isQuorum(e.Prompt | e.Late):
		e.from = e.LateUntil
	}
}

func (t *Table) isQuorum(seats uint64) bool {
	return t.host.Roster.IsQuorum(func(voter roster.RelayID) bool { return seats&t.seats[voter] != 0 })
}

// Echoed reports whether a quorum is known to have had a step.
func (t *Table) Echoed(step register.Step) bool { return t.echoedFrom(step) != forever }

func (t *Table) echoedFrom(step register.Step) message.Milli {
	if e := t.echoes[stepName(step)]; e != nil {
		return e.from
	}
	return forever
}

// withoutUnechoed removes the moments at which a step wins that no quorum has echoed for them.
func (t *Table) withoutUnechoed(moments Moments) Moments {
	for _, a := range t.window.Auctions() {
		steps := a.Register.Steps()
		for i, step := range steps {
			gap := message.Span{From: message.MilliOf(step.VisibleAt), To: t.echoedFrom(step)}
			if i+1 < len(steps) {
				gap.To = min(gap.To, message.MilliOf(steps[i+1].VisibleAt))
			}
			moments = moments.without(gap)
		}
	}
	return moments
}

func (t *Table) describeEchoes() (echoes []message.Echo) {
	for _, a := range t.window.Auctions() {
		for _, step := range a.Register.Steps() {
			if e := t.echoes[stepName(step)]; e != nil {
				echoes = append(echoes, e.Echo)
			}
		}
	}
	return echoes
}

// forgetEchoes drops those of the steps that have left their registers, once they are many.
func (t *Table) forgetEchoes() {
	steps := 0
	for _, a := range t.window.Auctions() {
		steps += len(a.Register.Steps())
	}
	if len(t.echoes) > 2*steps {
		kept := t.describeEchoes()
		maps.DeleteFunc(t.echoes, func(name message.EchoName, _ *echo) bool {
			return !slices.ContainsFunc(kept, func(e message.Echo) bool { return e.Name == name })
		})
	}
}
