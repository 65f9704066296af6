package evidence

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const defaultFeedDelay = 100 * time.Millisecond

// Chain answers questions about what each region's feed had announced.
type Chain struct {
	network *Network
	skew    time.Duration
	// delay is how long after an event a relay has certainly read it.
	delay time.Duration
	// opened[slot and parent][region] is when the feed first announced the auction.
	opened map[history.Key]map[string]history.Time
	// slotOpened[slot][region] is the same for any parent.
	slotOpened map[uint64]map[string]history.Time
	absences   map[history.Hash][]*absence
	// events has each parent's, in time order.
	events map[history.Hash][]*history.ChainEvent
	// heard has the auctions that were announced while some relay listened. A relay can only say of the others that they have no bid.
	heard map[history.Key]bool
}

// absence is a time for which one feed had a parent off the chain.
type absence struct {
	*history.ChainEvent
	until history.Time
}

func newChain(h *history.History, network *Network) *Chain {
	c := &Chain{
		network: network, skew: h.Run.ClockUncertainty,
		delay:      cmp.Or(h.Run.FeedDelay, defaultFeedDelay) + h.Run.ClockUncertainty,
		opened:     make(map[history.Key]map[string]history.Time),
		slotOpened: make(map[uint64]map[string]history.Time),
		absences:   make(map[history.Hash][]*absence),
		events:     make(map[history.Hash][]*history.ChainEvent),
		heard:      make(map[history.Key]bool),
	}
	for _, event := range InOrder(h.ChainEvents, func(e *history.ChainEvent) history.Time { return e.At }) {
		c.events[event.Parent] = append(c.events[event.Parent], event)
		if event.Kind == history.Abandoned {
			c.absences[event.Parent] = append(c.absences[event.Parent], &absence{event, forever})
			continue
		}
		for _, a := range c.absences[event.Parent] {
			if a.Region == event.Region {
				a.until = min(a.until, event.At)
			}
		}
		if event.Kind == history.Opened {
			c.heard[event.Key] = c.heard[event.Key] || !network.allRestarting(event.Region, event.At)
			noteFirst(c.opened, event.Key, event)
			noteFirst(c.slotOpened, event.Slot, event)
		}
	}
	return c
}

func noteFirst[K comparable](firsts map[K]map[string]history.Time, key K, event *history.ChainEvent) {
	if firsts[key] == nil {
		firsts[key] = make(map[string]history.Time)
	}
	firsts[key][event.Region] = cmp.Or(firsts[key][event.Region], event.At)
}

// Disputed reports whether any feed had the parent off the chain between two moments.
func (c *Chain) Disputed(parent history.Hash, from, to history.Time) bool {
	return len(c.disputers(parent, from, to)) > 0
}

// disputers is the set of regions whose feeds had the parent off the chain between two moments.
func (c *Chain) disputers(parent history.Hash, from, to history.Time) map[string]bool {
	regions := make(map[string]bool)
	for _, a := range c.absences[parent] {
		if (span{a.At, a.until}).overlaps(span{from.Add(-c.skew), to.Add(c.skew)}) {
			regions[a.Region] = true
		}
	}
	return regions
}

// mayDoubt reports whether a relay had grounds to hold a parent abandoned: its own
// feed said so, or most did. A minority's word is enough only while a fault may
// keep the relay from hearing the rest.
func (c *Chain) mayDoubt(relay string, key history.Key, from, to history.Time) bool {
	disputers := c.disputers(key.Parent, from, to)
	return len(disputers) > 0 && (disputers[c.network.Region(relay)] ||
		c.network.most(func(region string) bool { return disputers[region] }) ||
		!c.network.During(key.Slot, from, to).Healthy())
}

