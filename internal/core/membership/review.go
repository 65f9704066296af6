package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A former roster is forgotten, and the next change begun, on the word of repair and the tables. They run
// apart from Epochs, so their word may be about rosters that have changed since. It counts only
// as the answer to a Review that followed the last Changed.

// Review is an effect: it asks how far repair and the tables have got, as of any time after all earlier effects. Reviewed follows.
type Review struct {
	// Gone has the relays that an operator said to do without, GoneFor ago. Both are to be told that first.
	Gone    []roster.RelayID
	GoneFor time.Duration
}

// Reviewed is an event: the answer to a Review.
type Reviewed struct {
	Repair repair.Progress
	// TablesPending is set while a table has yet to be compared with enough voters.
	TablesPending bool
}

// Joined is an effect, once in a run: news for repair that this relay is new to the network, so that its empty disk has lost nothing.
type Joined struct{}

// review is the state of the one Review that may be under way.
type review uint8

const (
	reviewIdle     review = iota // at the start, and after an answer
	reviewDue                    // from idle, at each round of periodic work
	reviewAsked                  // from due, once the effect is out
	reviewOutdated               // from asked, at a Changed
)

func (r *review) move(from, to review) (moved bool) {
	if moved = *r == from; moved {
		*r = to
	}
	return moved
}

// Home returns the roster by which a relay's repair and records go: the oldest that lists it, or else the newest.
func Home(epochs []Epoch, self roster.RelayID, key [32]byte) Epoch {
	if at := slices.IndexFunc(epochs, func(e Epoch) bool { return e.lists(self, key) }); at >= 0 {
		return epochs[at]
	}
	return epochs[len(epochs)-1]
}

// RepairTerm returns the rosters in hand as repair sees them.
func (l *Epochs) RepairTerm() repair.Term {
	home := Home(l.List(), l.config.Node.Self, l.config.Key)
	return repair.Term{
		Roster: home.Members, From: home.From, Home: home.Fingerprint, Oldest: l.list[0].Fingerprint,
		Past: home.Past(), Latest: cmp.Or(l.latest(), l.list[0]).Members,
	}
}

func (l *Epochs) askForReview() {
	if !l.review.move(reviewDue, reviewAsked) {
		return
	}
	host.Assert(!l.changed, "repair and the tables have heard of every change before they are reviewed")
	if !l.joined && l.isNewcomer() {
		l.joined, l.effects = true, append(l.effects, Joined{})
	}
	gone, age := l.Gone(l.now)
	l.effects = append(l.effects, Review{Gone: gone, GoneFor: age})
}

// reviewed counts an audit only once the roster before is over, and so can add no bids.
func (l *Epochs) reviewed(news Reviewed) {
	if l.review.move(reviewOutdated, reviewIdle) {
		return
	}
	host.Assert(l.review.move(reviewAsked, reviewIdle), "only a Review is answered")
	t := l.list[0]
	if t.node == nil || !t.decided() || t.From > l.oldest {
		return
	}
	t.behind, t.awaitsLeaver = !news.Repair.CaughtUp || news.TablesPending, news.Repair.AwaitsLeaver
	t.repaired = t.repaired || !t.behind || news.Repair.Resumed && !news.TablesPending
	if news.Repair.Whole && !news.TablesPending && !t.Untraced && l.votesIn(t) {
		host.Assert(!t.awaitsLeaver || t.Former == nil, "no roster is forgotten while one of its voters is awaited")
		l.drained()
	}
}
