// Package visibility says when each bid becomes visible, and gives a voter's word on that.
//
// An entry relay's Valid and each coordinator's receipt are stamped with the time by which they should
// have reached every relay, and the stamps say when the bid is visible (stamps.go). News can be late, so a relay
// names a moment's winner only on the voters' words, as package agreement explains. A voter's word follows its register (echo.go).
//
// Attempts are what is known of the stamps that are still to come. They only grow, and spread by gossip. No answer
// rests on them. They tell a voter how far it can speak and yet echo every step when the others do.
package visibility

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// These are spans of stamped time, in milliseconds.
const (
	// maxReach keeps one distant region from delaying a bid for the rest.
	maxReach = 150
	// An issuer that is late says so at intervals between these.
	shortestBeat, longestBeat = 4, 20
	// grace is how far behind an issuer's bound may fall before its stamps allow time for the news.
	grace = 120
	// silence is how far behind an attempt must fall for its issuers to be taken for dead.
	silence = 150
	// maxLead is the furthest ahead that a relay with a right clock stamps.
	maxLead = maxReach + grace/2 + 1
	// memory is how far back a relay knows every change of winner.
	memory = 300
	// lifetime is how long gossip tells of an attempt that has come to nothing.
	lifetime = 400

	never   message.Milli = math.MinInt32
	forever message.Milli = math.MaxInt64 / message.Milli(time.Millisecond)
)

// Table is one relay's knowledge of attempts and words.
type Table struct {
	host   *host.Host
	window *window.Window
	// VouchesFrom must be set if any bid is replaceable. It returns the first slot for which this voter remembers all its votes.
	VouchesFrom func() auction.Slot

	attempts []*attempt
	byName   map[message.AttemptName]*attempt
	// failed has this relay's own attempts that stored nothing, once they are no longer news. Their receipts count if the bid comes again.
	failed map[message.AttemptName]message.Attempt
	// mark is the latest that Mark has returned.
	mark message.Milli

	words *agreement.Words
	// spoken is the first moment that this voter has not given its word on.
	spoken message.Milli
	// stored has every step that has been merged, for as long as its slot is in the window.
	stored map[message.BidName]register.Step

	startedAt, forgotAt time.Duration
	// heardAt has the last message from each region's voters.
	heardAt [roster.MaxRegions]time.Duration
}

type attempt struct {
	message.Attempt
	// heardAt is when this relay first heard of it, or last planned it.
	heardAt time.Duration
	// resumed is set if this relay has tried the bid before, or its last run may have.
	resumed bool
}

// New returns a table that has proved nothing.
func New(h *host.Host, w *window.Window) *Table {
	return &Table{
		host: h, window: w, startedAt: h.Now, forgotAt: h.Now, mark: never, spoken: never, words: agreement.New(h.Roster),
		byName: map[message.AttemptName]*attempt{}, failed: map[message.AttemptName]message.Attempt{}, stored: map[message.BidName]register.Step{},
	}
}

func (t *Table) now() message.Milli { return message.MilliOf(t.host.NetworkTime) }

// isNew reports whether, at an instant, the run before this one may have stamped an attempt that gossip still tells of.
func (t *Table) isNew(at time.Duration) bool {
	return at-t.startedAt < lifetime*time.Millisecond
}

// Horizon returns the earliest moment whose winner a relay remembers at a network time.
func Horizon(networkTime time.Duration) time.Duration {
	return (message.MilliOf(networkTime) - memory).Time()
}

// Hear merges news of an attempt.
func (t *Table) Hear(news *message.Attempt) {
	a := t.find(news.Name)
	if a.Bid == nil {
		a.Bid = news.Bid
	}
	merge(&a.Valid, news.Valid)
	for _, bound := range news.Receipts {
		merge(a.receipt(bound.Issuer), bound)
	}
	t.expect(a)
}

func merge(held *message.Bound, news message.Bound) {
	switch {
	case held.Final && news.Final:
		held.At = min(held.At, news.At) // its issuer has restarted
	case news.Final, !held.Final && (news.At > held.At || news.At == held.At && news.Withdrawn):
		*held = news
	}
}

func (t *Table) find(name message.AttemptName) *attempt {
	a := t.byName[name]
	if a == nil {
		a = &attempt{Attempt: message.Attempt{Name: name, Valid: message.Bound{Issuer: name.Entry, At: never}}, heardAt: t.host.Now}
		if earlier, found := t.failed[name]; found {
			a.Attempt, a.resumed = earlier, true
			delete(t.failed, name)
		}
		t.byName[name], t.attempts = a, append(t.attempts, a)
		t.host.WakeAt(t.host.Now + longestBeat*time.Millisecond/2) // to start pushing words
	}
	return a
}

