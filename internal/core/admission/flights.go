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
	// Bids of restBytes, or a first one that is still being uploaded, leave a whole backlog apart. longestRest leaves a waiting bid time for its turn.
	restBytes, longestRest = 1 << 20, waitLimit * 5 / 6
	// A relay is stuck if a bid left it stuckAfter ago, and neither that nor a later one has been stored.
	stuckAfter = 600 * time.Millisecond
	// An upload is passed over if it reports no bytes for stall, or is unfinished after uploadHold. Only its
	// builder says when it ends. Neither is less than the delay, since slow relays make slow uploads too.
	stall, uploadHold = wantRefresh, 200 * time.Millisecond
)

// flight is one bid that a relay of the region is sending, or has been told that it may.
type flight struct {
	from roster.RelayID
	key  auction.Key
	rank auction.Rank
	id   auction.Hash
	// reserved is set until the relay has said what it used its grant for, and uploading until no more bytes will follow.
	reserved, uploading bool
	bytes               int
	// delay is the longest that any of its receipts took, beyond the round trip.
	receipts roster.Regions
	delay    time.Duration

	launchedAt, stallsAt, overdueAt, shippedAt time.Duration
	// It weighs on the window until the first time, and is forgotten at the second.
	weighsUntil, lostAt time.Duration
	// A replaceable bid parks no other. It is proven once it is valid, which the bar does not show.
	replaceable, proven bool
	refused             bool
}

// landed reports whether most regions hold a bid, or a better one is stored, or it has been refused.
func (f *flight) landed() bool { return f.weighsUntil < f.lostAt }

func (f *flight) land(weighsUntil time.Duration) {
	f.weighsUntil = min(f.weighsUntil, weighsUntil, f.lostAt-1)
}

// flights is a region's window: the bids that have left it, and that the network has yet to store.
type flights struct {
	*host.Host
	gauge
	room room
	list []*flight
	// launchedAt is when the latest bid was granted. No other is before restUntil.
	launchedAt, restUntil time.Duration
	// backlog is the network's longest since then.
	backlog time.Duration
}

func (fs *flights) launch(from roster.RelayID, key auction.Key, rank auction.Rank) *flight {
	f := &flight{from: from, key: key, rank: rank, reserved: true, uploading: true, launchedAt: fs.Now, lostAt: fs.Now + fs.flightLimit()}
	f.stallsAt, f.overdueAt, f.weighsUntil = fs.Now+max(stall, fs.foreseen()), fs.Now+max(uploadHold, fs.foreseen()), f.lostAt
	fs.list, fs.launchedAt, fs.backlog = append(fs.list, f), fs.Now, 0
	return f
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
	f.key, f.rank, f.reserved, f.bytes, f.stallsAt = m.Key, m.Rank, false, f.bytes+m.Bytes, fs.Now+max(stall, fs.foreseen())
	f.replaceable = f.replaceable || m.Replaceable
	if m.ID != (auction.Hash{}) && m.ID != f.id {
		f.id, f.shippedAt = m.ID, fs.Now
		fs.weigh(f.bytes)
	}
	if f.uploading = f.uploading && !m.Done && !m.Returned; m.Returned {
		f.refused = true
		f.land(0)
	}
}

func (fs *flights) arrived(f *flight) bool { return fs.Roster.MostRegions(f.receipts.Has) }

// held times a receipt, and returns the room of a bid that most regions hold, though it may still be being checked.
// It weighs for as long again as it was delayed, so that relays which one bid at a time would keep busy have time for headers.
func (fs *flights) held(write message.Write, region roster.Region) (returned bool) {
	for _, f := range fs.list {
		if f.id != write.ID || f.from != write.Entry || f.receipts.Has(region) || fs.arrived(f) {
			continue
		}
		f.receipts, f.delay = f.receipts.With(region), max(f.delay, fs.Now-f.shippedAt-fs.Peers.RoundTrip(region))
		if fs.arrived(f) {
			fs.measure(fs.Now, f.delay, f.bytes, fs.Peers.CoresFull(fs.Now))
			f.land(fs.Now + fs.stretch(min(f.delay, fs.delay)))
			fs.room.note(fs.Now, fs.stretch(f.delay), f.bytes, launchBytes+fs.usualBytes > windowAt(fs.delay))
			returned = true
		}
	}
	return returned
}

