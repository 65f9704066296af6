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

// contest has the bids that were served in one auction, in order of time. These are what the top-bid feed makes public.
type contest struct {
	key     auction.Key
	root    auction.Hash
	leaders []leader
	// partial is set once a leader has been dropped.
	partial bool
}

type leader struct {
	rank auction.Rank
	at   int64
	// firm is set if only a better bid can follow, and vacant if there is no bid.
	firm, vacant bool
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
	b.lead(bid.Key, leader{rank: bid.Rank, firm: !bid.Replaceable()})
}

func (b *Book) lead(key auction.Key, next leader) {
	next.at = b.now().UnixMilli()
	b.mu.Lock()
	defer b.mu.Unlock()
	s, c := b.contest(key)
	switch last := len(c.leaders) - 1; {
	case last >= 0 && c.leaders[last].firm && !next.rank.Beats(&c.leaders[last].rank): // network time has stepped back
	case last >= 0 && s.leaders >= maxLeaders:
		c.leaders[last], c.partial = next, true
	default:
		c.leaders = append(c.leaders, next)
		s.leaders++
	}
}

// Vacated records that an auction has no bid left to serve.
func (b *Book) Vacated(key auction.Key) { b.lead(key, leader{vacant: true}) }

// contestsIn returns copies.
func (b *Book) contestsIn(slot auction.Slot) (all []contest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s := &b.contests[slot%contestSlots]; s.slot == slot {
		for _, c := range s.all {
			all = append(all, contest{c.key, c.root, slices.Clone(c.leaders), c.partial})
		}
	}
	return all
}

// contestOf returns the auction that a bid was for, unless there is none, it could be either of two, or its lead may have been dropped.
func contestOf(e *entry, all []contest) *contest {
	all = slices.DeleteFunc(slices.Clone(all), func(c contest) bool {
		return c.key.Bare() != e.trace.Key() || e.root != auction.Hash{} && e.root != c.root
	})
	if len(all) > 1 {
		all = slices.DeleteFunc(all, func(c contest) bool { return c.ledAt(e.trace.Rank()) == 0 })
	}
	if len(all) != 1 || all[0].partial && all[0].ledAt(e.trace.Rank()) == 0 {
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

// firstAbove returns the first better bid to lead since a bid last did, or else since it arrived.
func (c *contest) firstAbove(rank auction.Rank, arrived int64) *stream.Rival {
	var first *leader
	led := c.ledAt(rank) != 0
	for i, l := range slices.Backward(c.leaders) {
		if !l.vacant && l.rank.Beats(&rank) {
			first = &c.leaders[i]
		}
		if l.rank == rank || !led && l.at <= arrived {
			break
		}
	}
	if first == nil {
		return nil
	}
	return rivalOf(c.key, first.rank, first.at)
}
