// Package netclock estimates network time, the median of the voters' wall
// clocks, so that one relay's wrong clock does not make it disagree with the rest.
//
// An exchange does not show how its round trip was split, so it gives only a range for the peer's clock.
// A relay leaves its own wall clock only when the ranges speak against it. So no link can move a right clock among right clocks.
// They may then hide a wrong one, so a deadline that must not be crossed also allows for Doubt.
package netclock

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// A wall clock this close to the median is trusted over it, since NTP is
	// more exact than an estimate taken across lopsided routes.
	trustWithin = 3 * time.Millisecond
	sampleLife  = 2 * time.Second
	// An exchange slower than this sat in a queue, and says little about the time.
	slowestExchange = 500 * time.Millisecond
	reviseEvery     = 50 * time.Millisecond
	// Two halves of the voters that are further apart than tieBeyond cannot both be right.
	tieBeyond = 50 * time.Millisecond
	// maxDoubt is more than the longest even link, of 180 ms there and back, can hide.
	maxDoubt = 100 * time.Millisecond
	// A monotonic clock is out by at most one part in driftRatio.
	driftRatio = 100
)

// sample is a peer's wall clock, held as an offset from the local monotonic
// clock so that a step of the local wall clock does not spoil it.
type sample struct {
	peer      roster.RelayID
	offset    time.Duration
	roundTrip time.Duration
	takenAt   time.Duration
	// heardAt is the latest exchange, kept or not.
	heardAt time.Duration
	// doubt is the peer's own, if the reading was its network time.
	doubt message.TimeDoubt
}

// margin is how far the peer's clock may be from offset: all of the exchange may have been spent on one leg.
func (s sample) margin() time.Duration { return s.roundTrip/2 + trustWithin }

func (s sample) allows(offset time.Duration) bool { return (offset - s.offset).Abs() <= s.margin() }

// isNear also allows what no link could show.
func (s sample) isNear(offset time.Duration) bool {
	return (offset - s.offset).Abs() <= s.margin()+tieBeyond
}

// Skew is how far a peer's wall clock is ahead of network time.
type Skew struct {
	Peer  roster.RelayID
	Ahead time.Duration
}

// Clock combines samples of peers' clocks.
type Clock struct {
	voter     bool
	samples   []sample
	median    time.Duration
	doubt     message.TimeDoubt
	revisedAt time.Duration
	known     bool
	// expected settles a tie between two halves of the voters. It is the last median that
	// peers had a say in, so a clock that steps does not carry the time with it.
	expected *time.Duration
	// settled is set once a median has rested on more than a choice between two.
	settled bool
	// guide is the peer whose network time settles a tie, so that both halves settle it alike.
	guide *guide
	// held is the last median that rested on samples.
	held *reading
	// samples are chosen from these two.
	direct, rough []sample
	// silent has each voter's last sample to expire.
	silent         []sample
	quorumAt       time.Duration
	hasHeardQuorum bool
}

// reading is network time as an offset from the monotonic clock.
type reading struct{ offset, at time.Duration }

type guide struct {
	peer            roster.RelayID
	settled         bool
	offset, heardAt time.Duration
}

// New returns a clock that follows the local wall clock until it has samples.
func New(voter bool) *Clock { return &Clock{voter: voter} }

// Expect says roughly what time it is by some other source, until peers have been heard.
func (c *Clock) Expect(now, wall time.Duration) { c.expected = new(wall - now) }

// Sample records that a peer's clock read wall between askedAt and now.
func (c *Clock) Sample(peer roster.RelayID, wall, askedAt, now time.Duration) {
	c.direct = c.with(c.direct, peer, wall, askedAt, now)
}

// SampleRoughly is Sample for an exchange that was longer one way. It still shows a clock that is far out.
func (c *Clock) SampleRoughly(peer roster.RelayID, wall, askedAt, now time.Duration) {
	c.rough = c.with(c.rough, peer, wall, askedAt, now)
}

func (c *Clock) with(samples []sample, peer roster.RelayID, wall, askedAt, now time.Duration) []sample {
	roundTrip := now - askedAt
	if roundTrip > slowestExchange {
		return samples
	}
	s := sample{peer: peer, offset: wall + roundTrip/2 - now, roundTrip: roundTrip, takenAt: now, heardAt: now}
	i := indexOf(samples, peer)
	if i < 0 {
		c.known = false
		return append(samples, s)
	}
	// The quickest exchange is the most exact. A slower one replaces it only if
	// the two cannot both be right, or the old one has had time to drift.
	held := samples[i]
	contradicts := (s.offset - held.offset).Abs() > (s.roundTrip+held.roundTrip)/2
	if contradicts || s.roundTrip <= held.roundTrip+(now-held.takenAt)/1000 {
		samples[i] = s
	}
	samples[i].heardAt = now
	c.known = c.known && (c.voter || !contradicts) // each level of followers would add its own wait
	return samples
}

