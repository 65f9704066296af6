package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const (
	// spreadWindow is how long after a bid is due a fault or a reorg excuses its delay.
	spreadWindow = time.Second
	slowestKept  = 8
	never        = history.Time(math.MaxInt64)
)

// Everywhere is the time from when a best-so-far bid was due until every
// majority-side relay showed it or a better one.
type Everywhere struct {
	Latency
	// FinalWinners covers each auction's best bid, which no later bid can flatter.
	FinalWinners Latency `json:"final_winners"`
	// InBurst leaves out the quiet part of the auction, whose first bids find every cache cold.
	InBurst       Latency            `json:"in_burst"`
	ByEntryRegion map[string]Latency `json:"by_entry_region"`
	// Abandoned counts the bids left out because a reorg overtook them.
	Abandoned int       `json:"left_out_abandoned"`
	Slowest   []SlowBid `json:"slowest"`
}

// SlowBid locates one of the slowest bids.
type SlowBid struct {
	Slot uint64 `json:"slot"`
	// InSlot is when the bid was due, in ms from the start of its slot.
	InSlot  float64           `json:"in_slot_ms"`
	Relay   string            `json:"relay"`
	Builder history.PublicKey `json:"builder"`
	Outcome history.Outcome   `json:"outcome"`
	// LastRelay was the last to show the bid, or one that never did.
	LastRelay string `json:"last_relay"`
	// Took is in ms, and nil for a miss.
	Took *float64 `json:"ms"`
}

// spread is one best-so-far bid's way to every relay.
type spread struct {
	bid       *history.Bid
	reached   history.Time
	lastRelay string
	final     bool
}

func (s spread) took() (time.Duration, bool) { return s.reached.Sub(s.bid.Began()), s.reached != never }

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
	frames, relays := risingFrames(x.Tops), watched(x)
	for _, a := range x.Auctions() {
		ladder := contenders(x, a)
		for _, step := range ladder {
			s := follow(x, relays, frames, step.Bid)
			s.final = step.Bid == ladder.Top()
			if x.Chain.Disputed(a.Key.Parent, step.At, min(s.reached, step.At.Add(spreadWindow))) {
				abandoned++
			} else if s.lastRelay != "" {
				all = append(all, s)
			}
		}
	}
	return all, abandoned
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
	s := spread{bid: bid}
	conditions := x.Network.During(bid.Slot, bid.Began(), bid.Began().Add(spreadWindow))
	for _, relay := range relays {
		if !conditions.MajoritySide(relay.Name) {
			continue
		}
		frames, shown := rising[stream{bid.Key, relay.Name}], never
		if i := sort.Search(len(frames), func(i int) bool { return frames[i].CompareHeader(&bid.Rank) >= 0 }); i < len(frames) {
			shown = max(frames[i].At, bid.Began())
		}
		if shown > s.reached {
			s.reached, s.lastRelay = shown, relay.Name
		}
	}
	return s
}

func everywhere(x *evidence.Index) Everywhere {
	all, abandoned := spreads(x)
	summarise := func(spreads []spread) Latency {
		var t timings
		for _, s := range spreads {
			t.add(s.took())
		}
		return t.summary(&x.Run)
	}
	inBurst := func(s spread) bool {
		from, _ := x.Run.Burst(s.bid.Slot)
		return s.bid.Began() >= from
	}
	e := Everywhere{
		Latency:       summarise(all),
		FinalWinners:  summarise(evidence.Filter(all, func(s spread) bool { return s.final })),
		InBurst:       summarise(evidence.Filter(all, inBurst)),
		ByEntryRegion: make(map[string]Latency),
		Abandoned:     abandoned,
		Slowest:       slowest(&x.Run, all),
	}
	entry := func(s spread) string { return x.Network.Region(s.bid.Relay) }
	for _, group := range evidence.GroupBy(all, entry) {
		e.ByEntryRegion[entry(group[0])] = summarise(group)
	}
	return e
}

func slowest(run *history.Run, all []spread) []SlowBid {
	sorted := slices.SortedStableFunc(slices.Values(all), func(a, b spread) int {
		return cmp.Compare(b.reached-b.bid.Began(), a.reached-a.bid.Began())
	})
	var list []SlowBid
	for _, s := range sorted[:min(len(sorted), slowestKept)] {
		slow := SlowBid{
			Slot: s.bid.Slot, InSlot: milliseconds(s.bid.Began().Sub(run.SlotStart(s.bid.Slot))),
			Relay: s.bid.Relay, Builder: s.bid.Builder, Outcome: s.bid.Outcome, LastRelay: s.lastRelay,
		}
		if took, finished := s.took(); finished {
			slow.Took = new(milliseconds(took))
		}
		list = append(list, slow)
	}
	return list
}
