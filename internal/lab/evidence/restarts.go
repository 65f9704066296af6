package evidence

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func (f *fault) restarts() bool {
	return f.Kind == history.Kill || f.Kind == history.Corrupt || f.losesDisk()
}

func (f *fault) losesDisk() bool { return f.Kind == history.Wipe || f.Kind == history.Rollback }

// Restart is one relay being started again at the end of a fault.
type Restart struct {
	Relay string
	Fault *history.Fault
}

// Restarts lists every restart on record.
func (n *Network) Restarts() (restarts []Restart) {
	for _, f := range n.restarted() {
		for _, relay := range f.relays {
			restarts = append(restarts, Restart{n.relays[relay].Name, f.Fault})
		}
	}
	return restarts
}

func (n *Network) restarted() []*fault {
	return Filter(n.faults, func(f *fault) bool { return f.restarts() && f.End != 0 })
}

// findReturns ends a restart's excuse at the relay's first header. The limit is for refusing,
// and a relay that answers is bound like any other. On its own disk it also votes at once.
func (n *Network) findReturns(h *history.History) {
	for _, f := range n.restarted() {
		f.backAt = map[int]history.Time{}
		for _, ask := range h.Asks {
			relay, known := n.numbers[ask.Relay]
			if known && ask.Sent > f.End && ask.Answered < cmp.Or(f.backAt[relay], f.possible.to) && Answered(ask) {
				f.backAt[relay] = ask.Answered
			}
		}
		if !f.losesDisk() {
			last := f.End
			for _, relay := range f.relays {
				last = max(last, cmp.Or(f.backAt[relay], f.possible.to))
			}
			f.possible.to = last
		}
	}
}

// listened reports whether a relay was connected to its beacon node for a whole span. A frozen one is, and finds the events when it wakes.
// Where a header was served a restart is no excuse, since a relay must ask before it serves.
func (n *Network) listened(relay int, during span, served bool) bool {
	return !slices.ContainsFunc(n.faults, func(f *fault) bool {
		deafens := f.restarts() && !served || f.Kind == history.FeedStall
		return deafens && during.overlaps(span{f.possible.from, cmp.Or(f.backAt[relay], f.possible.to)}) && slices.Contains(f.relays, relay)
	})
}

// allRestarting reports whether every relay of a region was down or starting at a moment.
func (n *Network) allRestarting(region string, at history.Time) bool {
	for relay := range n.relays {
		stopped := func(f *fault) bool {
			return f.restarts() && slices.Contains(f.relays, relay) && f.possible.from <= at && at <= cmp.Or(f.backAt[relay], f.possible.to)
		}
		if n.relays[relay].Region == region && !slices.ContainsFunc(n.faults, stopped) {
			return false
		}
	}
	return true
}

// findColdStarts marks the relays that lost their disks, and may have found no quorum to vouch for
// them. Such a voter waits for others, forfeits the open auctions and serves from two slots on.
func (n *Network) findColdStarts(run *history.Run) {
	for _, f := range n.restarted() {
		if !f.losesDisk() || f.End < run.Genesis || run.SlotDuration <= 0 {
			continue
		}
		around := n.During(run.SlotAt(f.possible.to), f.End, f.possible.to)
		if !slices.ContainsFunc(f.relays, func(relay int) bool { return !around.canCatchUp(relay) }) {
			continue
		}
		f.possible.to = n.endOfColdStart(f, RestartLimit+run.ClockUncertainty)
		f.resumesAt = run.SlotAt(f.possible.to) + 2
	}
}

// endOfColdStart returns the first moment by which each voter that lost its disk in a fault has
// been in touch for long enough with every voter, or with a quorum that has lost nothing.
func (n *Network) endOfColdStart(f *fault, enough time.Duration) history.Time {
	ends := Filter(n.faults, func(other *fault) bool { return other.End >= f.End })
	for _, last := range InOrder(ends, func(other *fault) history.Time { return other.End }) {
		by := last.End.Add(enough)
		c := n.under(span{last.End, by}, false, func(other *fault) bool { return other.Start <= by && cmp.Or(other.End, forever) > last.End })
		lostDisk := func(relay int) bool {
			return slices.ContainsFunc(n.faults, func(other *fault) bool {
				return other.losesDisk() && other.afflicts(relay) && other.possible.overlaps(span{f.Start, by})
			})
		}
		waits := func(relay int) bool {
			peers := c.standing(relay).peers
			missesVoter := slices.ContainsFunc(n.relays, func(r history.Relay) bool { return c.votes(n.numbers[r.Name]) && !peers[n.numbers[r.Name]] })
			return c.votes(relay) && (c.down[relay] || missesVoter && !c.quorum(func(peer int) bool { return peers[peer] && !lostDisk(peer) }))
		}
		if !slices.ContainsFunc(f.relays, waits) {
			return by
		}
	}
	return forever
}
