package devnet

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// cast says which relays played a part in the event that set a fault off.
type cast struct{ serving, entry *Relay }

// group is a set of relays.
type group []*Relay

// pick resolves a fault's list of relays, regions and roles.
func (d *Devnet) pick(targets []string, c cast) group {
	return d.relays.where(func(r *Relay) bool {
		return slices.ContainsFunc(targets, func(target string) bool { return d.matches(r, target, c) })
	})
}

func (d *Devnet) matches(r *Relay, target string, c cast) bool {
	switch target {
	case scenario.All:
		return true
	case scenario.Serving:
		return r == c.serving
	case scenario.Entry:
		return r == c.entry
	case scenario.EntryRegion:
		return r.Region == c.entry.Region
	case scenario.EntryNeighbour:
		return r.Region == d.Scenario.Network.Neighbour(c.entry.Region)
	default:
		return target == r.Name || target == r.RegionName
	}
}

func (g group) where(keep func(*Relay) bool) group {
	return slices.DeleteFunc(slices.Clone(g), func(r *Relay) bool { return !keep(r) })
}

func (g group) without(other group) group {
	return g.where(func(r *Relay) bool { return !slices.Contains(other, r) })
}

func (g group) hasRegion(region roster.Region) bool {
	return slices.ContainsFunc(g, func(r *Relay) bool { return r.Region == region })
}

func (g group) names() []string       { return each(g, func(r *Relay) string { return r.Name }) }
func (g group) ids() []roster.RelayID { return each(g, func(r *Relay) roster.RelayID { return r.ID }) }

func each[T any](g group, f func(*Relay) T) []T {
	results := make([]T, len(g))
	for i, r := range g {
		results[i] = f(r)
	}
	return results
}

// together does something to every relay at once, and returns the first error.
func (g group) together(do func(*Relay) error) error {
	var all errgroup.Group
	for _, r := range g {
		all.Go(func() error { return do(r) })
	}
	return all.Wait()
}

func (g group) start() error {
	return g.together(func(r *Relay) error { return r.process.start() })
}

func (g group) awaitReady(ctx context.Context) error {
	for _, r := range g {
		if err := r.admin.awaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}
