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
	// launchBytes is what a bid's messages, checks and syncs cost, in bytes of payload.
	launchBytes = 100_000
	// unknownBytes is the least that an unfinished upload is taken to bring, since a burst's first bids are far larger than those before.
	unknownBytes = 1_000_000
	// A bid counts as in flight for lostAfter. One that has left whole is timed for up to longestFlight.
	lostAfter, longestFlight = 1500 * time.Millisecond, 6 * time.Second
	// overduePercent is how much of its delay so far counts for a bid that has yet to be stored.
	overduePercent = 75
	// The whole network's backlog counts too, since a region that has launched little would not know of it. A few starved holders can cause usualBacklog.
	usualBacklog = 400 * time.Millisecond
	// What a delay has over calmDelay is a queue, to which every region that launches has added.
	calmDelay = 50 * time.Millisecond
	// A relay is stuck if a bid left it stuckAfter ago, or stuckFactor times the usual delay, and neither that nor a later one has been stored.
	stuckAfter, stuckFactor = 600 * time.Millisecond, 4
	// An upload is passed over if it reports no bytes for stall, or is unfinished after uploadHold. Only its
	// builder says when it ends. Neither is less than the delay, since slow relays make slow uploads too.
	stall, uploadHold = wantRefresh, 200 * time.Millisecond
	// It still counts at its own relay while it brings a byte each flowingByte.
	flowingByte = 400 * time.Nanosecond
)

// flight is one bid that a relay of the region is sending, or has been told that it may.
type flight struct {
	from roster.RelayID
	key  auction.Key
	rank auction.Rank
	id   auction.Hash
	// reserved is set until the relay has said what it used its grant for, and uploading until no more bytes will follow.
	reserved, uploading bool
	// bytes have left, and kept will follow if the bid passes its checks.
	bytes, kept int
	// hadWay is set if it was granted the right of way.
	hadWay bool
	// delay is the longest that any of its receipts took, beyond the round trip.
	receipts roster.Regions
	delay    time.Duration

	launchedAt, stallsAt, overdueAt, shippedAt, lostAt time.Duration
	// A replaceable bid parks no other. A bid is proven once it is valid.
	replaceable, proven bool
	// It is passed once it or a better bid is stored.
	refused, passed bool
	// cutOff is set if most regions were silent meanwhile, so that its delay shows no queue.
	cutOff bool
}

func (f *flight) size() int { return f.bytes + f.kept }

func (f *flight) shipped() bool { return f.id != auction.Hash{} }

// flights are the bids that have lately left a region.
type flights struct {
	*host.Host
	gauge
	room      room
	scales    scales
	watch     *watch
	regions   Liveness
	prospects Prospects
	// No replaceable bid stands in for another, so no region yields those. Each that launches them shares the network until its time here.
	sharesUntil [roster.MaxRegions]time.Duration
	// For firm bids a region allows only for queues, and for rivals that are better placed. Those count twice, so that the best keeps its pace.
	queuesUntil  [roster.MaxRegions]time.Duration
	transferTime func(bytes int) time.Duration
	list         []*flight
}

func (fs *flights) launch(from roster.RelayID, key auction.Key, rank auction.Rank) *flight {
	hold := min(max(uploadHold, fs.foreseen(fs.list).delay(fs.usualBytes)), longestGap)
	f := &flight{from: from, key: key, rank: rank, reserved: true, uploading: true, launchedAt: fs.Now}
	f.stallsAt, f.overdueAt, f.lostAt = fs.stallsAt(), fs.Now+hold, fs.Now+max(lostAfter, hold)
	fs.list = append(fs.list, f)
	return f
}

// stallsAt is later while launches queue anywhere, since their copies may be what keeps a builder's bytes out.
func (fs *flights) stallsAt() time.Duration {
	patience := stall
	if fs.watch.anyQueued() {
		patience = uploadHold
	}
	return fs.Now + min(max(patience, fs.usual(fs.Now).delay(0)), longestGap)
}

