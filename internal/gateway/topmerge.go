package gateway

import (
	"maps"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// topMerge makes one series of several relays' top bids. An auction's top is the highest that any has
// given for it since one of them last showed a fall. Of the auctions on one parent hash, that of the relay which is furthest on is shown.
type topMerge struct {
	changed func(builder.TopBid)

	mu      sync.Mutex
	parents map[auction.Key]*parentTops
}

// parentTops is what has come for one slot and parent hash. Its auctions go by their attributes.
type parentTops struct {
	best map[auction.Hash]builder.TopBid
	// turns has the auctions in the order in which relays have served them, and reached has each relay's place in that.
	turns   []auction.Hash
	reached map[*link]int
	// last has what each relay gave last in each auction.
	last map[source]builder.TopBid
	sent builder.TopBid
}

type source struct {
	relay      *link
	attributes auction.Hash
}

func rankOf(top builder.TopBid) *auction.Rank {
	return &auction.Rank{Value: top.Value, BlockHash: top.BlockHash, Builder: top.Builder}
}

func (m *topMerge) take(relay *link, top builder.TopBid) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.parent(auction.Key{Slot: top.Slot, Parent: top.Parent})
	from := source{relay, top.Attributes}
	last, heard := p.last[from]
	fell := heard && rankOf(last).Beats(rankOf(top))
	p.last[from] = top
	if best, found := p.best[top.Attributes]; !found || fell || rankOf(top).Beats(rankOf(best)) {
		p.best[top.Attributes] = top
	}
	if best := p.best[p.moveOn(relay, top.Attributes)]; best != p.sent {
		p.sent = best
		m.changed(best)
	}
}

func (m *topMerge) parent(key auction.Key) *parentTops {
	if m.parents == nil {
		m.parents = map[auction.Key]*parentTops{}
	}
	if m.parents[key] == nil {
		maps.DeleteFunc(m.parents, func(other auction.Key, _ *parentTops) bool { return other.Slot+1 < key.Slot })
		m.parents[key] = &parentTops{best: map[auction.Hash]builder.TopBid{}, reached: map[*link]int{}, last: map[source]builder.TopBid{}}
	}
	return m.parents[key]
}

// moveOn puts a relay at an auction's next turn, and returns the auction of the relay that is furthest on.
func (p *parentTops) moveOn(relay *link, attributes auction.Hash) (shown auction.Hash) {
	if !slices.Contains(p.turns[p.reached[relay]:], attributes) {
		p.turns = append(p.turns, attributes)
	}
	p.reached[relay] += slices.Index(p.turns[p.reached[relay]:], attributes)
	return p.turns[slices.Max(slices.Collect(maps.Values(p.reached)))]
}

// forget keeps a relay whose stream has ended from holding back the rest.
func (m *topMerge) forget(relay *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.parents {
		delete(p.reached, relay)
	}
}
