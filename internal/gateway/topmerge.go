package gateway

import (
	"maps"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// catchUpTime is longer than a relay that serves can be behind another.
const catchUpTime = time.Second

// topMerge makes one series of several relays' top bids.
type topMerge struct {
	changed func(builder.TopBid)

	mu   sync.Mutex
	sent map[auction.Key]*sentTop
}

type sentTop struct {
	rank  auction.Rank
	relay *link
	// at is when it was sent, and made is when it came top at its relay.
	at, made time.Time
	// seen has every bid that any relay has given for the slot and parent, and given has each relay's last.
	seen  map[auction.Rank]bool
	given map[*link]*auction.Rank
}

// newSource returns the function that takes the frames of a stream that is about to be opened.
func (m *topMerge) newSource(relay *link) func(builder.TopBid) {
	opened := time.Now()
	return func(top builder.TopBid) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.sent == nil {
			m.sent = map[auction.Key]*sentTop{}
		}
		key, rank := auction.Key{Slot: top.Slot, Parent: top.Parent}, &auction.Rank{Value: top.Value, BlockHash: top.BlockHash, Builder: top.Builder}
		maps.DeleteFunc(m.sent, func(other auction.Key, _ *sentTop) bool { return other.Slot+1 < key.Slot })
		if m.sent[key] == nil {
			m.sent[key] = &sentTop{relay: relay, seen: map[auction.Rank]bool{}, given: map[*link]*auction.Rank{}}
		}
		last := m.sent[key]
		before := last.given[relay]
		isRepeat := *rank == last.rank && before != nil && last.at.Before(opened) // a new stream starts with the top
		if !isRepeat && (last.relay == relay || last.risesTo(rank, before, top.Time) || last.fallsTo(rank, before, top.Time, opened)) {
			last.rank, last.relay, last.at, last.made = *rank, relay, time.Now(), top.Time
			m.changed(top)
		}
		last.given[relay], last.seen[*rank] = rank, true
	}
}

// risesTo tells a better bid from a late copy of one that went with its auction. Before is its relay's last frame, or nil.
func (s *sentTop) risesTo(now, before *auction.Rank, made time.Time) bool {
	return now.Beats(&s.rank) && (!s.seen[*now] || !made.Before(s.made) || before != nil && *before == s.rank)
}

// fallsTo tells a relay that is behind from the first to serve a new auction on the same parent hash.
func (s *sentTop) fallsTo(now, before *auction.Rank, made, opened time.Time) bool {
	fell := before != nil && before.Beats(now)
	if s.seen[*now] {
		return fell && *before == s.rank
	}
	// A frame may have been held up on its way, and a relay's clock may be ahead, so both times must agree.
	// But it was still the top when its stream opened.
	return fell && !before.Beats(&s.rank) || min(time.Since(s.at), made.Sub(s.made)) >= catchUpTime || opened.Sub(s.at) >= catchUpTime
}