// Live reports whether the relay must have known of the auction, and had no grounds
// to doubt its parent, for the whole of a call. With no feed on record, the
// relay's word is taken for it.
func (c *Chain) Live(call *history.Call, key history.Key) bool {
	if len(c.opened) == 0 {
		code := auction.Code(call.Outcome)
		return code != auction.UnknownParent && code != auction.AbandonedParent
	}
	openedBy := func(t history.Time) func(string) bool {
		return func(region string) bool {
			at := c.opened[key][region]
			return at != 0 && at <= t
		}
	}
	read := call.Sent.Add(-c.delay)
	known := c.network.most(openedBy(read.Add(-Grace)))
	if !known && c.network.most(openedBy(read)) {
		known = openedBy(read)(c.network.Region(call.Relay))
	}
	return known && !c.mayDoubt(call.Relay, key, read.Add(-Grace), call.Answered)
}

// Abandonment returns the events which prove that the relay knew the parent to be
// abandoned for the whole of a call: its own feed's, or a quorum's from Grace earlier.
func (c *Chain) Abandonment(call *history.Call, key history.Key, served bool) []history.Record {
	neverHeard := len(c.opened[key]) > 0 && !c.heard[key]
	if len(c.absences[key.Parent]) == 0 || neverHeard && call.Outcome == history.NoBid {
		return nil
	}
	read := call.Sent.Add(-c.delay)
	if relay, known := c.network.numbers[call.Relay]; known {
		if event := c.seenBy(relay, key, span{read, call.Answered}, served); event != nil {
			return []history.Record{event}
		}
	}
	var events []history.Record
	quorum := c.network.During(key.Slot, call.Sent, call.Answered).quorum(func(voter int) bool {
		event := c.seenBy(voter, key, span{read.Add(-Grace), call.Answered}, served)
		if event != nil && !slices.Contains(events, history.Record(event)) {
			events = append(events, event)
		}
		return event != nil
	})
	if !quorum {
		return nil
	}
	return events
}

// seenBy returns the event by which a relay's feed had the parent off the chain
// for a whole window, provided that the relay was listening then and its feed had a say.
// A relay that was down at the event itself must have asked since.
func (c *Chain) seenBy(relay int, key history.Key, window span, served bool) *history.ChainEvent {
	region := c.network.relays[relay].Region
	window.to = window.to.Add(c.skew)
	if c.network.noExcuses && served {
		if event := c.said(region, key, window, history.Abandoned); event != nil {
			return event
		}
	}
	for _, a := range c.absences[key.Parent] {
		if a.Region == region && a.Slot == key.Slot && (span{a.At, a.until}).covers(window) &&
			c.network.listened(relay, window, served) && !c.leftBehind(region, key.Slot, window.to) {
			return a.ChainEvent
		}
	}
	return nil
}

// said returns a feed's last word on an auction, if that was of some kinds for a whole span.
func (c *Chain) said(region string, key history.Key, during span, kinds ...history.ChainEventKind) (last *history.ChainEvent) {
	for _, event := range c.events[key.Parent] {
		switch {
		case event.At > during.to || event.Region != region || event.Kind == history.Opened && event.Slot != key.Slot:
		case !slices.Contains(kinds, event.Kind):
			last = nil
		case event.At <= during.from:
			last = event
		}
	}
	return last
}

// OpenAtMost reports whether most feeds had an auction open from one moment to another.
func (c *Chain) OpenAtMost(key history.Key, from, to history.Time) bool {
	return c.network.most(func(region string) bool {
		return c.said(region, key, span{from, to}, history.Opened, history.Revived) != nil
	})
}

// Undisputed reports whether every feed had an auction open during a call, and for long enough before it for all relays to know.
func (c *Chain) Undisputed(call *history.Call, key history.Key) bool {
	for region := range c.network.regions {
		if c.said(region, key, span{call.Sent.Add(-Grace - c.delay), call.Answered.Add(c.skew)}, history.Opened, history.Revived) == nil {
			return false
		}
	}
	return true
}

// leftBehind reports whether another feed had moved on to a slot that this one had not.
func (c *Chain) leftBehind(region string, slot uint64, by history.Time) bool {
	for _, s := range []uint64{slot, slot + 1} {
		own := cmp.Or(c.slotOpened[s][region], forever)
		for _, at := range c.slotOpened[s] {
			if at <= by && own > by {
				return true
			}
		}
	}
	return false
}
