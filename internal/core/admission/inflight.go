package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// windowBytes is what a steady run of bids keeps in flight from one region. A voter holds for up
	// to five regions at once, and with more than this a 2-core machine starts to queue their packets.
	windowBytes = 400 << 10
	// largest is the most that one bid counts for, so that the largest bids too are granted often enough.
	largest = 560 << 10
	// leastSpacing bounds the messages and syncs of bids that are too small to fill the window.
	leastSpacing = 25 * time.Millisecond
	// mostSpacing keeps one slow landing from holding back the bids of the next auction.
	mostSpacing = 500 * time.Millisecond
	// lateSlack is how much longer than the links explain a region may take over its receipt.
	lateSlack = 80 * time.Millisecond
	// maxBytes stops everything until some of it has been stored.
	maxBytes = 4 << 20
	// lostAfter is when a bid no longer counts as in flight.
	lostAfter = 1500 * time.Millisecond
)

// flight is one bid that left the region.
type flight struct {
	message.Sent
	at time.Duration
	// receipts are the regions that have given one, and prompt those that did so in time.
	receipts, prompt roster.Regions
	// landed is set once it, or one that left after it, has been stored.
	landed bool
}

// inFlight is a region's window of bids that have been sent and not yet stored. Grants are
// paced over the time that storing takes, as TCP paces a window over its round trip. So a queue
// at any interface, core or disk slows them, where a fixed rate would suit one network only.
type inFlight struct {
	*host.Host
	transferTime func(bytes int) time.Duration

	flights []*flight // oldest first
	// usualBytes is a moving average of the bids' sizes, and storing how long the latest to land took.
	usualBytes int
	storing    time.Duration
	late       roster.Regions
	// grantedAt is the latest grant, and pacedFrom when it was due if it came early.
	grantedAt, pacedFrom time.Duration
}

func (w *inFlight) add(sent *message.Sent) {
	w.expire()
	w.flights = append(w.flights, &flight{Sent: *sent, at: w.Now})
	w.usualBytes += (min(sent.NewBytes, largest) - w.usualBytes) / 8
}

// receipt notes a region's receipt, and reports whether that made room.
func (w *inFlight) receipt(id auction.Hash, region roster.Region) (landed bool) {
	at := slices.IndexFunc(w.flights, func(f *flight) bool { return f.ID == id && !f.receipts.Has(region) })
	if at < 0 {
		return false
	}
	f := w.flights[at]
	if f.To.Has(region) && !w.overdue(f, region) {
		// Whatever it still owes from before was lost, and not queued.
		w.late, f.prompt = w.late.Without(region), f.prompt.With(region)
		for _, earlier := range w.flights[:at] {
			earlier.To = earlier.To.Without(region)
		}
	}
	if f.receipts = f.receipts.With(region); f.landed || !w.Roster.MostRegions(f.receipts.Has) {
		return false
	}
	w.storing = w.Now - f.at
	for _, passed := range w.flights[:at+1] {
		passed.landed = true
	}
	return true
}

func (w *inFlight) overdue(f *flight, region roster.Region) bool {
	return w.Now > f.at+w.Peers.RoundTrip(region)+2*w.transferTime(f.NewBytes)+lateSlack
}

// lateRegions returns the regions that owe an overdue receipt, and have given none on time since.
func (w *inFlight) lateRegions() roster.Regions {
	w.expire()
	return w.late
}

func (w *inFlight) expire() {
	w.flights = slices.DeleteFunc(w.flights, func(f *flight) bool {
		owing := f.To &^ f.receipts
		// A region is late only beside others. If most are, more copies make it worse.
		alone := f.prompt.Len() >= w.Roster.Majority()-1
		for region := range w.Roster.Regions() {
			if alone && owing.Has(region) && w.overdue(f, region) {
				w.late = w.late.With(region)
			}
		}
		return f.landed && owing == 0 || w.Now-f.at >= lostAfter
	})
}

// granted notes a grant. One that came early is paid for by the next.
func (w *inFlight) granted() {
	w.grantedAt, w.pacedFrom = w.Now, max(w.Now, w.pacedFrom+w.spacing())
}

// roomAt returns when the next grant may be made, if nothing lands before: after some
// spacings, or as a loan from an earlier time on.
func (w *inFlight) roomAt(spacings int, early time.Duration) time.Duration {
	w.expire()
	if bytes, oldest := w.unlanded(); bytes >= maxBytes {
		return oldest + lostAfter
	}
	paced := min(w.pacedFrom+time.Duration(spacings)*w.spacing(), w.grantedAt+mostSpacing)
	return max(w.grantedAt+leastSpacing, w.pacedFrom, min(paced, early))
}

// spacing returns the time between grants that keeps a window of bytes in flight.
func (w *inFlight) spacing() time.Duration {
	_, oldest := w.unlanded()
	storing := max(w.Peers.MajorityRoundTrip(w.Now), w.storing, w.Now-oldest)
	// It grows while a bid is overdue. In whole milliseconds, the timer does not chase it in ever smaller steps.
	return min(mostSpacing, storing*time.Duration(w.usualBytes)/windowBytes).Truncate(time.Millisecond)
}

func (w *inFlight) unlanded() (bytes int, oldest time.Duration) {
	oldest = w.Now
	for _, f := range w.flights {
		if !f.landed {
			bytes, oldest = bytes+f.NewBytes, min(oldest, f.at)
		}
	}
	return bytes, oldest
}
