package traffic

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// generator draws bids from the settings.
type generator struct {
	settings Settings
	seed     uint64
	builders *population
}

func (g *generator) Bids(slot auction.Slot) []Bid {
	s := &g.settings
	rng := Rand(g.seed, "bids", uint64(slot))
	burstStart, burstEnd := s.BurstSpan()
	steadyStart := burstStart - s.Steady.Duration()
	times := slices.Concat(
		arrivals(rng, s.steadyBids(), steadyStart, burstStart),
		arrivals(rng, s.burstBids(), burstStart, burstEnd))
	prices := newMarket(s, rng)
	blocks := newMempool(s, rng, steadyStart, burstEnd)

	bids := make([]Bid, len(times))
	for i, due := range times {
		builder := g.builders.drawBuilder(rng)
		bids[i] = Bid{
			Due:      due,
			Builder:  builder,
			Relays:   g.builders.drawRelays(rng, builder, s.SameBidShare),
			Value:    auction.Wei(prices.offer(due)),
			Encoding: s.drawEncoding(rng),
		}
		bids[i].Txs, bids[i].Blobs = blocks.next(builder, due)
	}
	bids = append(bids, g.hostileBids(rng, prices, blocks)...)
	sortByDue(bids)
	return bids
}

// hostileBids are worth far more than any honest bid, and use both APIs.
func (g *generator) hostileBids(rng *rand.Rand, prices *market, blocks *mempool) (bids []Bid) {
	s := &g.settings
	conducts := slices.Concat(
		slices.Repeat([]Conduct{Stall}, s.Hostile.Stall),
		slices.Repeat([]Conduct{Drip}, s.Hostile.Drip),
		slices.Repeat([]Conduct{Corrupt}, s.Hostile.Corrupt))
	burstStart, burstEnd := s.BurstSpan()
	for i, conduct := range conducts {
		builder := s.Builders + i
		for n, due := range arrivals(rng, s.Hostile.Bids, burstStart, burstEnd) {
			bid := Bid{
				Due:     due,
				Builder: builder,
				Relays:  g.builders.homes[builder],
				Value:   auction.Wei(uint64(10*prices.at(due)) + uint64(n)),
				Conduct: conduct,
			}
			// The streaming client cannot be made to drip.
			if conduct == Drip || n%2 == 1 {
				bid.Encoding = SSZ
			}
			bid.Txs, bid.Blobs = blocks.next(builder, due)
			bids = append(bids, bid)
		}
	}
	return bids
}

func (s *Settings) drawEncoding(rng *rand.Rand) Encoding {
	if rng.Float64() >= s.WholeBodyShare {
		return ""
	}
	return s.Encodings[rng.IntN(len(s.Encodings))]
}

func sortByDue(bids []Bid) {
	slices.SortStableFunc(bids, func(a, b Bid) int { return cmp.Compare(a.Due, b.Due) })
}

const (
	typicalPrice = 5e16 // wei
	// steadyRise is how far below the burst's opening price the steady phase starts.
	steadyRise = 0.2
)

// meanShortfall is how far bids fall below the price.
var meanShortfall = map[Values]float64{Noisy: 0.05, Tight: 0.005}

// market prices one slot's bids.
type market struct {
	settings *Settings
	rng      *rand.Rand
	opening  float64 // the price as the burst starts
	best     uint64
}

func newMarket(s *Settings, rng *rand.Rand) *market {
	return &market{settings: s, rng: rng, opening: typicalPrice * (0.5 + rng.Float64())}
}

// at returns the price, which rises slowly before the burst and fast within it.
func (m *market) at(due time.Duration) float64 {
	start, _ := m.settings.BurstSpan()
	if due < start {
		return m.opening * (1 - steadyRise*float64(start-due)/float64(m.settings.Steady.Duration()))
	}
	return m.opening * (1 + m.settings.Drift*float64(due-start)/float64(m.settings.Burst.Duration()))
}

// offer returns the value of the next bid. Calls come in order of time.
func (m *market) offer(due time.Duration) (value uint64) {
	switch {
	case m.settings.Values == Rising:
		value = max(uint64(m.at(due)), m.best+1)
	case m.best > 0 && m.rng.Float64() < m.settings.TieShare:
		value = m.best
	default:
		shortfall := min(m.rng.ExpFloat64()*meanShortfall[m.settings.Values], 0.9)
		value = uint64(m.at(due) * (1 - shortfall))
	}
	m.best = max(m.best, value)
	return value
}
