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

	mu      sync.Mutex
	sources int
	sent    map[auction.Key]*sentTop
}

type sentTop struct {
	rank   auction.Rank
	source int
	// at is when it was sent, and made is when it came top at its relay.
	at, made time.Time
	// seen has every bid that any relay has given for the slot and parent.
	seen map[auction.Rank]bool
}

// newSource returns the function that takes one relay's frames.
func (m *topMerge) newSource() func(builder.TopBid) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sources++; m.sent == nil {
		m.sent = map[auction.Key]*sentTop{}
	}
	source, given := m.sources, map[auction.Key]*auction.Rank{}
	return func(top builder.TopBid) {
		m.mu.Lock()
		defer m.mu.Unlock()
		key, rank := auction.Key{Slot: top.Slot, Parent: top.Parent}, &auction.Rank{Value: top.Value, BlockHash: top.BlockHash, Builder: top.Builder}
		maps.DeleteFunc(given, func(other auction.Key, _ *auction.Rank) bool { return other.Slot+1 < key.Slot })
		maps.DeleteFunc(m.sent, func(other auction.Key, _ *sentTop) bool { return other.Slot+1 < key.Slot })
		if m.sent[key] == nil {
			m.sent[key] = &sentTop{source: source, seen: map[auction.Rank]bool{}}
		}
		last := m.sent[key]
		if last.source == source || rank.Beats(&last.rank) || last.fallsTo(rank, given[key], top.Time) {
			last.rank, last.source, last.at, last.made = *rank, source, time.Now(), top.Time
			m.changed(top)
		}
		given[key], last.seen[*rank] = rank, true
	}
}

// fallsTo tells a relay that is behind from the first to serve a new auction on the same parent hash. Before is its last frame, or nil.
func (s *sentTop) fallsTo(now, before *auction.Rank, made time.Time) bool {
	fell := before != nil && before.Beats(now)
	if s.seen[*now] {
		return fell && *before == s.rank
	}
	// A frame may have been held up on its way, and a relay's clock may be ahead, so both times must agree.
	return fell && !before.Beats(&s.rank) || min(time.Since(s.at), made.Sub(s.made)) >= catchUpTime
}
