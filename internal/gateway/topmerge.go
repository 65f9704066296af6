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
	sent    map[auction.Key]sentTop
}

type sentTop struct {
	rank   *auction.Rank
	source int
	at     time.Time
}

// newSource returns the function that takes one relay's frames.
func (m *topMerge) newSource() func(builder.TopBid) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sources++; m.sent == nil {
		m.sent = map[auction.Key]sentTop{}
	}
	source, given := m.sources, map[auction.Key]*auction.Rank{}
	return func(top builder.TopBid) {
		m.mu.Lock()
		defer m.mu.Unlock()
		key, rank := auction.Key{Slot: top.Slot, Parent: top.Parent}, &auction.Rank{Value: top.Value, BlockHash: top.BlockHash, Builder: top.Builder}
		maps.DeleteFunc(given, func(other auction.Key, _ *auction.Rank) bool { return other.Slot+1 < key.Slot })
		maps.DeleteFunc(m.sent, func(_ auction.Key, s sentTop) bool { return time.Since(s.at) >= catchUpTime })
		if last, recent := m.sent[key]; !recent || last.source == source || rank.Beats(last.rank) || isFirstFall(given[key], rank, last.rank) {
			m.sent[key] = sentTop{rank, source, time.Now()}
			m.changed(top)
		}
		given[key] = rank
	}
}

// isFirstFall tells a relay that is a moment behind from the first to serve a new auction on the same parent hash, whose own top bid falls.
func isFirstFall(before, now, sent *auction.Rank) bool {
	return before != nil && before.Beats(now) && !before.Beats(sent)
}
