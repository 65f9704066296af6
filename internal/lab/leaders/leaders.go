// Package leaders measures how closely relays follow an auction whose top can fall. The simulator and the devnet's report share it.
package leaders

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// lag is how long after a burst relays are taken to be showing it.
const lag = 200 * time.Millisecond

// Offer is a bid as its builder sent it.
type Offer struct {
	At   time.Duration
	Rank auction.Rank
	// Sequence is zero for a firm bid.
	Sequence uint64
}

// Sight says that a relay would serve an offer, or with nil none, from a time until its next sight.
type Sight struct {
	At     time.Duration
	Leader *Offer
}

// Figures adds up auctions.
type Figures struct {
	// Gone has an entry for each bid that led after its builder had sent a lower one: how long after that the last relay dropped it.
	Gone []time.Duration
	// Everywhere has an entry for each bid that was the best as it was sent: how long it took every relay to show one
	// that is no older, and no lower than the true top has been since. With firm bids that is bid-to-everywhere.
	Everywhere []time.Duration
	// Stuck counts the lowered bids that some relay never dropped, and Missed the best ones that some relay never caught up with.
	Stuck, Missed int
	// Of the Burst, counted once for each relay, NoBid is how long there was none to serve.
	Burst, NoBid time.Duration
	// Unoffered is the rest of the bursts, before their auctions' first offers.
	Unoffered time.Duration
	// Changed counts the Auctions that another builder would have won, had all bids been firm.
	Auctions, Changed int
}

// Add measures an auction. Offers and each relay's sights are in order of time.
func (f *Figures) Add(offers []*Offer, relays [][]Sight, burstFrom, burstTo time.Duration) {
	if len(offers) == 0 {
		return
	}
	tops, loweredAt := truth(offers)
	highest := slices.MaxFunc(offers, func(a, b *Offer) int { return a.Rank.Compare(&b.Rank) })
	if f.Auctions++; highest.Rank.Builder != tops[len(tops)-1].Leader.Rank.Builder {
		f.Changed++
	}
	f.addGone(offers, relays, loweredAt)
	for i, top := range tops {
		if top.At == top.Leader.At {
			f.addEverywhere(tops[i:], relays)
		}
	}
	// An auction that a reorg opens has no part in the burst until then.
	offeredFrom := min(max(burstFrom, offers[0].At), burstTo)
	for _, sights := range relays {
		f.Unoffered += offeredFrom - burstFrom
		f.addBurst(sights, offeredFrom+lag, burstTo+lag)
	}
}

// truth returns each change of the best standing offer, and when each offer first had a lower replacement.
func truth(offers []*Offer) (tops []Sight, loweredAt map[*Offer]time.Duration) {
	var firm *Offer
	// A builder's offers that have yet to be lowered rise, and the last is its latest.
	rising, loweredAt := map[auction.PublicKey][]*Offer{}, map[*Offer]time.Duration{}
	for _, o := range offers {
		if own := rising[o.Rank.Builder]; o.Sequence == 0 {
			firm = better(firm, o)
		} else if len(own) == 0 || own[len(own)-1].Sequence < o.Sequence {
			for ; len(own) > 0 && own[len(own)-1].Rank.Beats(&o.Rank); own = own[:len(own)-1] {
				loweredAt[own[len(own)-1]] = o.At
			}
			rising[o.Rank.Builder] = append(own, o)
		}
		top := firm
		for _, own := range rising {
			top = better(top, own[len(own)-1])
		}
		if len(tops) == 0 || tops[len(tops)-1].Leader != top {
			tops = append(tops, Sight{o.At, top})
		}
	}
	return tops, loweredAt
}

func better(a, b *Offer) *Offer {
	if a == nil || b.Rank.Beats(&a.Rank) {
		return b
	}
	return a
}

const never = time.Duration(math.MaxInt64)

func endOf(sights []Sight, i int) time.Duration {
	if i+1 == len(sights) {
		return never
	}
	return sights[i+1].At
}

func (f *Figures) addGone(offers []*Offer, relays [][]Sight, loweredAt map[*Offer]time.Duration) {
	ledUntil := map[*Offer]time.Duration{}
	for _, sights := range relays {
		for i, s := range sights {
			ledUntil[s.Leader] = max(ledUntil[s.Leader], endOf(sights, i))
		}
	}
	for _, o := range offers {
		at, lowered := loweredAt[o]
		switch until, led := ledUntil[o]; {
		case !lowered || !led || until <= at:
		case until == never:
			f.Stuck++
		default:
			f.Gone = append(f.Gone, until-at)
		}
	}
}

func (f *Figures) addEverywhere(tops []Sight, relays [][]Sight) {
	latest := tops[0].At
	for _, sights := range relays {
		latest = max(latest, caughtUp(tops, sights))
	}
	if latest == never {
		f.Missed++
	} else {
		f.Everywhere = append(f.Everywhere, latest-tops[0].At)
	}
}

func caughtUp(tops, sights []Sight) time.Duration {
	sent, lowest := tops[0].At, tops[0].Leader
	for _, s := range sights {
		for ; len(tops) > 0 && tops[0].At <= s.At; tops = tops[1:] {
			if lowest.Rank.Beats(&tops[0].Leader.Rank) {
				lowest = tops[0].Leader
			}
		}
		if s.Leader != nil && s.Leader.At >= sent && !lowest.Rank.Beats(&s.Leader.Rank) {
			return s.At
		}
	}
	return never
}

func (f *Figures) addBurst(sights []Sight, from, to time.Duration) {
	f.Burst += to - from
	for i := -1; i < len(sights); i++ {
		if i < 0 {
			f.NoBid += max(min(endOf(sights, i), to)-from, 0)
		} else if sights[i].Leader == nil {
			f.NoBid += max(min(endOf(sights, i), to)-max(sights[i].At, from), 0)
		}
	}
}

// NoBidShare returns the share of the bursts in which a relay had no bid.
func (f *Figures) NoBidShare() float64 { return float64(f.NoBid) / float64(max(f.Burst, 1)) }

// WholeNoBidShare also counts the time before an auction's first offer, as after a reorg.
func (f *Figures) WholeNoBidShare() float64 {
	return float64(f.NoBid+f.Unoffered) / float64(max(f.Burst+f.Unoffered, 1))
}

// Quantile returns the time that a share of some are within, or zero if there are none.
func Quantile(times []time.Duration, share float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[min(int(float64(len(times))*share), len(times)-1)]
}

func (f *Figures) String() string {
	spread := func(times []time.Duration) string {
		return fmt.Sprintf("p50 %d ms, p99 %d ms, slowest %d ms of %d", Quantile(times, 0.5).Milliseconds(), Quantile(times, 0.99).Milliseconds(), Quantile(times, 1).Milliseconds(), len(times))
	}
	return fmt.Sprintf("a lowered bid is gone everywhere: %s, and %d never\na best bid is everywhere: %s, and %d never\n"+
		"no bid in %.2f%% of the bursts, or %.2f%% with the time before any offer; replacing changed the winning builder in %d of %d auctions\n",
		spread(f.Gone), f.Stuck, spread(f.Everywhere), f.Missed, 100*f.NoBidShare(), 100*f.WholeNoBidShare(), f.Changed, f.Auctions)
}
