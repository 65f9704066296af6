// Package placement says which relays get a payload, and by what way each part of it reaches them.
//
// A payload is sent in stripes. Each stripe goes to a different relay of the first
// group, which forwards it to one relay of every other group, and each of those to the
// rest of its own. So every interface sends about one copy, however many relays get one.
// The courier also sends stripes Through the first group's neighbours, which leaves each less than that.
package placement

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Placement is a group of relays for each of some regions, nearest first. It is never modified once made.
type Placement [][]roster.RelayID

// At returns the placement with just one relay.
func At(relay roster.RelayID) Placement { return Placement{{relay}} }

// WellFormed reports whether there is a group, and none is empty. The other methods need that.
func (p Placement) WellFormed() bool {
	return len(p) > 0 && !slices.ContainsFunc(p, func(group []roster.RelayID) bool { return len(group) == 0 })
}

// Head returns the relay that forwards to all the others.
func (p Placement) Head() roster.RelayID { return p[0][0] }

// Relays returns those of every group.
func (p Placement) Relays() []roster.RelayID { return slices.Concat(p...) }

// GroupOf returns a relay's group, or nil.
func (p Placement) GroupOf(relay roster.RelayID) []roster.RelayID {
	for _, group := range p {
		if slices.Contains(group, relay) {
			return group
		}
	}
	return nil
}

// Stripe returns the placement with each group headed by its nth relay.
func (p Placement) Stripe(n int) Placement {
	stripe := make(Placement, len(p))
	for i, group := range p {
		at := n % len(group)
		stripe[i] = slices.Concat(group[at:], group[:at])
	}
	return stripe
}

// Through returns the placement with a relay of the first group's region at its head.
func (p Placement) Through(relay roster.RelayID) Placement {
	rest := slices.DeleteFunc(slices.Clone(p[0]), func(id roster.RelayID) bool { return id == relay })
	return slices.Concat(Placement{slices.Insert(rest, 0, relay)}, p[1:])
}

// Next returns what a relay that has a stripe must pass on: a placement for the head
// of each to take care of.
func (p Placement) Next(self roster.RelayID) (branches []Placement) {
	if p.Head() != self {
		return []Placement{p}
	}
	branches = p[1:].Groups()
	for _, neighbour := range p[0][1:] {
		branches = append(branches, At(neighbour))
	}
	return branches
}

// Groups returns a placement for each group. The farthest comes first, as it has the least time to spare.
func (p Placement) Groups() (groups []Placement) {
	for _, group := range slices.Backward(p) {
		groups = append(groups, Placement{group})
	}
	return groups
}

// Without returns the placement less one relay. It is empty if that was the only one.
func (p Placement) Without(relay roster.RelayID) (rest Placement) {
	for _, group := range p {
		if group = slices.DeleteFunc(slices.Clone(group), func(id roster.RelayID) bool { return id == relay }); len(group) > 0 {
			rest = append(rest, group)
		}
	}
	return rest
}

// From returns where the relay at which a stripe starts sends it. That relay never gets it back.
func (p Placement) From(origin roster.RelayID) []Placement {
	if p.Head() == origin {
		return p.Next(origin)
	}
	return []Placement{p.Without(origin)}
}
