package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// Words returns the voters' words as they are now. The result never changes.
func (t *Table) Words() *agreement.Words { return t.words }

// Proves reports whether this relay could serve the winner at a moment in every auction that a proposer may ask for.
func (t *Table) Proves(moment time.Duration) bool {
	at := message.MilliOf(moment)
	if !t.words.Reach(at) {
		return false
	}
	for _, a := range t.window.Auctions() {
		if a.Key.Slot+1 < t.window.Newest() {
			continue
		}
		if winner, proved := t.words.Winner(a.Key, at); !proved || winner != nil && !t.find(winner.StepID()).isStored() {
			return false
		}
	}
	return true
}

// Unsettled returns the time from which a step may yet be echoed here, or be asked for.
func (t *Table) Unsettled() time.Duration { return min(t.spoken, t.now()).Time() }

// Tell returns some voters' words, this one's brought up to date.
func (t *Table) Tell(voters agreement.Voters) message.Words {
	t.Speak()
	return t.words.Describe(voters, t.now())
}

// TellNews is Tell for the words that may go further than a peer's.
func (t *Table) TellNews(has message.Spoken) message.Words {
	t.Speak()
	return t.words.Describe(t.words.Beyond(has), t.now())
}

// Absorb merges words. One that only a wrong clock explains is dropped, or it would outlast that fault.
func (t *Table) Absorb(m *message.Words) {
	t.words = t.words.Merge(m, t.host.Self.ID, t.now()+maxLead, func(name message.BidName) *auction.Bid {
		if k := t.bids[name]; k != nil {
			return k.bid
		}
		return nil
	})
}

func (t *Table) forgetWords() {
	t.words, t.forgotAt = t.words.Forget(t.window.Oldest(), t.now()-memory, t.now()+maxLead), t.host.Now
}

// Stored notes a step, whether or not it has raised a register. Some voters may have echoed it before they had a better one.
func (t *Table) Stored(step register.Step) {
	k := t.know(step.Bid)
	if k.isStored() {
		return
	}
	t.learn(k, func() { k.step = step })
	t.awaitEcho(k, message.MilliOf(step.VisibleAt))
	for _, e := range t.expected {
		if e.known == k && t.now() <= e.date.At+overdue {
			t.unreliable = t.unreliable.Without(t.host.Roster.RegionOf(e.date.Entry))
		}
	}
}

// Step returns a step that has been noted.
func (t *Table) Step(name message.BidName) (step register.Step, found bool) {
	if k := t.bids[name]; k.isStored() {
		return k.step, true
	}
	return step, false
}

// Lacks returns the names of up to so many bids that have been echoed, and whose receipts a peer may have.
func (t *Table) Lacks(most int) (names []message.BidName) {
	for _, e := range t.expected {
		if e.isStored() || e.date.At > t.now() || len(names) >= most/2 || !t.words.Echoed(e.bid) {
			continue
		}
		if name := message.NameBid(e.bid.StepID()); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return append(names, t.words.Unknown(most-len(names))...)
}