// correct takes a relay's word for what it has sent.
func (fs *flights) correct(from roster.RelayID, m *message.Sent) {
	at := slices.IndexFunc(fs.list, func(f *flight) bool { return f.from == from && f.rank == m.Rank && !f.reserved })
	if at < 0 {
		at = slices.IndexFunc(fs.list, func(f *flight) bool { return f.from == from && f.reserved })
	}
	var f *flight
	switch {
	case at >= 0 && m.Returned && fs.list[at].reserved:
		fs.list = slices.Delete(fs.list, at, at+1)
		return
	case at >= 0:
		f = fs.list[at]
	case m.Returned:
		return
	default:
		f = fs.launch(from, m.Key, m.Rank)
	}
	f.key, f.rank, f.reserved, f.bytes, f.stallsAt = m.Key, m.Rank, false, f.bytes+m.Bytes, fs.stallsAt()
	f.kept = m.Kept
	f.replaceable = f.replaceable || m.Replaceable
	if m.ID != (auction.Hash{}) && m.ID != f.id {
		f.id, f.shippedAt = m.ID, fs.Now
		fs.timeUpload(fs.Now, fs.Now-f.launchedAt, f.bytes)
	}
	f.uploading, f.refused = f.uploading && !m.Done && !m.Returned, f.refused || m.Returned
}

func (fs *flights) arrived(f *flight) bool { return fs.Roster.MostRegions(f.receipts.Has) }

// held times a receipt, and reports whether most regions now hold its bid, though that may still be being checked.
func (fs *flights) held(write message.Write, region roster.Region) (arrived bool) {
	for _, f := range fs.list {
		if f.id != write.ID || f.from != write.Entry || f.receipts.Has(region) || fs.arrived(f) {
			continue
		}
		f.receipts, f.delay = f.receipts.With(region), max(f.delay, fs.Now-f.shippedAt-fs.Peers.RoundTrip(region))
		if fs.arrived(f) {
			fs.timeCopies(fs.Now, f.delay, f.bytes)
			if !f.cutOff {
				fs.weigh(f)
				fs.room.note(fs.Now, f.delay, f.bytes)
			}
			arrived = true
		}
	}
	return arrived
}

func (fs *flights) proved(valid *auction.Bid) {
	for _, f := range fs.list {
		f.proven = f.proven || f.rank == valid.Rank
	}
}

// passed notes the bids that a stored one has reached, so that no lost receipt passes for a queue.
func (fs *flights) passed(stored *auction.Bid) {
	for _, f := range fs.list {
		if f.key == stored.Key && !f.rank.Beats(&stored.Rank) && (stored.Sequence == 0 || f.rank == stored.Rank) {
			f.passed = true
		}
	}
}

// awaited reports whether a bid has left whole, and nothing has come of it.
func (fs *flights) awaited(f *flight) bool {
	return f.shipped() && !f.refused && !f.passed && !fs.arrived(f)
}

// overdue returns how late an awaited bid is already.
func (fs *flights) overdue(f *flight) lateness {
	return latenessOf(fs.Now-f.shippedAt-fs.Peers.MajorityRoundTripWithout(fs.regions.Silent(), fs.Now), f.bytes)
}

// forget drops the flights that no longer count.
func (fs *flights) forget() {
	cutOff := len(fs.list) > 0 && fs.Roster.MostRegions(fs.regions.Silent().Has)
	fs.list = slices.DeleteFunc(fs.list, func(f *flight) bool {
		f.cutOff = f.cutOff || cutOff
		timing := f.shipped() && !fs.arrived(f) && fs.Now < f.shippedAt+longestFlight
		return fs.Now >= max(f.lostAt, f.launchedAt+longestGap) && !timing
	})
}

// believedUntil returns until when a flight is believed to be on its way from its builder.
func (f *flight) believedUntil() time.Duration {
	if !f.uploading {
		return 0
	}
	return min(f.stallsAt, f.overdueAt)
}

// outranked reports whether a better bid is being uploaded, which will park this one if it is valid.
func (fs *flights) outranked(by []*flight, key auction.Key, rank *auction.Rank) bool {
	return slices.ContainsFunc(by, func(f *flight) bool {
		return fs.Now < f.believedUntil() && f.key == key && !rank.Beats(&f.rank) && (!f.replaceable && !fs.doubts(f) || *rank == f.rank)
	})
}

// onTrial reports whether a better firm bid has left whole, and may be about to pass its slow checks.
// It has no longer for those than it could have taken over its upload.
func (fs *flights) onTrial(among []*flight, key auction.Key, rank *auction.Rank) bool {
	return slices.ContainsFunc(among, func(f *flight) bool {
		return !f.uploading && !f.refused && !f.replaceable && !f.proven && fs.Now < f.overdueAt && f.key == key && f.rank.Beats(rank) && !fs.doubts(f)
	})
}

func (fs *flights) doubts(f *flight) bool { return fs.prospects.Doubts(f.key, &f.rank.Builder) }

