package leases

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// keptSlots is how many slots' grants a voter remembers.
	keptSlots = 8
	// lookAhead is how many slots early a voter gets ready for a roster.
	lookAhead = 4
)

type voter struct {
	// books say which request has each leaf. Those up to dropped may be gone.
	books   map[auction.Slot]map[Leaf]Name
	dropped auction.Slot
	// floors have the last slot that may have been leased before this process knew of a roster.
	// That covers both the relay's earlier runs and the rosters before.
	floors   map[Reign]auction.Slot
	nextSeek time.Duration
	// leased is the last slot that a second relay has shown to be on sale.
	leased auction.Slot
}

// Answer gives each leaf to the first request for it.
func (k *Keeper) Answer(now Reading, from roster.RelayID, ask Ask) Grant {
	g, term := Grant{Reach: k.reach(now)}, k.TermOf(ask.Slot)
	if g.Willing = k.votesIn(term) && term.Roster == ask.Roster && term.Open && ask.Slot <= k.limit(now); !g.Willing {
		return g
	}
	floor, known := k.floors[term.Reign]
	g.Sure = known && ask.Slot > floor && ask.Slot > k.dropped
	if from != k.Self {
		k.leased = max(k.leased, ask.Slot)
	}
	book := k.book(ask.Slot)
	for _, leaf := range ask.Leaves {
		if owner, taken := book[leaf]; !taken || owner == ask.Name {
			book[leaf], g.Yours = ask.Name, append(g.Yours, leaf)
		}
	}
	for leaf := range book {
		g.Taken.add(leaf % PerSlot)
	}
	return g
}

func (k *Keeper) book(slot auction.Slot) map[Leaf]Name {
	book := k.books[slot]
	if book == nil {
		book = map[Leaf]Name{}
		k.books[slot] = book
	}
	if len(k.books) > keptSlots {
		oldest := slices.Min(slices.Collect(maps.Keys(k.books)))
		k.dropped = max(k.dropped, oldest)
		delete(k.books, oldest)
	}
	return book
}

// reach believes whichever is furthest on, so that neither a clock nor a beacon node can turn time back alone.
// It allows for a request that is still being answered.
func (k *Keeper) reach(now Reading) auction.Slot {
	if now.Chain == 0 {
		return 0
	}
	return max(k.onSaleAt(now.Clock+AskLife), now.Chain, k.leased)
}

// seekFloors asks until each roster has a floor that is not in the future, as it is if a wrong clock had a say.
func (k *Keeper) seekFloors(now Reading) (requests []Request) {
	if now.Chain == 0 || now.Mono < k.nextSeek {
		return nil
	}
	k.nextSeek = now.Mono + askAgain
	limit := k.limit(now)
	var seen []Reign
	for slot := limit; slot <= limit+lookAhead; slot++ {
		term := k.TermOf(slot)
		if floor, known := k.floors[term.Reign]; k.votesIn(term) && !slices.Contains(seen, term.Reign) && (!known || floor > limit) {
			_, request := k.begin(now, term, 0, func(Name) []Leaf { return nil })
			requests, seen = append(requests, request), append(seen, term.Reign)
		}
	}
	return requests
}

// learnFloor finds the first slot beyond which a whole quorum, and this relay, think that nothing was leased.
func (k *Keeper) learnFloor(now Reading, r *round) {
	own := k.reach(now)
	for _, g := range r.grants {
		floor := max(g.Reach, own)
		within := func(id roster.RelayID) bool { reach := r.grants[id].Reach; return reach != 0 && reach <= floor }
		if before, known := k.floors[r.reign]; own != 0 && (!known || floor < before) && r.members.IsQuorum(within) {
			k.floors[r.reign] = floor
		}
	}
}
