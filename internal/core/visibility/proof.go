package visibility

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// Words returns the voters' words as they are now. The result never changes.
func (t *Table) Words() *agreement.Words { return t.words }

// Proves reports whether this relay knows the winner at a moment in every auction that a proposer may ask for.
func (t *Table) Proves(moment time.Duration) bool {
	at := message.MilliOf(moment)
	if !t.words.Reach(at) {
		return false
	}
	for _, a := range t.window.Auctions() {
		if _, proved := t.words.Winner(a.Key, at); !proved && a.Key.Slot+1 >= t.window.Newest() {
			return false
		}
	}
	return true
}

// Spoken returns the time before which a step is too late for this voter to echo as it is stamped.
func (t *Table) Spoken() time.Duration { return t.spoken.Time() }

// Tell returns some voters' words, this one's brought up to date.
func (t *Table) Tell(voters agreement.Voters) message.Words {
	t.Speak()
	return t.words.Describe(voters, t.now())
}

// Describe returns this relay's progress, for a reply. Only voters have a use for attempts.
func (t *Table) Describe(forVoter bool) message.Progress {
	p := message.Progress{Words: t.Tell(agreement.Everyone)}
	if !forVoter || !t.host.Self.Voter {
		return p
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

// Absorb merges words. One that only a wrong clock explains is dropped, or it would outlast that fault.
func (t *Table) Absorb(m *message.Words) {
	t.words = t.words.Merge(m, t.host.Self.ID, t.now()+maxLead, func(name message.BidName) *auction.Bid { return t.stored[name].Bid })
}

func (t *Table) forgetWords() {
	t.words, t.forgotAt = t.words.Forget(t.window.Oldest(), t.now()-memory, t.now()+maxLead), t.host.Now
}

// Stored notes a step, whether or not it has raised a register. Some voters may have echoed it before they had a better one.
func (t *Table) Stored(step register.Step) {
	if name := message.NameBid(step.Bid.StepID()); t.stored[name].Bid == nil {
		t.stored[name], t.words = step, t.words.Identify(step.Bid)
	}
}

// Step returns a step that has been noted.
func (t *Table) Step(name message.BidName) (step register.Step, found bool) {
	step, found = t.stored[name]
	return step, found
}

// Stamped returns the step that an attempt's stamps make, if they are all known and the register lacks it.
func (t *Table) Stamped(name message.AttemptName) (step register.StepName, found bool) {
	a := t.find(name)
	if at := t.earliest(a, stamped); a.Bid != nil && at < t.settledFrom(a) {
		return register.StepName{ID: a.Bid.AsBid().StepID(), VisibleAt: at.Time()}, true
	}
	return step, false
}