// receipt returns a coordinator's bound, which it adds if that is new.
func (a *attempt) receipt(coordinator roster.RelayID) *message.Bound {
	at := slices.IndexFunc(a.Receipts, func(b message.Bound) bool { return b.Issuer == coordinator })
	if at < 0 {
		at, a.Receipts = len(a.Receipts), append(a.Receipts, message.Bound{Issuer: coordinator, At: never})
	}
	return &a.Receipts[at]
}

func (a *attempt) bounds(yield func(*message.Bound) bool) {
	for i := range a.Receipts {
		if !yield(&a.Receipts[i]) {
			return
		}
	}
	yield(&a.Valid)
}

// news returns a copy that may be sent.
func (a *attempt) news() message.Attempt {
	news := a.Attempt
	news.Receipts = slices.Clone(a.Receipts)
	return news
}

// promised returns the soonest that a bound lets its stamp be.
func promised(b message.Bound) message.Milli {
	if b.Withdrawn {
		return forever
	}
	return b.At
}

// stamped returns a bound's stamp, if it has been made.
func stamped(b message.Bound) message.Milli {
	if !b.Final {
		return forever
	}
	return b.At
}

// earliest returns the soonest that an attempt's bid can be visible, given the soonest that each stamp can be.
func (t *Table) earliest(a *attempt, soonest func(message.Bound) message.Milli) message.Milli {
	var regions [roster.MaxRegions]message.Milli
	for region := range regions {
		regions[region] = forever
	}
	for _, b := range a.Receipts {
		region := t.host.Roster.RegionOf(b.Issuer)
		regions[region] = min(regions[region], soonest(b))
	}
	slices.Sort(regions[:])
	return max(soonest(a.Valid), regions[t.host.Roster.Majority()-1])
}

// dueAt returns the time past which an issuer must raise its bound. Nobody waits for it while another issuer is later.
func (t *Table) dueAt(a *attempt, bound *message.Bound) message.Milli {
	return max(t.earliest(a, promised), bound.At)
}

// settledFrom returns the moment from which an attempt cannot change the winner: its bid or a better one is visible then.
func (t *Table) settledFrom(a *attempt) message.Milli {
	if a.Bid != nil {
		if a.Bid.Key.Slot < t.window.Oldest() {
			return never // no register will take it, and a late copy must not hold up the slots on sale
		}
		if auction := t.window.Find(a.Bid.Key); auction != nil {
			bid := a.Bid.AsBid()
			at, found := auction.RegisterOf(bid).Reaches(bid)
			if !found && bid.Pledged { // its holders may have taken it only once it had passed
				bid.Pledged = false
				at, found = auction.RegisterOf(bid).Reaches(bid)
			}
			if found {
				return message.MilliOf(at)
			}
		}
	}
	return forever
}

// open reports whether an attempt may yet change the winner of some moment.
func (t *Table) open(a *attempt) bool {
	return a.latest() >= t.now()-lifetime && t.earliest(a, promised) < t.settledFrom(a)
}

func (a *attempt) withdrawnSince(at message.Milli) bool {
	for b := range a.bounds {
		if b.Withdrawn && b.At >= at {
			return true
		}
	}
	return false
}

func (a *attempt) latest() message.Milli {
	latest := never
	for b := range a.bounds {
		latest = max(latest, b.At)
	}
	return latest
}

// forget keeps attempts well past their lifetime, so that a slower clock's gossip does not bring one back.
func (t *Table) forget() {
	t.attempts = slices.DeleteFunc(t.attempts, func(a *attempt) bool {
		over := (a.latest() - t.now()).Time().Abs() > 2*lifetime*time.Millisecond
		if over {
			delete(t.byName, a.Name)
			t.keepIfFailed(a)
		}
		return over
	})
}

func (t *Table) keepIfFailed(a *attempt) {
	if a.Name.Entry == t.host.Self.ID && (a.Valid.Withdrawn || a.Valid.Final) && a.latest() < t.now() && a.Bid != nil && t.settledFrom(a) == forever {
		a.Receipts = slices.DeleteFunc(a.Receipts, func(b message.Bound) bool { return !b.Final })
		t.failed[a.Name] = a.Attempt
	}
}

// Forget drops what concerns the slots that have left the window.
func (t *Table) Forget() {
	maps.DeleteFunc(t.failed, func(_ message.AttemptName, a message.Attempt) bool { return a.Bid.Key.Slot < t.window.Oldest() })
	maps.DeleteFunc(t.stored, func(_ message.BidName, s register.Step) bool { return s.Bid.Key.Slot < t.window.Oldest() })
}
