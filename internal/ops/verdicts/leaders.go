package verdicts

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// The best bids of contestSlots slots are kept. Past maxLeaders in a slot, each replaces its auction's last.
const contestSlots, maxContests, maxLeaders = 256, 32, 1024

// contests are the auctions of one slot.
type contests struct {
	slot    auction.Slot
	all     []contest
	leaders int
}

// contest has the bids that were served in one auction, lowest first. These are what the top-bid feed makes public.
type contest struct {
	key     auction.Key
	root    auction.Hash
	leaders []leader
}

type leader struct {
	rank auction.Rank
	at   int64
}

func (b *Book) contest(key auction.Key) (*contests, *contest) {
	s := &b.contests[key.Slot%contestSlots]
	if s.slot != key.Slot {
		*s = contests{slot: key.Slot}
	}
	i := slices.IndexFunc(s.all, func(c contest) bool { return c.key == key })
	if i < 0 && len(s.all) == maxContests {
		return s, &contest{}
	} else if i < 0 {
		i, s.all = len(s.all), append(s.all, contest{key: key})
	}
	return s, &s.all[i]
}

// Opened records the parent beacon root of an auction.
func (b *Book) Opened(key auction.Key, root auction.Hash) {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, c := b.contest(key)
	c.root = root
}

// Leading records that a bid has become the one served.
func (b *Book) Leading(bid *auction.Bid) {
	next := leader{bid.Rank, b.now().UnixMilli()}
	b.mu.Lock()
	defer b.mu.Unlock()
	s, c := b.contest(bid.Key)
	switch last := len(c.leaders) - 1; {
	case last >= 0 && !bid.Rank.Beats(&c.leaders[last].rank): // network time has stepped back
	case last >= 0 && s.leaders >= maxLeaders:
		c.leaders[last] = next
	default:
		c.leaders = append(c.leaders, next)
		s.leaders++
	}
}

// contestsIn returns copies.
func (b *Book) contestsIn(slot auction.Slot) (all []contest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s := &b.contests[slot%contestSlots]; s.slot == slot {
		for _, c := range s.all {
			all = append(all, contest{c.key, c.root, slices.Clone(c.leaders)})
		}
	}
	return all
}

// contestOf returns the auction that a bid was for, unless there is none or it could be either of two.
func contestOf(e *entry, all []contest) *contest {
	all = slices.DeleteFunc(slices.Clone(all), func(c contest) bool {
		return c.key.Bare() != e.trace.Key() || e.root != auction.Hash{} && e.root != c.root
	})
	if len(all) > 1 {
		all = slices.DeleteFunc(all, func(c contest) bool { return c.ledAt(e.trace.Rank()) == 0 })
	}
	if len(all) != 1 {
		return nil
	}
	return &all[0]
}

func (c *contest) ledAt(rank auction.Rank) int64 {
	if i := slices.IndexFunc(c.leaders, func(l leader) bool { return l.rank == rank }); i >= 0 {
		return c.leaders[i].at
	}
	return 0
}

func (c *contest) firstAbove(rank auction.Rank) *stream.Rival {
	i := slices.IndexFunc(c.leaders, func(l leader) bool { return l.rank.Beats(&rank) })
	if i < 0 {
		return nil
	}
	return rivalOf(c.key, c.leaders[i].rank, c.leaders[i].at)
}
