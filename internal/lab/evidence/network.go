package evidence

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const forever = history.Time(math.MaxInt64)

// Network answers questions about the faults on record.
type Network struct {
	relays    []history.Relay
	numbers   map[string]int
	regions   map[string][]int
	faults    []*fault
	seatings  []*seating
	cache     map[string]*Conditions
	noExcuses bool
}

// span is a closed interval of time.
type span struct{ from, to history.Time }

func (s span) overlaps(other span) bool { return s.from <= other.to && other.from <= s.to }
func (s span) covers(other span) bool   { return s.from <= other.from && other.to <= s.to }

type fault struct {
	*history.Fault
	relays, others []int
	// certain is when the fault was surely in force. possible is when it may
	// have been, or its relays may still have been recovering.
	certain, possible span
	// backAt is when each relay that it restarted first answered, if that was within the limit.
	backAt map[int]history.Time
	// resumesAt is the first slot that the relays must serve after losing their disks
	// with no quorum to catch up from. It is zero if they had one.
	resumesAt uint64
}

func newNetwork(h *history.History, noExcuses bool) *Network {
	n := &Network{
		relays: h.Run.Relays, noExcuses: noExcuses, numbers: make(map[string]int),
		regions: make(map[string][]int), cache: make(map[string]*Conditions),
	}
	for i, relay := range n.relays {
		n.numbers[relay.Name] = i
		n.regions[relay.Region] = append(n.regions[relay.Region], i)
	}
	type id struct {
		number int
		start  history.Time
		kind   history.FaultKind
	}
	ordered := InOrder(h.Faults, func(f *history.Fault) history.Time { return f.Start })
	for _, versions := range GroupBy(ordered, func(f *history.Fault) id { return id{f.ID, f.Start, f.Kind} }) {
		ended := Filter(versions, func(f *history.Fault) bool { return f.End != 0 })
		if len(ended) == 0 {
			ended = versions[len(versions)-1:]
		}
		for _, record := range ended {
			n.faults = append(n.faults, n.newFault(record, h.Run.ClockUncertainty))
		}
	}
	n.findSeatings(h)
	if !noExcuses {
		n.findReturns(h)
		n.findColdStarts(&h.Run)
	}
	return n
}

func (n *Network) newFault(record *history.Fault, skew time.Duration) *fault {
	f := &fault{Fault: record, relays: n.resolve(record.Relays), others: n.resolve(record.Others)}
	if len(record.Others) == 0 {
		for i := range n.relays {
			if !slices.Contains(f.relays, i) || len(f.relays) == len(n.relays) {
				f.others = append(f.others, i)
			}
		}
	}
	f.certain = span{cmp.Or(f.Applied, f.Start).Add(skew), forever}
	f.possible = span{f.Start.Add(-skew), forever}
	if f.End != 0 {
		recovery := Grace
		if n.noExcuses {
			recovery = 0
		} else if f.restarts() {
			recovery = RestartLimit
		}
		f.certain.to = cmp.Or(f.Lifting, f.End).Add(-skew)
		f.possible.to = f.End.Add(recovery + skew)
	}
	return f
}

func (n *Network) resolve(names []string) []int {
	var relays []int
	for _, name := range names {
		if i, known := n.numbers[name]; known {
			relays = append(relays, i)
		} else if name == "all" {
			relays = append(relays, slices.Sorted(maps.Values(n.numbers))...)
		} else {
			relays = append(relays, n.regions[name]...)
		}
	}
	return relays
}

// CheckNames fails if a fault names neither a relay nor a region, and so would count for nothing.
func (n *Network) CheckNames() error {
	for _, f := range n.faults {
		for _, name := range slices.Concat(f.Relays, f.Others) {
			if len(n.resolve([]string{name})) == 0 {
				return fmt.Errorf("fault %d: %q is neither a relay nor a region", f.ID, name)
			}
		}
	}
	return nil
}

// FaultsBetween lists the faults that may have been in force between two moments.
func (n *Network) FaultsBetween(from, to history.Time) (faults []*history.Fault) {
	for _, f := range n.faults {
		if f.possible.overlaps(span{from, to}) {
			faults = append(faults, f.Fault)
		}
	}
	return faults
}

// InMostRegions reports whether most regions have one of some relays.
func (n *Network) InMostRegions(relays []string) bool {
	return n.hasInMost(func(relay int) bool { return slices.Contains(relays, n.relays[relay].Name) })
}

func (n *Network) hasInMost(test func(relay int) bool) bool {
	return n.most(func(region string) bool { return slices.ContainsFunc(n.regions[region], test) })
}

// During returns the worst that the network may have been for a slot's requests
// between two moments: as if every fault that touches them held throughout.
func (n *Network) During(slot uint64, from, to history.Time) *Conditions {
	return n.under(span{from, to}, false, func(f *fault) bool {
		return f.possible.overlaps(span{from, to}) || (slot < f.resumesAt && f.possible.from <= to)
	})
}

// Throughout returns the best that the network can have been between two
// moments: with only the faults that certainly held all that time.
func (n *Network) Throughout(from, to history.Time) *Conditions {
	return n.under(span{from, to}, true, func(f *fault) bool { return f.certain.covers(span{from, to}) })
}

// under returns the conditions with some faults, and the seatings of a span at their best or their worst.
func (n *Network) under(during span, best bool, applies func(*fault) bool) *Conditions {
	var faults []*fault
	seatings := Filter(n.seatings, func(s *seating) bool { return s.during.overlaps(during) })
	key := strconv.AppendBool(nil, best)
	for _, s := range seatings {
		key = binary.AppendVarint(key, int64(-1-slices.Index(n.seatings, s)))
	}
	for i, f := range n.faults {
		if applies(f) {
			faults, key = append(faults, f), binary.AppendVarint(key, int64(i))
		}
	}
	conditions := n.cache[string(key)]
	if conditions == nil {
		conditions = newConditions(n, faults)
		conditions.seatings, conditions.best = seatings, best
		n.cache[string(key)] = conditions
	}
	return conditions
}

// Region returns a relay's region, or "" for an unknown relay.
func (n *Network) Region(relay string) string {
	if i, known := n.numbers[relay]; known {
		return n.relays[i].Region
	}
	return ""
}

// most reports whether the test holds for most of the regions.
func (n *Network) most(test func(region string) bool) bool {
	count := 0
	for region := range n.regions {
		if test(region) {
			count++
		}
	}
	return 2*count > len(n.regions)
}
