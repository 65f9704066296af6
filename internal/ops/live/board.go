package live

import (
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	maxClimbs = 16
	maxSteps  = 1024
)

// Board remembers how the best bid climbed in the latest auctions. Its methods
// never block for long, and the zero value is ready to use.
type Board struct {
	mu     sync.Mutex
	climbs []*climb // in order of slot, then of opening
}

type climb struct {
	key auction.Key
	// abandoned is when a reorg took the parent off the chain, unless it has come back.
	abandoned *time.Time
	steps     []step
}

type step struct {
	at   time.Time
	rank auction.Rank
}

// Lead records that a bid has become the one served.
func (b *Board) Lead(bid *auction.Bid, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.climbOf(bid.Key)
	c.steps = append(c.steps[:min(len(c.steps), maxSteps-1)], step{now, bid.Rank})
}

// Observe records the auctions and reorgs that the relay's beacon nodes report.
func (b *Board) Observe(view auction.FeedView, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, opening := range view.Openings {
		if c := b.climbOf(opening.Key); !slices.Contains(view.Abandoned, c.key) {
			c.abandoned = nil
		}
	}
	for _, c := range b.climbs {
		if c.abandoned == nil && slices.Contains(view.Abandoned, c.key) {
			c.abandoned = &now
		}
	}
}

func (b *Board) climbOf(key auction.Key) *climb {
	at := 0
	for _, c := range b.climbs {
		if c.key == key {
			return c
		} else if c.key.Slot <= key.Slot {
			at++
		}
	}
	c := &climb{key: key}
	b.climbs = slices.Insert(b.climbs, at, c)
	b.climbs = slices.Delete(b.climbs, 0, max(len(b.climbs)-maxClimbs, 0))
	return c
}

// contested picks, of the auctions with a bid on a parent still on the chain,
// the first that is not over, or else the one that has just closed.
func (b *Board) contested(closed auction.Slot) (key auction.Key, found bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.climbs {
		if c.key.Slot >= closed && c.abandoned == nil && len(c.steps) > 0 && key.Slot <= closed {
			key, found = c.key, true
		}
	}
	return key, found
}

// Times on the page are Unix milliseconds.
type shownClimb struct {
	Slot      auction.Slot `json:"slot"`
	Parent    string       `json:"parent"`
	Abandoned int64        `json:"abandoned,omitempty"`
	// Steps are pairs of a time and a value in ether.
	Steps [][2]float64 `json:"steps"`
	// Builder made the last step.
	Builder string `json:"builder"`
}

func (b *Board) show(builderName func(auction.PublicKey) string) []shownClimb {
	climbs := b.copyClimbs()
	shown := make([]shownClimb, len(climbs))
	for i, c := range climbs {
		shown[i] = shownClimb{Slot: c.key.Slot, Parent: c.key.Parent.String(), Steps: make([][2]float64, len(c.steps))}
		if c.abandoned != nil {
			shown[i].Abandoned = c.abandoned.UnixMilli()
		}
		for j, s := range c.steps {
			shown[i].Steps[j] = [2]float64{float64(s.at.UnixMilli()), ether(s.rank.Value)}
		}
		if len(c.steps) > 0 {
			shown[i].Builder = builderName(c.steps[len(c.steps)-1].rank.Builder)
		}
	}
	return shown
}

// copyClimbs keeps the lock short, as the auction waits for it in Lead.
func (b *Board) copyClimbs() []climb {
	b.mu.Lock()
	defer b.mu.Unlock()
	climbs := make([]climb, len(b.climbs))
	for i, c := range b.climbs {
		climbs[i] = climb{c.key, c.abandoned, slices.Clone(c.steps)}
	}
	return climbs
}

func ether(wei auction.Value) float64 {
	value, _ := new(big.Float).SetInt(wei.Big()).Float64()
	return value / 1e18
}
