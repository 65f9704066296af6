package traffic

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// A late winner comes within lateWindow of the burst's end, and beats the rest by one part in lateMargin.
	lateWindow, lateMargin = 100 * time.Millisecond, 50
	// uplinkQueue is how far a region's whole-body uploads may run ahead of Settings.WholeBodyMbit.
	uplinkQueue = 50 * time.Millisecond
)

// generator draws bids from the settings.
type generator struct {
	settings Settings
	seed     uint64
	relays   []Relay
	strong   []int
}

func (g *generator) Bids(slot auction.Slot) []Bid {
	s := g.settings.InSlot(g.seed, slot)
	var placement uint64 // builders stay where they are, unless each slot has its own shape
	if s.Varies() {
		placement = uint64(slot)
	}
	builders := newPopulation(s, g.relays, Rand(g.seed, "population", placement))
	rng := Rand(g.seed, "bids", uint64(slot))
	burstStart, burstEnd := s.BurstSpan()
	steadyStart := burstStart - s.Steady.Duration()
	times := slices.Concat(
		arrivals(rng, s.steadyBids(), steadyStart, burstStart),
		arrivals(rng, s.burstBids(), burstStart, burstEnd))
	prices := newMarket(s, rng)
	blocks := newMempool(s, rng, steadyStart, burstEnd)
	appeared := append(slices.Repeat([]time.Duration{AtOpening}, s.Blobs), blocks.blobTimes...)

	bids := make([]Bid, len(times))
	for i, due := range times {
		builder := builders.drawBuilder(rng)
		bids[i] = Bid{
			Due:      due,
			Builder:  builder,
			Relays:   builders.drawRelays(rng, builder, s.SameBidShare),
			Value:    auction.Wei(prices.offer(due)),
			Encoding: s.drawEncoding(rng),
			appeared: appeared,
		}
		bids[i].Txs, bids[i].Blobs = blocks.next(builder, due)
		bids[i].flows = blocks.flowsOf(builder)
		if s.Replacing && builder < s.BigBuilders {
			if bids[i].Sequence = uint64(i + 1); !s.Gateway {
				bids[i].Encoding = ""
			}
		}
	}
	if s.LateWinner {
		bids = append(bids, lateWinner(s, rng, builders, prices, blocks))
	}
	bids = append(bids, hostileBids(s, rng, builders, prices, blocks)...)
	if s.Probes.FirmBids > 0 {
		bids = append(bids, firmProbes(s, rng, builders, blocks)...)
	}
	sortByDue(bids)
	g.relocate(slot, bids)
	g.limitWholeBodies(bids)
	return bids
}

// lateWinner is the slot's best bid. It comes from the quietest builder, and shares no byte with another.
func lateWinner(s *Settings, rng *rand.Rand, builders *population, prices *market, blocks *mempool) Bid {
	start, end := s.BurstSpan()
	best := max(prices.bestAt(end), uint64(prices.at(end)))
	bid := Bid{
		Due:      Between(rng, max(start, end-lateWindow), end),
		Builder:  s.Builders - 1,
		Relays:   builders.homes[s.Builders-1],
		Value:    auction.Wei(best + best/lateMargin),
		Encoding: s.drawEncoding(rng),
	}
	bid.Txs, bid.Blobs = blocks.unseen()
	return bid
}

// firmProbes put P1 and P2 to the test where no other bid is ever acknowledged. They are worth too little to outbid any.
func firmProbes(s *Settings, rng *rand.Rand, builders *population, blocks *mempool) (bids []Bid) {
	const gwei = 1e9
	start, end := s.BurstSpan()
	for i, due := range arrivals(rng, s.Probes.FirmBids, start-s.Steady.Duration(), end) {
		builder := builders.drawBuilder(rng)
		bid := Bid{Due: due, Builder: builder, Relays: builders.homes[builder][:1], Value: auction.Wei(uint64(i+1) * gwei)}
		bid.Txs, bid.Blobs = blocks.next(builder, due)
		bids = append(bids, bid)
	}
	return bids
}

// limitWholeBodies sends header-first the honest bids that a region's builders
// have no bandwidth left to send whole.
func (g *generator) limitWholeBodies(bids []Bid) {
	if g.settings.WholeBodyMbit == 0 || g.settings.Gateway {
		return
	}
	busyUntil := map[string]time.Duration{}
	for i := range bids {
		bid := &bids[i]
		backedUp := func(relay int) bool {
			until, used := busyUntil[g.relays[relay].Region]
			return used && until > bid.Due+uplinkQueue
		}
		if bid.Encoding == "" || bid.Conduct != Honest {
			continue
		} else if slices.ContainsFunc(bid.Relays, backedUp) {
			bid.Encoding = ""
			continue
		}
		takes := time.Duration(8*bid.Encoding.WireBytes(bid.Size().Bytes())) * time.Microsecond / time.Duration(g.settings.WholeBodyMbit)
		for _, relay := range bid.Relays {
			until, used := busyUntil[g.relays[relay].Region]
			if !used || until < bid.Due {
				until = bid.Due
			}
			busyUntil[g.relays[relay].Region] = until + takes
		}
	}
}

// hostileBids are worth far more than any honest bid, and use both APIs.
func hostileBids(s *Settings, rng *rand.Rand, builders *population, prices *market, blocks *mempool) (bids []Bid) {
	conducts := slices.Concat(
		slices.Repeat([]Conduct{Stall}, s.Hostile.Stall),
		slices.Repeat([]Conduct{Drip}, s.Hostile.Drip),
		slices.Repeat([]Conduct{Corrupt}, s.Hostile.Corrupt),
		slices.Repeat([]Conduct{Invalid}, s.Hostile.Invalid))
	burstStart, burstEnd := s.BurstSpan()
	for i, conduct := range conducts {
		builder := s.Builders + i
		if conduct == Invalid && s.CollateralEth > 0 { // it opens the bidding on its collateral, which its later bids exceed
			due := burstStart - s.Steady.Duration()
			bid := Bid{Due: due, Builder: builder, Relays: builders.homes[builder], Value: auction.Wei(uint64(prices.at(due))), Conduct: conduct}
			bid.Txs, bid.Blobs = blocks.next(builder, due)
			bids = append(bids, bid)
		}
		for n, due := range arrivals(rng, s.Hostile.Bids, burstStart, burstEnd) {
			bid := Bid{
				Due:     due,
				Builder: builder,
				Relays:  builders.homes[builder],
				Value:   auction.Wei(uint64(10*prices.at(due)+s.CollateralEth*1e18) + uint64(n)),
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
	if s.WholeBodyShare == 1 && len(s.Encodings) == 1 {
		return s.Encodings[0] // drawing no more than for a stream, so that a seed gives the same bids either way
	}
	return s.Encodings[rng.IntN(len(s.Encodings))]
}

func sortByDue(bids []Bid) {
	slices.SortStableFunc(bids, func(a, b Bid) int { return cmp.Compare(a.Due, b.Due) })
}
