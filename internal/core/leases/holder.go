package leases

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// askAgain is a little over the longest round trip.
	askAgain = 250 * time.Millisecond
	// bidsPerSlot is about how many the voters gossip between them.
	bidsPerSlot = 16
)

type holder struct{ purses map[auction.Slot]*purse }

// purse has the leaves of one slot that this process may spend.
type purse struct {
	leaves []Leaf
	spent  bool
	// wanted is how many to keep in hand, and last the latest request for them.
	wanted int
	last   *round
}

func (k *Keeper) purse(slot auction.Slot) *purse {
	if k.purses[slot] == nil {
		k.purses[slot] = &purse{}
	}
	return k.purses[slot]
}

// StockUp has a voter lease leaves for the envelope and its share of the bids, and more as it spends those.
func (k *Keeper) StockUp(slot auction.Slot) {
	if term := k.TermOf(slot); k.votesIn(term) {
		voters := len(term.Members.AllVoters())
		k.purse(slot).wanted = 1 + (bidsPerSlot+voters-1)/voters
	}
}

// Covers reports whether a voter has a leaf for a slot's envelope, or has spent one on that.
func (k *Keeper) Covers(slot auction.Slot) bool {
	p := k.purses[slot]
	return p != nil && k.votesIn(k.TermOf(slot)) && (len(p.leaves) > 0 || p.spent)
}

// Take spends a leaf on one message, even if that is never signed. If there is none, one is asked for.
// A bid leaves one in hand, since it is a debt until its envelope is signed.
func (k *Keeper) Take(slot auction.Slot, envelope bool) (leaf Leaf, ok bool) {
	p, needed := k.purse(slot), 2
	if envelope {
		needed = 1
	}
	if len(p.leaves) < needed {
		p.wanted = max(p.wanted, needed)
		return 0, false
	}
	if !k.votesIn(k.TermOf(slot)) {
		p.wanted = 0
	}
	leaf, p.leaves = p.leaves[0], p.leaves[1:]
	p.spent = true
	return leaf, true
}

func (k *Keeper) refill(now Reading) (requests []Request) {
	limit := k.limit(now)
	for _, slot := range slices.Sorted(maps.Keys(k.purses)) {
		p := k.purses[slot]
		if slot+keptSlots < limit {
			delete(k.purses, slot)
		}
		// Only the slot on sale and the one in progress have anything left to sign.
		if len(p.leaves) >= p.wanted || slot > max(k.onSaleAt(now.Clock), now.Chain) || slot+1 < limit {
			continue
		}
		term := k.TermOf(slot)
		if term.Members == nil {
			continue
		}
		var free []Leaf
		if last := p.last; last != nil && last.Roster == term.Roster {
			free = last.offered(k.votesIn(term))
			if settled := len(free) > 0 && len(last.won) == len(last.Leaves); !settled && now.Mono-last.at < askAgain {
				continue
			}
		}
		var request Request
		p.last, request = k.begin(now, term, slot, func(name Name) []Leaf { return choose(free, p.wanted-len(p.leaves), name) })
		requests = append(requests, request)
	}
	return requests
}

// collect keeps each leaf that a quorum holds for the request, if the leaf's own two regions are sure of that.
func (k *Keeper) collect(r *round) {
	for _, leaf := range r.Leaves {
		holds := func(id roster.RelayID) bool { return slices.Contains(r.grants[id].Yours, leaf) }
		vouches := func(id roster.RelayID) bool { return holds(id) && r.grants[id].Sure }
		if !r.won[leaf] && r.members.IsQuorum(holds) && panelOf(r.members, leaf).agrees(r.members, vouches) {
			p := k.purse(r.Slot)
			r.won[leaf], p.leaves, k.leased = true, append(p.leaves, leaf), max(k.leased, r.Slot)
		}
	}
}

// panel is the two regions that guard a leaf. Every pair has its share, so every quorum can lease some.
// A cloned voter could be all that two quorums share. But two leases of one leaf also share a voter in each of these regions.
type panel [2]roster.Region

func panelOf(members *roster.Roster, leaf Leaf) panel {
	regions := Leaf(members.Regions())
	first := leaf % regions
	return panel{roster.Region(first), roster.Region((first + 1 + leaf/regions%(regions-1)) % regions)} //nolint:gosec // below the number of regions
}

func (p panel) agrees(members *roster.Roster, in func(roster.RelayID) bool) bool {
	return members.MostVoters(p[0], in) && members.MostVoters(p[1], in)
}

// offered returns the free leaves that the voters could grant, since a request that fails wastes its leaves.
// Half are kept for voters, whom a crowd of followers must not starve.
func (r *round) offered(toVoter bool) (free []Leaf) {
	if !r.members.IsQuorum(func(id roster.RelayID) bool { return r.grants[id].Willing }) {
		return nil
	}
	var taken Leaves
	for _, g := range r.grants {
		for i, bits := range g.Taken {
			taken[i] |= bits
		}
	}
	var sure [roster.MaxRegions]bool
	for region := range r.members.Regions() {
		sure[region] = r.members.MostVoters(region, func(id roster.RelayID) bool { return r.grants[id].Sure })
	}
	for leaf := firstLeaf; leaf < PerSlot; leaf++ {
		if p := panelOf(r.members, leaf); !taken.has(leaf) && sure[p[0]] && sure[p[1]] && (toVoter || leaf < PerSlot/2) {
			free = append(free, leaf)
		}
	}
	return free
}

// choose picks at random, so that relays which ask at once seldom want the same leaf.
func choose(free []Leaf, count int, name Name) []Leaf {
	var seed [32]byte
	copy(seed[:], name[:])
	rand.New(rand.NewChaCha8(seed)).Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] }) //nolint:gosec // must replay from a seed
	return free[:min(count, len(free))]
}
