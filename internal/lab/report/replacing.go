package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/leaders"
)

// Replacing describes the auctions that had replaceable bids. Package leaders defines its figures.
type Replacing struct {
	LoweredGone     Latency `json:"lowered_gone_ms"`
	BidToEverywhere Latency `json:"bid_to_everywhere_ms"`
	NoBidShare      float64 `json:"no_bid_share"`
	WholeNoBidShare float64 `json:"whole_no_bid_share"`
	Auctions        int     `json:"auctions"`
	WinnerChanged   int     `json:"winner_changed"`
}

// replacing leaves out an auction that a reorg touched, and the relays that a fault did.
func replacing(x *evidence.Index) *Replacing {
	var f leaders.Figures
	frames, relays := map[stream][]*history.Top{}, watched(x)
	for _, top := range evidence.InOrder(x.Tops, func(t *history.Top) history.Time { return t.At }) {
		frames[stream{top.Key, top.Relay}] = append(frames[stream{top.Key, top.Relay}], top)
	}
	for _, a := range x.Auctions() {
		from, to := a.Bids[0].Sent, a.Bids[len(a.Bids)-1].Sent.Add(spreadWindow)
		if !a.HasLanes() || x.Chain.Disputed(a.Key.Parent, from, to) {
			continue
		}
		well := x.Network.During(a.Key.Slot, from, to).MajoritySide
		offers, byRank := offersOf(a, well)
		var sights [][]leaders.Sight
		for _, relay := range relays {
			if well(relay.Name) {
				sights = append(sights, sightsOf(frames[stream{a.Key, relay.Name}], byRank))
			}
		}
		burstFrom, burstTo := x.Run.Burst(a.Key.Slot)
		if len(sights) > 0 {
			f.Add(offers, sights, burstFrom.Sub(0), burstTo.Sub(0))
		}
	}
	if f.Auctions == 0 {
		return nil
	}
	summary := func(times []time.Duration, misses int) Latency {
		t := timings{finished: times}
		for range misses {
			t.add(0, false)
		}
		return t.summary(&x.Run)
	}
	return &Replacing{summary(f.Gone, f.Stuck), summary(f.Everywhere, f.Missed), f.NoBidShare(), f.WholeNoBidShare(), f.Auctions, f.Changed}
}

// offersOf returns the honest bids that had a chance, and every bid by its rank.
func offersOf(a *evidence.Auction, well func(relay string) bool) (offers []*leaders.Offer, byRank map[history.Rank]*leaders.Offer) {
	byRank = map[history.Rank]*leaders.Offer{}
	for _, copies := range evidence.GroupBy(evidence.InOrder(a.Bids, func(b *history.Bid) history.Time { return b.Began() }), func(b *history.Bid) history.Rank { return b.Rank }) {
		bid := copies[0]
		rank := auction.Rank{Value: auction.Value(bid.Value), BlockHash: auction.Hash(bid.BlockHash), Builder: auction.PublicKey(bid.Builder)}
		byRank[bid.Rank] = &leaders.Offer{At: bid.Began().Sub(0), Rank: rank, Sequence: bid.Sequence}
		if slices.ContainsFunc(copies, func(b *history.Bid) bool {
			return b.Honest() && !auctionOver(b) && (b.Outcome.Decided() || well(b.Relay))
		}) {
			offers = append(offers, byRank[bid.Rank])
		}
	}
	return offers, byRank
}

func sightsOf(frames []*history.Top, byRank map[history.Rank]*leaders.Offer) (sights []leaders.Sight) {
	for _, top := range frames {
		sights = append(sights, leaders.Sight{At: top.At.Sub(0), Leader: byRank[top.Rank]})
	}
	return sights
}

func (r *Replacing) targets(everywhereLimit float64) []Target {
	return []Target{
		atMost("Bid to everywhere p99", r.BidToEverywhere.p99(), everywhereLimit+20, unitMillis),
		atMost("A lowered bid gone everywhere p99", r.LoweredGone.p99(), 320, unitMillis),
		atMost("Burst with no bid", percent(&r.NoBidShare), 0.5, unitPercent),
	}
}

func (r *Replacing) summary() string {
	return fmt.Sprintf("A best bid reached every relay in %.0f ms at the median, and %.0f ms at p99. A lowered one was gone in %.0f and %.0f ms.\n"+
		"Replacing changed the winning builder in %d of %d auctions, and left %.2f%% of the bursts with no bid, or %.2f%% with the time before any offer.\n",
		r.BidToEverywhere.P50, r.BidToEverywhere.P99, r.LoweredGone.P50, r.LoweredGone.P99, r.WinnerChanged, r.Auctions, 100*r.NoBidShare, 100*r.WholeNoBidShare)
}