// HeardQuorum says as of when a quorum was last heard, directly or not.
func (c *Clock) HeardQuorum(at time.Duration) { c.quorumAt, c.hasHeardQuorum = at, true }

// Inherit records a doubt that a follower's source has about the time that it has just given.
func (c *Clock) Inherit(peer roster.RelayID, doubt message.TimeDoubt) {
	for _, samples := range [...][]sample{c.direct, c.rough} {
		if i := indexOf(samples, peer); i >= 0 {
			samples[i].doubt = doubt
		}
	}
}

func indexOf(samples []sample, peer roster.RelayID) int {
	return slices.IndexFunc(samples, func(held sample) bool { return held.peer == peer })
}

// Settled reports whether this clock has had more to go by than its own guess.
func (c *Clock) Settled() bool { return c.settled }

// Consult records that a voter's network time was theirs at an instant. Ties
// are settled by the first in the roster of the settled voters, or else of all.
func (c *Clock) Consult(peer, self roster.RelayID, settled bool, theirs, at time.Duration) {
	outranks := func(other roster.RelayID, otherSettled bool) bool {
		return settled && !otherSettled || settled == otherSettled && peer < other
	}
	g := c.guide
	switch {
	case outranks(self, c.settled) && (g == nil || g.peer == peer || outranks(g.peer, g.settled)):
		c.guide = &guide{peer, settled, theirs - at, at}
	case g != nil && g.peer == peer:
		c.guide = nil
	}
}

// Now returns network time, given the local monotonic and wall clocks.
func (c *Clock) Now(now, wall time.Duration) time.Duration {
	own := wall - now
	if !c.known || now-c.revisedAt >= reviseEvery {
		c.revise(now, own)
	}
	if (own - c.median).Abs() <= trustWithin {
		return wall
	}
	return now + c.median
}

func (c *Clock) revise(now, own time.Duration) {
	c.choose(now, own)
	if c.guide != nil && now-c.guide.heardAt > sampleLife {
		c.guide = nil
	}
	if len(c.samples) > 0 {
		estimate := c.estimate(own)
		if c.isOutvoted(estimate, own) {
			estimate, c.expected = c.held.offset, &c.held.offset
		}
		c.held = &reading{estimate, now}
	}
	c.median, c.revisedAt, c.known = c.keptTime(now, own), now, true
	c.doubt = message.TimeDoubt{}
	c.allowFor(c.otherReading(own))
	if !c.voter && len(c.samples) > 0 {
		source := c.bestSource()
		c.allowFor(source.offset - source.doubt.Earlier)
		c.allowFor(source.offset + source.doubt.Later)
	}
}

// choose picks the samples that have a say.
func (c *Clock) choose(now, own time.Duration) {
	isOld := func(s sample) bool {
		old := now-s.heardAt > sampleLife
		if old && c.voter {
			c.silent = append(slices.DeleteFunc(c.silent, func(last sample) bool { return last.peer == s.peer }), s)
		}
		return old
	}
	c.direct, c.rough, c.samples = slices.DeleteFunc(c.direct, isOld), slices.DeleteFunc(c.rough, isOld), c.samples[:0]
	// The few that a voter hears while it is cut off may share its wrong clock.
	if c.voter && c.hasHeardQuorum && now-c.quorumAt > sampleLife/2 {
		return
	}
	c.samples = append(c.samples, c.direct...)
	for _, s := range c.rough {
		if indexOf(c.direct, s.peer) < 0 {
			c.samples = append(c.samples, s)
		}
	}
	// A follower needs one source, and a voter most of those that it hears, or all if their clocks differ.
	differ := slices.ContainsFunc(c.samples, func(s sample) bool { return !s.isNear(own) })
	if direct := len(c.direct); !c.voter && direct > 0 || 2*direct > len(c.samples) && !differ {
		c.samples = c.samples[:direct]
	}
}

