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
	date   message.Date
	lapsed bool
}

// patience is shorter for a second opinion. If that never comes, a proof needs farther words in place of the entry region's.
func (e expected) patience() message.Milli {
	if e.unseconded {
		return overdue
	}
	return lateness
}

// Expect takes a valid bid's date. It drops one that only a wrong clock explains.
func (t *Table) Expect(bid *auction.Bid, date message.Date) {
	h := t.host
	_, member := h.Roster.Member(date.Entry)
	if !member || date.To>>h.Roster.Regions() != 0 || bid.Key.Slot < t.window.Oldest() {
		return
	}
	e := expected{known: t.know(bid), date: date}
	if t.window.Record(bid.StepID()) != nil && !e.told {
		t.learn(e.known, func() { e.told = true })
	}
	repeated := func(other expected) bool { return other.known == e.known && other.date == date }
	if date.At+lapse > t.now() && date.At <= t.now()+maxDate+lapse && !slices.ContainsFunc(t.expected, repeated) {
		t.expected = append(t.expected, e)
	}
	t.awaitEcho(e.known, date.At)
}

// Held notes the regions whose receipts have come for a bid.
func (t *Table) Held(id auction.Hash, regions roster.Regions) {
	if k := t.find(id); k != nil && regions&^k.held != 0 {
		t.learn(k, func() { k.held |= regions })
	}
}

// Seconded notes whether a bid has all the opinions that it needs to be stored.
func (t *Table) Seconded(id auction.Hash, seconded bool) {
	if k := t.find(id); k != nil && k.unseconded == seconded {
		t.learn(k, func() { k.unseconded = !seconded })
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
	entry := h.Roster.RegionOf(e.date.Entry)
	// Any region may refuse to hold a pledge. If each echoes only one that it holds, none wins a date unless it is stored.
	if e.bid.Pledged && !e.held.Has(h.Self.Region) {
		return false
	}
	// The entry's region hears of a second opinion a round trip late. It alone cannot make a bid win, so it need not wait.
	if e.unseconded && entry != h.Self.Region {
		return false
	}
	return e.told && (e.held.Has(h.Self.Region) || e.held.Without(entry) != 0) && !t.isWary(e) && !t.unreliable.Has(entry) && t.makeMost(e.held|e.date.To&^t.Silent())
}

// isDelayed reports whether a bid was sent to enough regions, but now needs one that is silent or slow to store.
func (t *Table) isDelayed(e expected) bool {
	awaited := e.date.To &^ t.Silent()
	for region := range t.planned().slow.All {
		if t.host.Peers.StoresLate(region, t.host.Now) { // a disk counts as slow for long after a stall
			awaited = awaited.Without(region)
		}
	}
	return t.makeMost(e.date.To) && !t.makeMost(e.held|awaited)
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
	// Lapsed is set once voters no longer echo it.
	Lapsed bool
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
		// Copies from a live region are nearly always only slow, and more would slow them further. A silent one's may have been lost with it.
		if t.now() > e.date.At+lateness || t.Silent().Has(entry) {
			awaited = 0
		}
		if !t.makeMost(e.held|awaited) && t.words.Echoed(e.bid) && !yield(Stranded{e.bid.StepID(), e.date, awaited, lost, e.lapsed}) {
			return
		}
	}
}