// stuck returns the relays whose bids do not land, though no queue explains that.
func (fs *flights) stuck() (relays []roster.RelayID) {
	patience := max(stuckAfter, stuckFactor*fs.usualDelay()) + fs.Peers.Backlog()
	for _, f := range fs.list {
		if fs.arrived(f) {
			relays = slices.DeleteFunc(relays, func(id roster.RelayID) bool { return id == f.from })
		} else if fs.awaited(f) && fs.Now >= f.shippedAt+patience {
			relays = append(relays, f.from)
		}
	}
	return relays
}

func (fs *flights) usualDelay() time.Duration { return fs.usual(fs.Now).delay(fs.usualBytes) }

func (fs *flights) usualGap() time.Duration { return fs.usual(fs.Now).gap(fs.usualBytes) }

// foreseen returns the lateness to expect of some flights. A queue shows first in those that are overdue, unless a later one has
// got through. They count only in part: a fault makes them overdue for ever, and only a further launch can show that it is over.
func (fs *flights) foreseen(of []*flight) lateness {
	l := max(fs.usual(fs.Now), latenessOf(fs.Peers.Backlog()-usualBacklog, max(fs.usualBytes, unknownBytes)))
	for _, f := range slices.Backward(of) {
		if fs.arrived(f) {
			break
		} else if fs.awaited(f) {
			l = max(l, fs.upload()+fs.overdue(f)*overduePercent/100)
		}
	}
	return l
}

// shared adds to this region's lateness for the others that are launching. Each would otherwise take the whole network's room for its own.
func (fs *flights) shared(own lateness) lateness {
	all, queued := own, lateness(0)
	if fs.Peers.Backlog() > 0 { // or the delay is this region's own
		queued = 2 * max(own-latenessOf(calmDelay, fs.usualBytes), 0)
	}
	for rival := range fs.Roster.Regions() {
		all += own/2*lateness(oneIf(fs.Now < fs.sharesUntil[rival])) + queued*lateness(oneIf(fs.Now < fs.queuesUntil[rival]))
	}
	return all
}

// next returns when a launch may follow some flights, or a bid that may be its slot's last.
func (fs *flights) next(of []*flight) (at, hastened time.Duration) {
	foreseen, eachByte := fs.shared(fs.foreseen(of)), slowestByte
	if fs.Peers.Backlog() > usualBacklog {
		eachByte *= 2
	}
	for _, f := range of {
		gap := foreseen.gapUpTo(f.bytes, eachByte)
		if f.uploading || fs.awaited(f) {
			gap = max(gap, fs.untried(fs.Now, f.bytes))
		}
		switch {
		case fs.Now < f.believedUntil(): // its size is known only at its end
			gap = min(max(gap, foreseen.gap(max(fs.usualBytes, unknownBytes))), f.believedUntil()-f.launchedAt)
		case f.size() == 0 && !f.shipped(): // it has cost the network nothing
			continue
		case f.uploading || f.refused: // its builder could keep that up
			gap = min(gap, f.overdueAt-f.launchedAt)
		case fs.arrived(f):
			gap = min(gap, (fs.upload() + latenessOf(f.delay, f.bytes)).gap(f.bytes))
		}
		gap = max(gap, min(fs.onTheWire(f.bytes), longestGap))
		at, hastened = max(at, f.launchedAt+gap), max(hastened, f.launchedAt+gap/haste)
	}
	return at, hastened
}

// onTheWire returns the least that the interface's stated rate allows for a launch's copies, which is half of what replication expects.
// That is known at once, where a queue shows only after a round trip.
func (fs *flights) onTheWire(bytes int) time.Duration {
	return fs.transferTime(bytes) / 2
}

// uploads counts the flights that are on their way from their builders, and arranges a tick for when that changes. One
// that has brought bytes counts though it stalls, since the cause may be a full interface.
func (fs *flights) uploads(of []*flight) (n int) {
	for _, f := range of {
		if !fs.Due(f.believedUntil()) || f.uploading && f.size() > 0 && !fs.Due(f.overdueAt) {
			n++
		}
	}
	return n
}

// isFull reports whether a relay's interface is what keeps its uploads slow. One that is passed over
// still has its share of that, so more would slow them all until they timed out.
func (fs *flights) isFull(relay roster.RelayID, among []*flight) bool {
	flowing := 0
	for _, f := range among {
		flowing += oneIf(f.from == relay && f.uploading && f.size() > 0 && !fs.Due(min(f.stallsAt+uploadHold, f.launchedAt+uploadHold+time.Duration(f.size())*flowingByte)))
	}
	return flowing > maxUploads
}
