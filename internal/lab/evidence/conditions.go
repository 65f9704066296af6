package evidence

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// A disk or a link still works while its faults add up to no more than this.
const (
	workingSync  = time.Second
	workingDelay = 50 * time.Millisecond
	workingLoss  = 0.03
)

// Conditions is the network under a fixed set of faults.
type Conditions struct {
	network *Network
	faults  []*fault
	// seatings may have been in force, and best says whether the most helpful of them counts.
	seatings []*seating
	best     bool
	// suffering[kind] holds the relays with that fault.
	suffering map[history.FaultKind]map[int]bool
	down      map[int]bool
	// standings is filled on demand.
	standings map[int]*standing
}

// standing is one relay's place in the network.
type standing struct {
	// peers are the running relays with which it can exchange messages, through
	// other relays if need be. They include itself.
	peers map[int]bool
	// quorate: its peers include a quorum. working: that holds with only the links and
	// disks that work, and one of those peers has a beacon node. obliged: it holds
	// even without those that are merely slow or lossy.
	quorate, working, obliged bool
}

func newConditions(n *Network, faults []*fault) *Conditions {
	c := &Conditions{
		network: n, faults: faults, down: make(map[int]bool),
		suffering: make(map[history.FaultKind]map[int]bool), standings: make(map[int]*standing),
	}
	for _, f := range faults {
		if c.suffering[f.Kind] == nil {
			c.suffering[f.Kind] = make(map[int]bool)
		}
		for _, relay := range f.relays {
			c.suffering[f.Kind][relay] = true
			c.down[relay] = c.down[relay] || f.restarts() || f.Kind == history.Freeze
		}
	}
	return c
}

// Healthy reports whether there is no fault at all.
func (c *Conditions) Healthy() bool { return len(c.faults) == 0 }

// Has reports whether any fault is of a kind.
func (c *Conditions) Has(kind history.FaultKind) bool { return c.suffering[kind] != nil }

// Kinds lists the kinds of fault in force.
func (c *Conditions) Kinds() []history.FaultKind { return slices.Sorted(maps.Keys(c.suffering)) }

// Faults lists the faults in force.
func (c *Conditions) Faults() []history.Record {
	records := make([]history.Record, len(c.faults))
	for i, f := range c.faults {
		records[i] = f.Fault
	}
	return records
}

// MajoritySide reports whether a relay is running and in touch with a quorum.
func (c *Conditions) MajoritySide(relay string) bool {
	i, known := c.network.numbers[relay]
	return c.Healthy() || known && !c.down[i] && c.standing(i).quorate
}

// Working reports whether a relay has no excuse to refuse, though it may be slow: its
// clock is right, it has CPU, and it reaches a quorum of working disks by some path of working links.
func (c *Conditions) Working(relay string) bool {
	if c.network.noExcuses {
		return c.MajoritySide(relay)
	}
	i := c.network.numbers[relay]
	return c.Healthy() || c.MajoritySide(relay) && c.standing(i).working && !c.suffering[history.ClockOffset][i] && !c.Starved(relay)
}

// Starved reports whether a relay is short of CPU.
func (c *Conditions) Starved(relay string) bool {
	return c.suffering[history.Starve][c.network.numbers[relay]]
}

// Obliged reports whether a relay is on the majority side with no excuse to be
// slow or to refuse: its clock is right, and it has a quorum with sound links and disks.
func (c *Conditions) Obliged(relay string) bool {
	return c.Healthy() || c.Working(relay) && (c.network.noExcuses || c.standing(c.network.numbers[relay]).obliged)
}

// CutOff reports whether a known relay is out of touch with every quorum.
func (c *Conditions) CutOff(relay string) bool {
	i, known := c.network.numbers[relay]
	return known && !c.Healthy() && !c.standing(i).quorate
}

// CanStore reports whether a relay can reach a disk in most regions that syncs within a time. Near says which regions count.
func (c *Conditions) CanStore(relay string, within time.Duration, near func(region string) bool) bool {
	i, known := c.network.numbers[relay]
	return !known || c.network.hasInMost(func(peer int) bool {
		return near(c.network.relays[peer].Region) && (c.Healthy() || c.standing(i).peers[peer]) && !slices.ContainsFunc(c.faults, func(f *fault) bool {
			return f.afflicts(peer) && (f.Kind == history.FailingDisk || f.Kind == history.SlowDisk && f.Delay > within)
		})
	})
}