func (fs *flights) proved(valid *auction.Bid) {
	for _, f := range fs.list {
		f.proven = f.proven || valid.Replaceable() && f.rank == valid.Rank
	}
}

// passed returns the room of the bids that a stored one has reached, so that no lost receipt stalls a region.
func (fs *flights) passed(stored *auction.Bid) {
	for _, f := range fs.list {
		if f.key == stored.Key && !f.rank.Beats(&stored.Rank) && (stored.Sequence == 0 || f.rank == stored.Rank) {
			f.land(fs.Now + fs.foreseen())
		}
	}
}

// forget reports whether a flight no longer counts, and learns from one that left whole and never landed.
func (fs *flights) forget(f *flight) bool {
	switch {
	case fs.Now < f.lostAt:
		return false
	case f.landed() || f.uploading:
	case f.bytes > windowBytes && fs.Peers.CoresFull(fs.Now):
		fs.lost(fs.Now, f.launchedAt)
	default: // it may have met a fault, which shows only that a wide window is no longer safe
		fs.delay = max(fs.delay, usualDelay)
	}
	return true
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
		return fs.Now < f.believedUntil() && f.key == key && !rank.Beats(&f.rank) && (!f.replaceable || *rank == f.rank)
	})
}

// onTrial reports whether a better firm bid has left whole, and may be about to pass its slow checks.
// It has no longer for those than it could have taken over its upload.
func (fs *flights) onTrial(among []*flight, key auction.Key, rank *auction.Rank) bool {
	return slices.ContainsFunc(among, func(f *flight) bool {
		return !f.uploading && !f.refused && !f.replaceable && fs.Now < f.overdueAt && f.key == key && f.rank.Beats(rank)
	})
}

// rest spaces the grants of large bids while the network is short of CPU. Its queues must drain, or no relay could serve.
func (fs *flights) rest() {
	fs.backlog = max(fs.backlog, fs.Peers.Backlog())
	bytes := fs.usualBytes
	if bytes == 0 && slices.ContainsFunc(fs.list, func(f *flight) bool { return f.uploading }) {
		bytes = restBytes
	}
	rest := min(fs.backlog*time.Duration(bytes)/restBytes, longestRest)
	if fs.restUntil = fs.launchedAt + rest; rest > uploadHold && fs.usualBytes > 0 {
		fs.room.noneUntil = fs.Now + delayMemory
	}
}

// stuck returns the relays whose bids do not land, though no queue explains that.
func (fs *flights) stuck() (relays []roster.RelayID) {
	patience := max(stuckAfter, lostFactor*fs.foreseen()) + fs.Peers.Backlog()
	for _, f := range fs.list {
		if fs.arrived(f) {
			relays = slices.DeleteFunc(relays, func(id roster.RelayID) bool { return id == f.from })
		} else if !f.landed() && f.id != (auction.Hash{}) && fs.Now >= f.shippedAt+patience {
			relays = append(relays, f.from)
		}
	}
	return relays
}

// refresh brings the window up to now.
func (fs *flights) refresh() {
	fs.list = slices.DeleteFunc(fs.list, fs.forget)
	fs.update(fs.Now, fs.Peers.SharedLateness(fs.Now))
	fs.rest()
}

// load returns the bytes of some flights, how many are being uploaded, and when either changes by itself.
func (fs *flights) load(of []*flight) (bytes, uploads int, changesAt time.Duration) {
	changesAt = host.Forever
	for _, f := range of {
		weight, until := f.bytes, f.weighsUntil
		switch {
		case fs.Now < f.believedUntil(): // its size is known only at its end
			weight, until, uploads = max(f.bytes, fs.usualBytes), f.believedUntil(), uploads+1
		case f.uploading && f.bytes == 0: // it costs the network nothing
			continue
		case f.uploading: // no receipt can return its room
			until = min(until, f.overdueAt)
		}
		if fs.Now < until {
			bytes, changesAt = bytes+launchBytes+weight, min(changesAt, until)
		}
	}
	return bytes, uploads, changesAt
}
