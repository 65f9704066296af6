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

// olderFor is how long after an older release's reply no echo is waited for, as that release passes none on.
const olderFor = 3 * time.Second

type echo struct {
	message.Echo
	// from is the first moment for which a quorum has echoed.
	from message.Milli
}

func stepName(step register.Step) message.EchoName {
	return message.EchoName{Bid: message.NameAttempt(step.Bid.ID, 0).Bid, VisibleAt: message.MilliOf(step.VisibleAt)}
}

// give notes that this voter's mark is about to leave, and the attempts that a peer could give up on with it.
func (t *Table) give(mark message.Milli) {
	t.given = max(min(t.given, t.now()+maxLead), mark)
	for _, a := range t.attempts {
		t.noteDoubt(a, mark)
	}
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
	if t.olderAt > t.host.Now-olderFor {
		news.Prompt = ^uint64(0)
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

func (t *Table) hearEchoes(p *message.Progress) {
	if !p.Echoing {
		t.olderAt = t.host.Now
		for name := range t.echoes {
			t.hearEcho(message.Echo{Name: name})
		}
	}
	for _, news := range p.Echoes {
		t.hearEcho(news)
	}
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

// forgetEchoes keeps only those of the steps that are still in a register.
func (t *Table) forgetEchoes() {
	kept := t.describeEchoes()
	if len(kept) < len(t.echoes) {
		maps.DeleteFunc(t.echoes, func(name message.EchoName, _ *echo) bool {
			return !slices.ContainsFunc(kept, func(e message.Echo) bool { return e.Name == name })
		})
	}
}