// canCatchUp reports whether a relay that starts now reaches a quorum without itself.
func (c *Conditions) canCatchUp(relay int) bool {
	peers := c.standing(relay).peers
	return c.quorum(func(peer int) bool { return peer != relay && peers[peer] })
}

// hearsFeed reports whether a relay is running and connected to its beacon node.
func (c *Conditions) hearsFeed(relay int) bool {
	return !c.down[relay] && !c.suffering[history.FeedStall][relay]
}

func (c *Conditions) standing(relay int) *standing {
	if s := c.standings[relay]; s != nil {
		return s
	}
	cuts := Filter(c.faults, func(f *fault) bool { return f.Kind == history.Partition })
	s := &standing{peers: c.inTouch(relay, cuts)}
	s.quorate = c.quorum(func(peer int) bool { return s.peers[peer] })
	s.working = c.reachesQuorum(relay, Filter(c.faults, func(f *fault) bool { return !c.bearable(f) }))
	s.obliged = c.reachesQuorum(relay, c.faults)
	c.standings[relay] = s
	return s
}

// bearable reports whether a fault leaves its disks or links working, even on top of the others of its kind.
func (c *Conditions) bearable(f *fault) bool {
	var total history.Fault
	for _, other := range c.faults {
		if other.Kind != f.Kind || f.Kind == history.SlowDisk && !slices.ContainsFunc(other.relays, f.afflicts) {
			continue
		}
		if other.Mbit != 0 || other.Delay == 0 && other.Loss == 0 {
			return false
		}
		total.Delay, total.Loss = total.Delay+other.Delay, total.Loss+other.Loss
	}
	return f.Kind == history.SlowDisk && total.Delay <= workingSync ||
		f.Kind == history.Degrade && total.Delay <= workingDelay && total.Loss <= workingLoss
}

func (f *fault) afflicts(relay int) bool { return slices.Contains(f.relays, relay) }

// reachesQuorum reports whether a relay reaches a quorum and a beacon node, without
// the links and the disks that some faults touch.
func (c *Conditions) reachesQuorum(relay int, avoided []*fault) bool {
	disks := Filter(avoided, func(f *fault) bool { return f.Kind == history.SlowDisk || f.Kind == history.FailingDisk })
	peers := c.inTouch(relay, Filter(avoided, func(f *fault) bool { return f.Kind == history.Partition || f.Kind == history.Degrade }))
	return slices.ContainsFunc(slices.Collect(maps.Keys(peers)), c.hearsFeed) && c.quorum(func(peer int) bool {
		return peers[peer] && !slices.ContainsFunc(disks, func(f *fault) bool { return f.afflicts(peer) })
	})
}

// inTouch finds the relays that origin can both reach and be reached by, when some faults break their links.
func (c *Conditions) inTouch(origin int, cuts []*fault) map[int]bool {
	size := len(c.network.relays)
	broken := make([]bool, size*size)
	for _, f := range cuts {
		for _, near := range f.relays {
			for _, far := range f.others {
				broken[near*size+far] = true
				broken[far*size+near] = broken[far*size+near] || !f.OneWay
			}
		}
	}
	peers := c.spread(origin, func(from, to int) bool { return !broken[from*size+to] })
	inbound := c.spread(origin, func(to, from int) bool { return !broken[from*size+to] })
	for peer := range peers {
		if !inbound[peer] {
			delete(peers, peer)
		}
	}
	return peers
}

// spread walks the open links from origin through running relays.
func (c *Conditions) spread(origin int, open func(a, b int) bool) map[int]bool {
	reached := map[int]bool{origin: true}
	for queue := []int{origin}; len(queue) > 0; queue = queue[1:] {
		for next := range c.network.relays {
			if open(queue[0], next) && !reached[next] && !c.down[next] {
				reached[next], queue = true, append(queue, next)
			}
		}
	}
	return reached
}
