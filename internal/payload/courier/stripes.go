package courier

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// A relay of the first region is on every region's way, so no further region can stand in for it. But it is close, so
// a stripe's origin soon knows that it has stalled, and sends its stripes by the others. See journal/stalled-holders.md.

// A forwarder has waitFactor times as long as any has lately taken to confirm a stripe. leastWait allows for a report that waits for a ride.
const leastWait, waitFactor = 15 * time.Millisecond, 2

// A chunk of up to fewPieces has runs of one builder's list or transactions, which other builders' bids do not share.
const fewPieces = 16

// handover is a stripe that its first forwarder has yet to confirm.
type handover struct {
	*Message
	at time.Duration
}

func (h *handover) forwarder() roster.RelayID { return h.Chunk.Route.Head() }

// stripes is what an origin knows of its forwarders.
type stripes struct {
	turn int
	// neighbours may forward for one slot, whether or not they are holders. The next may have another roster.
	neighbours []roster.RelayID
	slot       auction.Slot
	// handed are oldest first. Only the oldest is timed, from no sooner than firstSince, as the others may be queued behind it.
	handed     []*handover
	firstSince time.Duration
	// slowest is the longest that a confirmation has lately taken, and zero until one has come.
	slowest time.Duration
	// stalled has the stripes that have gone another way. Their forwarders get no more until they answer.
	stalled []*handover
}

func (s *stripes) isStalled(relay roster.RelayID) bool {
	return slices.ContainsFunc(s.stalled, func(h *handover) bool { return h.forwarder() == relay })
}

// nextStripe returns a placement with the next forwarders at the heads of its groups.
func (c *Courier) nextStripe(to placement.Placement) placement.Placement {
	// This relay has a whole copy to send already, so it passes on no stripe if a neighbour can.
	if len(to) > 0 && len(to[0]) > 1 {
		to = to.Without(c.self)
	}
	c.stripes.turn++
	stripe := to.Stripe(c.stripes.turn)
	if len(to) > 0 && c.stripes.isStalled(stripe.Head()) {
		if prompt := slices.DeleteFunc(slices.Clone(to[0]), c.stripes.isStalled); len(prompt) > 0 {
			return stripe.Through(prompt[c.stripes.turn/len(to[0])%len(prompt)])
		}
	}
	return stripe
}

// SetNeighbours names the relays of this one's region that may forward its stripes.
func (c *Courier) SetNeighbours(slot auction.Slot, relays []roster.RelayID) {
	c.stripes.slot, c.stripes.neighbours = slot, relays
}

// routeOf is nextStripe, but gives neighbours that are not holders their turns. Only a holder knows what other
// entry relays have sent, and leaves that out. So the rest get only large pieces that no other relay is known to have.
func (c *Courier) routeOf(slot auction.Slot, to placement.Placement, chunk payload.Payload) placement.Placement {
	route, s := c.nextStripe(to), &c.stripes
	known := func(r *record) bool { return r != nil && len(r.at) > 0 }
	if slot != s.slot || len(route) < 2 || len(chunk) > fewPieces || slices.ContainsFunc(c.findAll(slot, keysOf(chunk)), known) {
		return route
	}
	if able := slices.DeleteFunc(slices.Clone(s.neighbours), func(id roster.RelayID) bool { return id == c.self || s.isStalled(id) }); len(able) > len(route[0]) {
		return route.Through(able[s.turn%len(able)])
	}
	return route
}

// transmit sends a chunk, and times it if other regions wait for a forwarder that another could replace.
func (c *Courier) transmit(m *Message) {
	if route := m.Chunk.Route; len(route) == 1 || len(route[0]) == 1 {
		c.outside.Transmit(route.Head(), m, nil)
		return
	}
	h := &handover{m, c.outside.Now()}
	c.stripes.handed = append(c.stripes.handed, h)
	c.outside.Transmit(h.forwarder(), m, func(now time.Duration) { c.stripes.confirmed(now, h) })
}

func (s *stripes) confirmed(now time.Duration, h *handover) {
	took := now - h.at
	if slices.Contains(s.stalled, h) { // it may only have been slow
		took = min(took, s.wait())
	}
	s.slowest = max(took, s.slowest-s.slowest/16)
	if len(s.handed) > 0 && s.handed[0] == h {
		s.firstSince = now
	}
	is := func(other *handover) bool { return other == h }
	s.handed, s.stalled = slices.DeleteFunc(s.handed, is), slices.DeleteFunc(s.stalled, is)
}

func (s *stripes) wait() time.Duration { return max(leastWait, waitFactor*s.slowest) }

// dueAt returns when the oldest stripe's forwarder is overdue.
func (s *stripes) dueAt() time.Duration {
	if len(s.handed) == 0 || s.slowest == 0 {
		return math.MaxInt64
	}
	return max(s.handed[0].at, s.firstSince) + s.wait()
}

// passStalled gives the stripes of a forwarder that is overdue to the others.
func (c *Courier) passStalled(now time.Duration) {
	s := &c.stripes
	if now < s.dueAt() {
		return
	}
	// If another is overdue too then the load is to blame, or this relay, and more would add to that.
	late := s.handed[0].forwarder()
	if s.firstSince = now; slices.ContainsFunc(s.handed, func(h *handover) bool { return h.forwarder() != late && now-h.at >= s.wait() }) {
		return
	}
	handed := s.handed
	s.handed = slices.DeleteFunc(slices.Clone(handed), func(h *handover) bool { return h.forwarder() == late })
	for _, h := range handed {
		if h.forwarder() != late {
			continue
		}
		if s.stalled = append(s.stalled, h); slices.ContainsFunc(h.Chunk.Route[0], func(id roster.RelayID) bool { return !s.isStalled(id) }) {
			m, chunk := *h.Message, *h.Chunk
			m.Chunk, chunk.Route = &chunk, c.nextStripe(chunk.Route.Without(late))
			c.Counts.Rerouted++
			c.transmit(&m)
		}
	}
}
