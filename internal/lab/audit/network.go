package audit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

type span struct{ from, to history.Time }

func (s span) overlaps(other span) bool { return s.from <= other.to && other.from <= s.to }
func (s span) covers(other span) bool   { return s.from <= other.from && other.to <= s.to }

// fault is a recorded fault, with the spans in which it may have been and surely was in force.
type fault struct {
	*history.Fault
	maybe, surely span
	near, far     map[string]bool
}

// stops reports whether the fault leaves the relay's process dead or suspended.
func (f *fault) stops(relay string) bool {
	return f.near[relay] && slices.Contains([]history.FaultKind{
		history.Kill, history.Wipe, history.Rollback, history.Corrupt, history.Freeze,
	}, f.Kind)
}

func (f *fault) drops(from, to string) bool {
	return f.Kind == history.Partition && (f.near[from] && f.far[to] || !f.OneWay && f.near[to] && f.far[from])
}

// network says who could reach whom, from the faults alone.
type network struct {
	regionOf map[string]string
	regions  map[string]bool
	faults   []*fault
	// reached remembers reach's results by the relay and the faults in force.
	reached map[string][]string
}

func newNetwork(h *history.History) (*network, error) {
	if h.Run.SlotDuration <= 0 {
		return nil, errors.New("the run has no slot length")
	}
	n := &network{regionOf: map[string]string{}, regions: map[string]bool{}, reached: map[string][]string{}}
	for _, relay := range h.Run.Relays {
		n.regionOf[relay.Name], n.regions[relay.Region] = relay.Region, true
	}
	skew := h.Run.ClockUncertainty
	for _, records := range inOrder(h.Faults, func(f *history.Fault) [2]int64 { return [2]int64{int64(f.ID), int64(f.Start)} }) {
		f := &fault{Fault: slices.MaxFunc(records, func(x, y *history.Fault) int { return cmp.Compare(x.End, y.End) })}
		end := cmp.Or(f.End, math.MaxInt64/2)
		f.maybe = span{f.Start.Add(-skew), end.Add(skew)}
		f.surely = span{cmp.Or(f.Applied, f.Start).Add(skew), cmp.Or(f.Lifting, end).Add(-skew)}
		var nearErr, farErr error
		f.near, nearErr = n.expand(f.Relays)
		f.far, farErr = n.expand(f.Others)
		if err := errors.Join(nearErr, farErr); err != nil {
			return nil, fmt.Errorf("fault %d: %w", f.ID, err)
		}
		if len(f.Others) == 0 {
			for relay := range n.regionOf {
				f.far[relay] = !f.near[relay]
			}
		}
		n.faults = append(n.faults, f)
	}
	return n, nil
}

func (n *network) expand(names []string) (map[string]bool, error) {
	relays := map[string]bool{}
	for _, name := range names {
		if n.regionOf[name] == "" && !n.regions[name] && name != "all" {
			return nil, fmt.Errorf("%q is neither a relay nor a region", name)
		}
		for relay, region := range n.regionOf {
			relays[relay] = relays[relay] || name == relay || name == region || name == "all"
		}
	}
	return relays, nil
}

func (n *network) faultsWhere(match func(*fault) bool) []*fault {
	return slices.DeleteFunc(slices.Clone(n.faults), func(f *fault) bool { return !match(f) })
}

// reach lists the running relays whose word can get to this one, through any others.
// With bothWays, only links that work in both directions count.
func (n *network) reach(relay string, faults []*fault, bothWays bool) []string {
	key := fmt.Sprint(relay, bothWays, faults)
	if found, known := n.reached[key]; known {
		return found
	}
	found := []string{relay}
	for i := 0; i < len(found); i++ {
		for other := range n.regionOf {
			if !slices.Contains(found, other) && !slices.ContainsFunc(faults, func(f *fault) bool {
				return f.stops(other) || f.drops(other, found[i]) || bothWays && f.drops(found[i], other)
			}) {
				found = append(found, other)
			}
		}
	}
	n.reached[key] = found
	return found
}

// majority reports whether the relays that count are in most of the regions.
func (n *network) majority(relays []string, counts func(relay string) bool) bool {
	regions := map[string]bool{}
	for _, relay := range relays {
		if counts == nil || counts(relay) {
			regions[n.regionOf[relay]] = true
		}
	}
	return 2*len(regions) > len(n.regions)
}

// majoritySide reports whether the relay surely ran, and could reach a majority of regions, for the whole span.
func (n *network) majoritySide(relay string, during span) bool {
	faults := n.faultsWhere(func(f *fault) bool { return f.maybe.overlaps(during) })
	return !slices.ContainsFunc(faults, func(f *fault) bool { return f.stops(relay) }) &&
		n.majority(n.reach(relay, faults, true), nil)
}

// cutOff reports whether the relay surely had no word from a majority of regions in the span.
func (n *network) cutOff(relay string, during span) bool {
	return !n.majority(n.reach(relay, n.faultsWhere(func(f *fault) bool { return f.surely.covers(during) }), false), nil)
}

// couldStore reports whether relays in a majority of regions could have synced
// a bid and told this relay so within the span. near rules out distant regions.
func (n *network) couldStore(relay string, during span, near func(region string) bool) bool {
	faults := n.faultsWhere(func(f *fault) bool { return f.surely.covers(during) })
	return n.majority(n.reach(relay, faults, false), func(holder string) bool {
		return near(n.regionOf[holder]) && !slices.ContainsFunc(faults, func(f *fault) bool {
			return f.near[holder] && (f.Kind == history.FailingDisk || f.Kind == history.SlowDisk && f.Delay > during.length())
		})
	})
}

func (s span) length() time.Duration { return s.to.Sub(s.from) }
