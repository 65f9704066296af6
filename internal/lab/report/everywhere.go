package report

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/roofline"
)

const (
	// spreadWindow is how long after a bid is due a fault or a reorg excuses its delay.
	spreadWindow = time.Second
	never        = history.Time(math.MaxInt64)
)

// Everywhere is the time from when a best-so-far bid was due until every
// majority-side relay showed it or a better one.
type Everywhere struct {
	Bounded
	// FinalWinners covers each auction's best bid, which no later bid can flatter.
	FinalWinners Bounded `json:"final_winners"`
	// InBurst leaves out the quiet part of the auction, whose first bids find every cache cold.
	InBurst       Bounded            `json:"in_burst"`
	ByEntryRegion map[string]Bounded `json:"by_entry_region"`
	ByClient      map[string]Bounded `json:"by_client"`
	BySlot        map[uint64]Bounded `json:"by_slot"`
	// Abandoned counts the bids left out because a reorg overtook them.
	Abandoned int       `json:"left_out_abandoned"`
	Slowest   []SlowBid `json:"slowest"`
}

// Bounded sets measured times beside the least that the hardware allows the same bids.
type Bounded struct {
	Latency
	Roofline *Latency `json:"roofline,omitempty"`
	// Queued is the roofline if the bids share each region's uploads.
	Queued *Latency `json:"queued_roofline,omitempty"`
}

// spread is one best-so-far bid's way to every relay.
type spread struct {
	bid *history.Bid
	// first and reached are when the first and the last relay showed it.
	first, reached history.Time
	lastRelay      string
	final          bool
	// shown has each relay's first frame with it or a better bid.
	shown []*history.Top

	// path is its own best case, and earliest is when it or a better bid could
	// have been everywhere. queued is that behind other uploads. They are set if the run describes its hardware.
	path             *roofline.Path
	earliest, queued history.Time
}

func (s spread) took() (time.Duration, bool) { return s.reached.Sub(s.bid.Began()), s.reached != never }

// BestBid is a best-so-far bid that reached every relay.
type BestBid struct {
	*history.Bid
	// Shown has each relay's first frame with it or a better bid, in order of time.
	Shown []*history.Top
	// Earliest is the roofline of the last of those, if the run describes its hardware.
	Earliest history.Time
}

// BestBids returns the bids that Everywhere counts, and how many more never reached every relay.
func BestBids(x *evidence.Index) (best []BestBid, missed int) {
	all, _ := spreads(x)
	for _, s := range all {
		if s.reached != never {
			best = append(best, BestBid{s.bid, evidence.InOrder(s.shown, func(t *history.Top) history.Time { return t.At }), s.earliest})
		}
	}
	return best, len(all) - len(best)
}

// stream names what one relay showed for one auction.
type stream struct {
	key   history.Key
	relay string
}

// risingFrames keeps, for each stream, the frames that beat all before them.
func risingFrames(tops []*history.Top) map[stream][]*history.Top {
	rising := make(map[stream][]*history.Top)
	for _, top := range evidence.InOrder(tops, func(t *history.Top) history.Time { return t.At }) {
		name := stream{top.Key, top.Relay}
		if frames := rising[name]; len(frames) == 0 || top.CompareHeader(&frames[len(frames)-1].Rank) > 0 {
			rising[name] = append(frames, top)
		}
	}
	return rising
}

// contenders is the ladder, by due time, of the honest bids that had a chance:
// those sent to an open auction through a relay on the majority side.
func contenders(x *evidence.Index, a *evidence.Auction) evidence.Ladder {
	bids := evidence.Filter(a.Bids, func(bid *history.Bid) bool {
		return bid.Honest() && !auctionOver(bid) && (bid.Outcome == history.OK ||
			x.Network.During(bid.Slot, bid.Began(), bid.Answered).MajoritySide(bid.Relay))
	})
	return evidence.NewLadder(bids, func(bid *history.Bid) history.Time { return bid.Began() })
}

func spreads(x *evidence.Index) (all []spread, abandoned int) {
	if len(x.Tops) == 0 {
		return nil, 0
	}
	frames, relays, model := risingFrames(x.Tops), watched(x), roofline.New(&x.Run)
	for _, a := range x.Auctions() {
		if a.HasLanes() {
			continue // its best bid can fall: see replacing.go
		}
		ladder, earliest := contenders(x, a), never
		queued := queuedRoofline(x, model, a, ladder)
		for i, step := range slices.Backward(ladder) {
			s := follow(x, relays, frames, step.Bid)
			s.final = step.Bid == ladder.Top()
			if model != nil {
				s.path = new(model.Path(step.Bid, entryRegions(x, a, step.Bid)...))
				earliest = min(earliest, step.At.Add(s.path.Visible))
				s.earliest, s.queued = earliest, queued[i]
			}
			if x.Chain.Disputed(a.Key.Parent, step.At, min(s.reached, step.At.Add(spreadWindow))) {
				abandoned++
			} else if s.lastRelay != "" {
				all = append(all, s)
			}
		}
	}
	return all, abandoned
}

