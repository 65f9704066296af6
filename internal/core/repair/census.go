package repair

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// census says who holds each bid of a page. Voters that look at the same disks
// make the same plans, so audits that overlap make no extra copies.
type census struct {
	roster      *roster.Roster
	inventories map[roster.RelayID]*Inventory
	refs        []auction.Ref // newest first
	// holders may include relays that do not vote, which are only sources.
	holders map[auction.Ref][]roster.RelayID
	// doubtful have copies that they cannot read or are about to delete, which are tried if there is no other.
	doubtful map[auction.Ref][]roster.RelayID
	// lost counts the voters that are silent or refilling.
	lost int
}

func newCensus(members *roster.Roster, inventories map[roster.RelayID]*Inventory, slots Span) *census {
	c := &census{roster: members, inventories: inventories, holders: map[auction.Ref][]roster.RelayID{}, doubtful: map[auction.Ref][]roster.RelayID{}}
	for _, id := range slices.Sorted(maps.Keys(inventories)) {
		inventory := inventories[id]
		for i, ref := range slices.Concat(inventory.Refs, inventory.Unreadable) {
			if ref.Slot < slots.First || ref.Slot > slots.Last {
				continue
			}
			if c.holders[ref] == nil && c.doubtful[ref] == nil {
				c.refs = append(c.refs, ref)
			}
			if i < len(inventory.Refs) && inventory.KeepsFrom <= ref.Slot {
				c.holders[ref] = append(c.holders[ref], id)
			} else {
				c.doubtful[ref] = append(c.doubtful[ref], id)
			}
		}
	}
	for _, id := range members.AllVoters() {
		if c.isLost(id) {
			c.lost++
		}
	}
	slices.SortStableFunc(c.refs, func(a, b auction.Ref) int { return cmp.Compare(b.Slot, a.Slot) })
	return c
}

// suffice reports whether a set of voters has enough in each of a majority of regions.
func (c *census) suffice(in func(roster.RelayID) bool) bool {
	return c.roster.MostRegions(func(region roster.Region) bool {
		return c.roster.Count(region, in) >= c.roster.Copies(region)
	})
}

func (c *census) isSafe(ref auction.Ref) bool {
	holders := c.holders[ref]
	return c.suffice(func(id roster.RelayID) bool { return slices.Contains(holders, id) })
}

// isShort reports whether a bid needs more copies.
func (c *census) isShort(ref auction.Ref) bool { return !c.isSafe(ref) && !c.hasExpired(ref.Slot) }

// hasExpired reports whether too few voters would keep a slot's bids.
func (c *census) hasExpired(slot auction.Slot) bool {
	return !c.suffice(func(id roster.RelayID) bool { return c.inventories[id] == nil || c.inventories[id].KeepsFrom <= slot })
}

func (c *census) expiredBelow() (below auction.Slot) {
	for _, inventory := range c.inventories {
		if inventory.KeepsFrom > below && c.hasExpired(inventory.KeepsFrom-1) {
			below = inventory.KeepsFrom
		}
	}
	return below
}

// route is the way of a copy.
type route struct{ from, to roster.RelayID }

// plan returns the fewest copies that meet the goal, or none if it is out of reach.
// The bids of a slot go to the same voters, where they share pieces. Each failure changes the choices.
func (c *census) plan(ref auction.Ref, auditor roster.RelayID, failures uint64) (routes []route) {
	// A new voter may be a stranger to a leaver. The auditor is none, and can pass the bid on.
	if own := c.inventories[auditor]; failures%2 == 0 && len(c.holders[ref]) > 0 && !slices.ContainsFunc(c.holders[ref], c.roster.Votes) &&
		c.roster.Votes(auditor) && own != nil && own.Writable && own.KeepsFrom <= ref.Slot {
		return []route{{c.source(ref, auditor, failures/2), auditor}}
	}
	offset := uint64(ref.Slot) + failures
	var options [][]roster.RelayID
	for region := range c.roster.Regions() {
		if targets, ok := c.targets(ref, region, offset); ok {
			options = append(options, targets)
		}
	}
	if len(options) < c.roster.Majority() {
		return nil
	}
	options = rotated(options, offset)
	slices.SortStableFunc(options, func(a, b []roster.RelayID) int { return cmp.Compare(cost(a, failures), cost(b, failures)) })
	for _, to := range slices.Concat(options[:c.roster.Majority()]...) {
		if holder := c.source(ref, to, failures); holder != to {
			routes = append(routes, route{holder, to})
		}
	}
	return routes
}

// orders plans the copies of some bids, and groups them by slot, route and risk. Only a bid's next copy has its full risk.
func (c *census) orders(refs []auction.Ref, auditor roster.RelayID, failures uint64) (orders []copyOrder) {
	type group struct {
		route
		risk Risk
	}
	latest := map[group]int{}
	for _, ref := range refs {
		for made, r := range c.plan(ref, auditor, failures) {
			g := group{r, c.risk(ref, made)}
			at, begun := latest[g]
			if !begun || orders[at].Refs[0].Slot != ref.Slot || len(orders[at].Refs) == MaxOrdered {
				at, latest[g], orders = len(orders), len(orders), append(orders, copyOrder{Order: Order{From: r.from, Risk: g.risk}, to: r.to})
			}
			orders[at].Refs = append(orders[at].Refs, ref)
		}
	}
	slices.SortStableFunc(orders, func(a, b copyOrder) int { return cmp.Compare(b.Risk, a.Risk) })
	return orders
}

// cheapestTries is how often the cheapest regions may fail before others are tried.
const cheapestTries = 3

func cost(targets []roster.RelayID, failures uint64) int {
	if failures >= cheapestTries {
		return min(len(targets), 1)
	}
	return len(targets)
}

// targets returns the voters whose copies would make a region hold a bid.
func (c *census) targets(ref auction.Ref, region roster.Region, offset uint64) (targets []roster.RelayID, ok bool) {
	missing := c.roster.Copies(region)
	for _, id := range rotated(c.roster.Voters(region), offset) {
		if inventory := c.inventories[id]; slices.Contains(c.holders[ref], id) {
			missing--
		} else if inventory != nil && inventory.Writable && inventory.KeepsFrom <= ref.Slot {
			targets = append(targets, id)
		}
	}
	if missing > len(targets) {
		return nil, false
	}
	return targets[:max(missing, 0)], true
}

// source returns the lowest holder, from the target's own region if there is one. Voters are tried first.
func (c *census) source(ref auction.Ref, to roster.RelayID, failures uint64) roster.RelayID {
	holders := c.holders[ref]
	if len(holders) == 0 {
		holders = c.doubtful[ref]
	}
	if voting := slices.DeleteFunc(slices.Clone(holders), func(id roster.RelayID) bool { return !c.roster.Votes(id) }); len(voting) > 0 && failures < cheapestTries {
		holders = voting
	}
	near := slices.IndexFunc(holders, func(id roster.RelayID) bool {
		return c.roster.Votes(id) && c.roster.RegionOf(id) == c.roster.RegionOf(to)
	})
	return rotated(holders, uint64(max(near, 0))+failures)[0]
}
