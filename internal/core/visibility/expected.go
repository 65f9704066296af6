package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A bid that wins a date and is never stored has that date refused. So a voter echoes one that is not stored only
// while it is backed: a relay that the entry's death would spare has synced it, and can see it through (Stranded).

const (
	// lateness is how far behind the clock a word waits for a bid to be backed.
	lateness message.Milli = 60
	// lapse is how long after its date a bid is given up. Its echo falls then, until it is stored or dated again.
	lapse message.Milli = 150
	// overdue is how much later than its date and links explain a receipt may be.
	overdue message.Milli = 30
)

// expected is one date of a bid. It may have several, from several entry relays or tries, and the first that holds counts.
type expected struct {
	*known
	date message.Date
	// copiedAt is when its copies should be synced, but for the links.
	copiedAt message.Milli
	lapsed   bool
}

// Expect takes a valid bid's date. It drops one that only a wrong clock explains.
func (t *Table) Expect(bid *auction.Bid, date message.Date) {
	h := t.host
	entry, member := h.Roster.Member(date.Entry)
	if !member || date.To>>h.Roster.Regions() != 0 || bid.Key.Slot < t.window.Oldest() {
		return
	}
	e := expected{known: t.know(bid), date: date}
	if t.window.Record(bid.StepID()) != nil && !e.told {
		t.learn(e.known, func() { e.told = true })
	}
	repeated := func(other expected) bool { return other.known == e.known && other.date == date }
	if date.At+lapse > t.now() && date.At <= t.now()+maxDate+lapse && !slices.ContainsFunc(t.expected, repeated) {
		e.copiedAt = date.At - message.MilliOf(h.Peers.Floor(roster.Regions(0).With(entry.Region), date.To, h.Now))
		t.expected = append(t.expected, e)
	}
}

// Held notes the regions whose receipts have come for a bid.
func (t *Table) Held(id auction.Hash, regions roster.Regions) {
	if k := t.find(id); k != nil && regions&^k.held != 0 {
		t.learn(k, func() { k.held |= regions })
	}
}

// learn makes a change to what is known of a bid, and arranges a tick if a word had stopped for that.
func (t *Table) learn(k *known, change func()) {
	stops := func(e expected) bool { return e.known == k && t.isOpen(e) && !t.isBacked(e) && e.date.At <= t.spoken }
	stopped := slices.ContainsFunc(t.expected, stops)
	if change(); stopped && !slices.ContainsFunc(t.expected, stops) {
		t.freed = true
		t.host.WakeAt(t.host.Now)
	}
}

// Freed reports whether a receipt has let this voter's word go on since the last call.
func (t *Table) Freed() (freed bool) {
	freed, t.freed = t.freed, false
	return freed
}

func (t *Table) holds(e expected) bool { return t.now() < e.date.At+lapse }

func (t *Table) isOpen(e expected) bool { return !e.isStored() && t.holds(e) }

func (t *Table) isBacked(e expected) bool {
	h := t.host
	if e.bid.Pledged { // voters may refuse to hold it, and no further copy would then get it stored
		return false
	}
	// After one region's loss it would need a slow disk, and be stored later than a request waits.
	if p := t.planned(); p.slow != 0 && (p.live&^p.slow).Len() <= h.Roster.Majority() {
		return false
	}
	entry := h.Roster.RegionOf(e.date.Entry)
	return e.told && (e.held.Has(h.Self.Region) || e.held.Without(entry) != 0) && !t.unreliable.Has(entry) && t.makeMost(e.held|e.date.To&^t.Silent())
}

func (t *Table) makeMost(regions roster.Regions) bool {
	return regions.Len() >= t.host.Roster.Majority()
}

// DateOf returns a bid's first date that holds, or nil.
func (t *Table) DateOf(id auction.Hash) (first *message.Date) {
	k := t.find(id)
	for _, e := range t.expected {
		if e.known == k && t.holds(e) && (first == nil || e.date.At < first.At) {
			first = &e.date
		}
	}
	return first
}

// VisibleFrom returns the time from which a bid that is stored just now is served. Voters have spoken past one that has missed its date.
func (t *Table) VisibleFrom(id auction.Hash) time.Duration {
	at := t.after(slices.Max(t.planned().leads[:]))
	if date := t.DateOf(id); date != nil {
		at = date.At
	}
	return min(at.Time(), LatestStamp(t.host.NetworkTime))
}

// expire keeps a date that has lapsed for as long as a request may wait for its bid.
func (t *Table) expire() {
	for i, e := range t.expected {
		if !e.lapsed && !t.holds(e) {
			if t.expected[i].lapsed = true; !e.isStored() {
				t.unreliable = t.unreliable.With(t.host.Roster.RegionOf(e.date.Entry))
			}
		}
	}
	t.expected = slices.DeleteFunc(t.expected, func(e expected) bool {
		over := e.lapsed && (e.isStored() || e.date.At+lapse+memory < t.now())
		return over || e.date.At > t.now()+maxDate+lapse || e.bid.Key.Slot < t.window.Oldest()
	})
}

// Stranded is a bid that may have won a date, and whose first holders are late or lost.
type Stranded struct {
	ID   auction.Hash
	Date message.Date
	// Awaited are the regions whose receipts may still come in time.
	Awaited roster.Regions
	// Lost is set if it needs a region that has fallen silent, so that no wait would help.
	Lost bool
}

// Stranded yields them.
func (t *Table) Stranded(yield func(Stranded) bool) {
	h := t.host
	for _, e := range t.expected {
		if e.isStored() {
			continue
		}
		awaited, entry := e.date.To&^e.held&^t.Silent(), h.Roster.RegionOf(e.date.Entry)
		lost := !t.makeMost(e.held | awaited)
		for region := range awaited.All {
			// Copies from a live region are nearly always only slow, and more would slow them further.
			due := e.date.At + lateness
			if t.Silent().Has(entry) {
				// No copy left after the region's last message did.
				left := t.after(t.heardAt[entry] - h.Peers.OneWay(entry, h.Self.Region) - h.Now)
				due = min(e.copiedAt, left) + message.MilliOf(h.Peers.OneWay(entry, region)+h.Peers.OneWay(region, h.Self.Region)) + overdue
			}
			if t.now() > due {
				if awaited = awaited.Without(region); t.Silent().Has(entry) {
					awaited = 0 // the copies that had further to go were lost with this one
				}
			}
		}
		if !t.makeMost(e.held|awaited) && t.words.Echoed(e.bid) && !yield(Stranded{e.bid.StepID(), e.date, awaited, lost}) {
			return
		}
	}
}
