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
	// With windowBytes in flight, grants are windowGap apart.
	windowBytes, windowGap = 1 << 19, 30 * time.Millisecond
	// wasteHold is how much longer an overtaken bid weighs on the window.
	wasteHold = 100 * time.Millisecond
	// launchBytes is what a bid's messages, checks and syncs cost, in bytes of payload.
	launchBytes = 100_000
	// stall is how long an upload may report no bytes before the region goes on without it.
	stall = wantRefresh
	// uploadHold is how long an unfinished upload may hold the region back. Only its builder says when it ends.
	uploadHold = 200 * time.Millisecond
	// lostAfter is when a bid no longer counts as in flight.
	lostAfter = 1500 * time.Millisecond
)

// flight is one bid that a relay of the region is sending, or has been told that it may.
type flight struct {
	from roster.RelayID
	key  auction.Key
	rank auction.Rank
	id   auction.Hash
	// reserved is set until the relay has said what it used its grant for.
	reserved bool
	bytes    int
	receipts roster.Regions
	// It is being uploaded until the first time, weighs on the window until the second, and is forgotten at the third.
	uploadsUntil, weighsUntil, lostAt time.Duration
	// overdueAt is when it is passed over if it is still being uploaded.
	overdueAt time.Duration
	// ended is set once it, or a better bid, is stored, or it has been refused.
	ended bool
}

// flights is a region's window: the bids that have left it, and that the network has yet to store.
type flights struct {
	*host.Host
	list   []*flight
	ration ration
	// launchedAt is when the latest bid was granted, and shippedAt when the latest had left whole.
	launchedAt, shippedAt time.Duration
}

func (fs *flights) launch(from roster.RelayID, key auction.Key, rank auction.Rank) *flight {
	f := &flight{from: from, key: key, rank: rank, reserved: true, uploadsUntil: fs.Now + stall, weighsUntil: fs.Now + lostAfter, lostAt: fs.Now + lostAfter}
	f.overdueAt = fs.Now + uploadHold
	fs.list, fs.launchedAt = append(fs.list, f), fs.Now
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
	f.key, f.rank, f.reserved, f.bytes = m.Key, m.Rank, false, f.bytes+m.Bytes
	fs.ration.spend(fs.Now, m.Bytes)
	if m.ID != (auction.Hash{}) {
		f.id, fs.shippedAt = m.ID, fs.Now
	}
	if f.uploadsUntil > 0 {
		f.uploadsUntil = fs.Now + stall
	}
	if m.Done || m.Returned {
		f.uploadsUntil = 0
	}
	if m.Returned {
		f.weighsUntil, f.ended = 0, true
	}
}

// held returns the room of a bid that most regions hold, though it may still be being checked.
func (fs *flights) held(id auction.Hash, region roster.Region) (returned bool) {
	for _, f := range fs.list {
		if f.id == id && f.weighsUntil == f.lostAt {
			if f.receipts = f.receipts.With(region); fs.Roster.MostRegions(f.receipts.Has) {
				f.weighsUntil, returned = 0, true
			}
		}
	}
	return returned
}

// passed returns the room of the bids that a stored one has reached. Those that another region's has
// overtaken won nothing, and only slowed the bids that did, so their region goes on paying for a while.
func (fs *flights) passed(stored *auction.Bid) {
	until := fs.Now + wasteHold
	if slices.ContainsFunc(fs.list, func(f *flight) bool { return f.rank == stored.Rank }) {
		until = 0
	}
	for _, f := range fs.list {
		if f.key != stored.Key || f.rank.Beats(&stored.Rank) {
			continue
		}
		if f.weighsUntil == f.lostAt {
			f.weighsUntil = until
		}
		if f.rank == stored.Rank && !f.ended && f.bytes > windowBytes && f.lostAt-fs.Now > lostAfter/2 {
			fs.ration.loosen()
		}
		f.ended = true
	}
}

// forget reports whether a flight no longer counts. If a large one left whole and is lost while the cores are full, they are taken to be the cause.
func (fs *flights) forget(f *flight) bool {
	if fs.Now < f.lostAt {
		return false
	}
	arrived := fs.Roster.MostRegions(f.receipts.Has) // it waits for its simulator
	if !f.ended && !arrived && f.uploadsUntil == 0 && f.bytes > windowBytes && fs.Peers.CoresFull(fs.Now) {
		fs.ration.lost(fs.Now, f.lostAt-lostAfter)
	}
	return true
}

// load returns the bytes in flight, when the uploads under way will have stalled, and when either changes by itself.
func (fs *flights) load() (bytes int, uploadsUntil, changesAt time.Duration) {
	fs.list = slices.DeleteFunc(fs.list, fs.forget)
	changesAt = host.Forever
	for _, f := range fs.list {
		// Under a ration its bytes may be late in leaving, and the next bids must not all slip through meanwhile.
		if until := f.lostAt - lostAfter + fs.ration.cost(fs.Now, windowBytes); f.uploadsUntil > 0 && fs.Now < until {
			uploadsUntil, changesAt = max(uploadsUntil, until), min(changesAt, until)
		}
		if f.uploadsUntil > 0 {
			// No receipt can return its room. One whose builder has sent nothing costs the network nothing.
			if fs.Now >= f.overdueAt || f.bytes == 0 && fs.Now >= f.uploadsUntil {
				continue
			}
			changesAt = min(changesAt, f.overdueAt)
		}
		if f.weighsUntil > fs.Now {
			bytes, changesAt = bytes+launchBytes+f.bytes, min(changesAt, f.weighsUntil)
		}
		if f.uploadsUntil > fs.Now {
			uploadsUntil, changesAt = max(uploadsUntil, f.uploadsUntil), min(changesAt, f.uploadsUntil)
		}
	}
	return bytes, uploadsUntil, changesAt
}

// gap returns the time between grants with so many bytes in flight. It grows with their square, so that
// one large bid holds the next back only a little, while a queue anywhere in the network soon stops them.
func gap(bytes int) time.Duration {
	windows := float64(bytes) / windowBytes
	return time.Duration(float64(windowGap) * windows * windows)
}