// isOutvoted reports whether an estimate is a leap that most voters would deny, counting the last clocks of those that are silent.
// Some clock that is heard must still deny it, or a quorum could never mend clocks that were all wrong.
func (c *Clock) isOutvoted(estimate, own time.Duration) bool {
	if c.held == nil || len(c.silent) == 0 || (estimate-c.held.offset).Abs() <= maxDoubt {
		return false
	}
	var denying, agreeing, silent int
	for _, s := range append(slices.Clip(c.samples), sample{offset: own}) {
		if s.isNear(estimate) {
			agreeing++
		} else if s.isNear(c.held.offset) {
			denying++
		}
	}
	for _, s := range c.silent {
		if indexOf(c.samples, s.peer) < 0 && s.isNear(c.held.offset) && !s.isNear(estimate) {
			silent++
		}
	}
	return denying > 0 && silent > 0 && denying+silent > agreeing
}

// keptTime does not take silence for agreement: a clock that peers have shown to be wrong, or that has stepped since, stays unused.
func (c *Clock) keptTime(now, own time.Duration) time.Duration {
	if c.held == nil || (own-c.held.offset).Abs() <= (now-c.held.at)/driftRatio {
		return own
	}
	return c.held.offset
}

func (c *Clock) allowFor(other time.Duration) {
	if later := min(max(other-c.median, -maxDoubt), maxDoubt); later.Abs() > trustWithin {
		c.doubt = message.TimeDoubt{Earlier: max(c.doubt.Earlier, -later), Later: max(c.doubt.Later, later)}
	}
}

// Doubt returns how much earlier or later than Now it may be, if the links are even and it is a clock that misleads.
func (c *Clock) Doubt() message.TimeDoubt { return c.doubt }

func (c *Clock) otherReading(own time.Duration) time.Duration {
	switch {
	case len(c.samples) == 0:
		return c.median
	case c.voter:
		lower, upper := c.middle(own)
		switch {
		case upper-lower > maxDoubt: // no link hides so much, and the tie has been settled
			return min(max(c.median, lower), upper)
		case c.median-lower > upper-c.median:
			return lower
		}
		return upper
	case c.median != own && (own-c.median).Abs() <= maxDoubt:
		return own // its source may have kept a wrong clock
	}
	return c.bestSource().offset
}

// middle returns the two middle clocks, or the one twice, if every link is even.
func (c *Clock) middle(own time.Duration) (lower, upper time.Duration) {
	offsets := append(make([]time.Duration, 0, len(c.samples)+1), own)
	for _, s := range c.samples {
		offsets = append(offsets, s.offset)
	}
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
}

func (c *Clock) estimate(own time.Duration) time.Duration {
	if !c.voter {
		if source := c.bestSource(); !source.allows(own) {
			return source.offset
		}
		return own
	}
	if c.bearsOut(own) {
		c.settled, c.expected = true, &own
		return own
	}
	lower, median := c.middle(own)
	expected, isTie := *cmp.Or(c.expected, &own), median-lower > tieBeyond
	if isTie && c.guide != nil {
		expected = c.guide.offset
	}
	c.settled = c.settled || !isTie || c.guide != nil && c.guide.settled
	if (lower - expected).Abs() < (median - expected).Abs() {
		median = lower
	}
	c.expected = &median
	return median
}

// bearsOut reports whether most voters' clocks may read the same as this one, and no other reading fits more of them.
func (c *Clock) bearsOut(own time.Duration) bool {
	all := append(slices.Clip(c.samples), sample{offset: own})
	support := func(offset time.Duration) (count int) {
		for _, s := range all {
			if s.allows(offset) {
				count++
			}
		}
		return count
	}
	forOwn := support(own)
	if forOwn == len(all) {
		return true
	}
	// Support peaks where some range begins.
	return 2*forOwn > len(all) && !slices.ContainsFunc(all, func(s sample) bool {
		rival := s.offset - s.margin()
		return (rival-own).Abs() > trustWithin && support(rival) > forOwn
	})
}

// bestSource picks among a follower's samples. They are medians already, so the most exact
// is best, unless the follower has stopped asking that relay and would miss a correction.
func (c *Clock) bestSource() sample {
	best := slices.MaxFunc(c.samples, func(a, b sample) int { return cmp.Compare(a.heardAt, b.heardAt) })
	inUseSince := best.heardAt - slowestExchange
	for _, s := range c.samples {
		if s.heardAt >= inUseSince && s.roundTrip < best.roundTrip {
			best = s
		}
	}
	return best
}

// Skewed returns the peers whose clocks are surely out by more than limit, even if
// all of an exchange's time was spent on one leg.
func (c *Clock) Skewed(limit time.Duration) (skews []Skew) {
	for _, s := range c.samples {
		if ahead := s.offset - c.median; ahead.Abs() > limit+s.roundTrip/2 {
			skews = append(skews, Skew{Peer: s.peer, Ahead: ahead})
		}
	}
	return skews
}
