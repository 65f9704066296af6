package peers

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// An exchange waits for a core about so many times, each for as long as a timer does.
	waitsForCore = 8
	// Every timeout has room for usualQueue. No queue counts for more than longestQueue, or for longer.
	usualQueue, longestQueue = 20 * time.Millisecond, 2 * time.Second
	// Queueing and CoresBacklog are equal at sameAsBacklog.
	sameAsBacklog, longestBacklog = 10 * time.Millisecond, 3 * time.Second
	// Every timeout has room for receipts that are usualStoring late. A queue may have grown queueGrowth times over since it delayed the latest.
	usualStoring, queueGrowth = 50 * time.Millisecond, 4
	// A link's shortest round trip grows by this part of the time that passes, in case its route has changed.
	baseDrift = 1000
)

// queue is how much longer than its shortest a link's round trips have lately been.
type queue struct{ base, excess, sampledAt time.Duration }

func (q *queue) sample(roundTrip, now time.Duration) {
	q.base, q.sampledAt = min(roundTrip, q.base+(now-q.sampledAt)/baseDrift), now
	q.excess += (min(roundTrip-q.base, longestQueue) - q.excess) / 4
}

// Queueing returns how much longer than usual any exchange takes, because the network is short of CPU. It is nearly always zero.
// Whatever is done sooner, or done again, because an answer is late must allow for it, or it feeds on itself.
func (v *View) Queueing() time.Duration { return v.strain.queueing }

// CoresBacklog is Queueing for a large payload on its way to most regions. It grows with the square, since small
// messages go first: short queues must not slow the answer to a real fault, and long ones must stop all extra work.
func (v *View) CoresBacklog() time.Duration {
	return min(v.Queueing()*v.Queueing()/sameAsBacklog, longestBacklog) //nolint:durationcheck // divided by a third
}

// Backlog is how long a payload's copies may only be waiting in queues, whatever their cause. It is nearly always zero.
// A copy that is late by less is not taken for lost, since another would join the same queues.
func (v *View) Backlog() time.Duration {
	return max(v.CoresBacklog(), min(queueGrowth*(max(v.strain.storing, v.strain.overdue)-usualStoring), longestBacklog), v.strain.told)
}

// Overdue notes how late the launches are that have yet to be stored.
func (v *View) Overdue(late time.Duration) { v.strain.overdue = late }

// Told notes a voter's Backlog.
func (v *View) Told(backlog, now time.Duration) { v.strain.told, v.strain.toldAt = backlog, now }

// receipts has how much later than the links explain a region's last two came. One alone may have been sent again.
type receipts struct {
	late [2]time.Duration
	at   time.Duration
}

// Stored notes how late a region's receipt is.
func (v *View) Stored(region roster.Region, late, now time.Duration) {
	r := &v.links[region].receipts
	r.late, r.at = [2]time.Duration{r.late[1], late}, now
	v.reckonStoring(now)
}

// StoresLate reports whether a region's latest receipt was far later than usual.
func (v *View) StoresLate(region roster.Region, now time.Duration) bool {
	r := v.links[region].receipts
	return now-r.at < longestQueue && r.late[1] > 2*usualStoring
}

// reckonStoring goes by a majority of regions. A fault keeps receipts away, or delays one region's, but only a queue makes most of them late.
func (v *View) reckonStoring(now time.Duration) {
	late := make([]time.Duration, v.roster.Regions(), roster.MaxRegions)
	for region := range late {
		if r := v.links[region].receipts; now-r.at < longestQueue {
			late[region] = min(r.late[0], r.late[1])
		}
	}
	slices.Sort(late)
	v.strain.storing = late[len(late)-v.roster.Majority()]
	if now-v.strain.toldAt >= longestQueue {
		v.strain.told = 0
	}
}

// reckonQueueing goes by timers, which tell at once, and by round trips, which show the queues that are elsewhere.
func (v *View) reckonQueueing(now time.Duration) {
	if v.strain.queueing = 0; v.manyFull(now) {
		v.strain.queueing = max(waitsForCore*(v.strain.late-fullLimit), v.queueOfMostLinks(now)-usualQueue, 0)
	}
	if v.strain.queueing > 2*usualQueue {
		v.strain.queuedUntil = now + strainMemory
	}
}

// ShortOfCPU reports whether the network has lately had long queues. They show only once a burst has
// begun, so what must not be added to the next one goes by this and not by Queueing.
func (v *View) ShortOfCPU(now time.Duration) bool { return now < v.strain.queuedUntil }

// queueOfMostLinks is the lower median, so that no one slow region passes for the network.
func (v *View) queueOfMostLinks(now time.Duration) time.Duration {
	queues := make([]time.Duration, 0, roster.MaxRegions)
	for region := range v.roster.Regions() {
		if q := v.links[region].queue; now-q.sampledAt < longestQueue {
			queues = append(queues, q.excess)
		}
	}
	if len(queues) == 0 {
		return 0
	}
	slices.Sort(queues)
	return queues[(len(queues)-1)/2]
}