func queuedRoofline(x *evidence.Index, model *roofline.Model, a *evidence.Auction, ladder evidence.Ladder) []history.Time {
	if model == nil {
		return nil
	}
	var offers []roofline.Offer
	for _, step := range ladder {
		offers = append(offers, roofline.Offer{Bid: step.Bid, Entries: entryRegions(x, a, step.Bid)})
	}
	return model.Queued(offers)
}

// entryRegions lists the regions to which a bid was sent at the same moment.
func entryRegions(x *evidence.Index, a *evidence.Auction, bid *history.Bid) (regions []string) {
	for _, twin := range a.Copies(bid.Rank) {
		if twin.Began() == bid.Began() {
			regions = append(regions, x.Network.Region(twin.Relay))
		}
	}
	return regions
}

// watched leaves out the relays that no probe looked at, as happens in a large
// network. One that was probed and showed nothing stays in, and counts as a miss.
func watched(x *evidence.Index) []history.Relay {
	seen := make(map[string]bool)
	for _, top := range x.Tops {
		seen[top.Relay] = true
	}
	for _, ask := range x.Asks {
		seen[ask.Relay] = seen[ask.Relay] || ask.Kind != history.Proposer
	}
	return evidence.Filter(x.Run.Relays, func(relay history.Relay) bool { return seen[relay.Name] })
}

// follow finds the last majority-side relay to show the bid or a better one.
func follow(x *evidence.Index, relays []history.Relay, rising map[stream][]*history.Top, bid *history.Bid) spread {
	s := spread{bid: bid, first: never}
	conditions := x.Network.During(bid.Slot, bid.Began(), bid.Began().Add(spreadWindow))
	for _, relay := range relays {
		if !conditions.MajoritySide(relay.Name) {
			continue
		}
		frames, shown := rising[stream{bid.Key, relay.Name}], never
		if i := sort.Search(len(frames), func(i int) bool { return frames[i].CompareHeader(&bid.Rank) >= 0 }); i < len(frames) {
			shown, s.shown = max(frames[i].At, bid.Began()), append(s.shown, frames[i])
		}
		s.first = min(s.first, shown)
		if shown > s.reached {
			s.reached, s.lastRelay = shown, relay.Name
		}
	}
	return s
}

func everywhere(x *evidence.Index, all []spread) Everywhere {
	inBurst := func(s spread) bool {
		from, _ := x.Run.Burst(s.bid.Slot)
		return s.bid.Began() >= from
	}
	entry := func(s spread) string {
		if len(entryRegions(x, x.Auction(s.bid.Key), s.bid)) > 1 {
			return "several"
		}
		return x.Network.Region(s.bid.Relay)
	}
	return Everywhere{
		Bounded:       summarise(&x.Run, all),
		FinalWinners:  summarise(&x.Run, evidence.Filter(all, func(s spread) bool { return s.final })),
		InBurst:       summarise(&x.Run, evidence.Filter(all, inBurst)),
		ByEntryRegion: summariseBy(&x.Run, all, entry),
		ByClient:      summariseBy(&x.Run, all, func(s spread) string { return clientOf(s.bid) }),
		BySlot:        summariseBy(&x.Run, all, func(s spread) uint64 { return s.bid.Slot }),
	}
}

func summarise(run *history.Run, spreads []spread) Bounded {
	var measured, least, queued timings
	for _, s := range spreads {
		measured.add(s.took())
		if s.path != nil {
			least.add(s.earliest.Sub(s.bid.Began()), true)
			queued.add(s.queued.Sub(s.bid.Began()), true)
		}
	}
	b := Bounded{Latency: measured.summary(run)}
	if len(least.finished) > 0 {
		b.Roofline, b.Queued = new(least.summary(run)), new(queued.summary(run))
	}
	return b
}

func summariseBy[K comparable](run *history.Run, all []spread, keyOf func(spread) K) map[K]Bounded {
	groups := make(map[K]Bounded)
	for _, group := range evidence.GroupBy(all, keyOf) {
		groups[keyOf(group[0])] = summarise(run, group)
	}
	return groups
}
