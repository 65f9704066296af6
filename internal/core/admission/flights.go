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
	// unknownBytes is the least that an unfinished upload is taken to bring, since a burst's first bids are far larger than those before.
	unknownBytes = 1_000_000
	// A bid that has left whole is timed for up to timedFor.
	timedFor = 6 * time.Second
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
	// alone is set if it was granted the whole window.
	alone bool
	// expected is the delay of a megabyte, as known at its grant.
	expected time.Duration
	// quickest is the least that any other region's receipt took, beyond the round trip.
	receipts roster.Regions
	quickest time.Duration

	launchedAt, stallsAt, overdueAt, shippedAt time.Duration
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
	delays
	watch        *watch
	regions      Liveness
	prospects    Prospects
	transferTime func(bytes int) time.Duration
	list         []*flight
}

func (fs *flights) launch(from roster.RelayID, key auction.Key, rank auction.Rank) *flight {
	hold := min(max(uploadHold, fs.delay(fs.Now, fs.usualBytes)), longestFlight)
	f := &flight{from: from, key: key, rank: rank, reserved: true, uploading: true, quickest: timedFor, expected: fs.delay(fs.Now, 1e6), launchedAt: fs.Now, stallsAt: fs.stallsAt(), overdueAt: fs.Now + hold}
	fs.list = append(fs.list, f)
	return f
}

// stallsAt is later while launches queue anywhere, since their copies may be what keeps a builder's bytes out.
func (fs *flights) stallsAt() time.Duration {
	patience := stall
	if fs.watch.anyQueued() {
		patience = uploadHold
	}
	return fs.Now + min(max(patience, fs.delay(fs.Now, 0)), longestFlight)
}

// correct takes a relay's word for what it has sent.
func (fs *flights) correct(from roster.RelayID, m *message.Sent) {
	at := slices.IndexFunc(fs.list, func(f *flight) bool {
		return f.from == from && f.rank == m.Rank && !f.reserved && (f.uploading || !m.Starts()) && !f.refused
	})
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
	f.key, f.rank, f.reserved, f.bytes, f.kept, f.stallsAt = m.Key, m.Rank, false, f.bytes+m.Bytes, m.Kept, fs.stallsAt()
	f.replaceable = f.replaceable || m.Replaceable
	if m.ID != (auction.Hash{}) && m.ID != f.id {
		f.id, f.shippedAt = m.ID, fs.Now
		fs.usualBytes += (f.bytes - fs.usualBytes) / 4
	}
	f.uploading, f.refused = f.uploading && !m.Done && !m.Returned, f.refused || m.Returned
}

func (fs *flights) arrived(f *flight) bool { return fs.Roster.MostRegions(f.receipts.Has) }

// held notes a receipt, and reports whether most regions now hold its bid, though that may still be being checked.
func (fs *flights) held(write message.Write, region roster.Region) (arrived bool) {
	for _, f := range fs.list {
		if f.id != write.ID || f.from != write.Entry || fs.arrived(f) {
			continue
		}
		if region != fs.Self.Region {
			f.quickest = min(f.quickest, fs.Now-f.shippedAt-fs.Peers.RoundTrip(region))
		}
		if f.receipts = f.receipts.With(region); !fs.arrived(f) {
			continue
		}
		if !f.cutOff { // only a fault makes one region far later than another
			fs.add(fs.Now, f.shippedAt-f.launchedAt, min(fs.Now-f.shippedAt-fs.roundTrip(), 2*f.quickest+scaled(usualReceipt, 1e6, f.bytes)), f.bytes)
		}
		arrived = true
	}
	return arrived
}

func (fs *flights) roundTrip() time.Duration {
	return fs.Peers.MajorityRoundTripWithout(fs.regions.Silent(), fs.Now)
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

// forget drops the flights that no longer count.
func (fs *flights) forget() {
	cutOff := len(fs.list) > 0 && fs.Roster.MostRegions(fs.regions.Silent().Has)
	fs.list = slices.DeleteFunc(fs.list, func(f *flight) bool {
		f.cutOff = f.cutOff || cutOff
		timing := f.shipped() && !fs.arrived(f) && fs.Now < f.shippedAt+timedFor
		gone := fs.Now >= f.launchedAt+lostAfter && fs.Peers.Cut(f.from) && fs.Peers.Hop(f.from) == f.from // no queue explains that, however long
		return gone || fs.Now >= f.launchedAt+longestFlight && !timing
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

// onTrial reports whether a firm bid has left whole, and may be about to pass its slow checks.
// It has no longer for those than it could have taken over its upload. Where simulators disagree, passing them here says little.
func (fs *flights) onTrial(f *flight) bool {
	return !f.uploading && !f.refused && !f.replaceable && !f.proven && fs.Now < f.overdueAt && !fs.doubts(f) && !fs.prospects.SecondOverdue(f.key)
}

func (fs *flights) doubts(f *flight) bool { return fs.prospects.Doubts(f.key, &f.rank.Builder) }

// stuck returns the relays whose bids do not land, though no queue explains that.
func (fs *flights) stuck(among []*flight) (relays []roster.RelayID) {
	for _, f := range among {
		if fs.arrived(f) || f.passed {
			relays = slices.DeleteFunc(relays, func(id roster.RelayID) bool { return id == f.from })
		} else if fs.awaited(f) && fs.Now >= fs.givenUpAt(f) {
			relays = append(relays, f.from)
		}
	}
	return relays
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
