package courier

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
	"github.com/tollgate-relay/tollgate/internal/transport"
)

// maxCommon is several times the blobs that a slot brings. Past it they travel with
// their bids, so a builder with endless new ones cannot flood every voter.
const maxCommon = 96

// Route lists the relays that are to get a bundle, a group for each region, the
// sender's first. One relay of each group gets it, and passes it to the rest.
type Route [][]roster.RelayID

// Turned returns the route with each group led by its nth relay. Bundles that
// take different turns load different network interfaces.
func (r Route) Turned(n int) Route {
	turned := make(Route, len(r))
	for i, group := range r {
		at := n % len(group)
		turned[i] = slices.Concat(group[at:], group[:at])
	}
	return turned
}

// Share sends a piece that many bids will have along a route, unless it is common already.
func (c *Courier) Share(slot auction.Slot, piece payload.Piece, route Route) {
	c.mu.Lock()
	fresh := c.cache.makeCommon(slot, piece.Name)
	c.mu.Unlock()
	if b := (&bundle{Slot: slot, Route: route, Common: true}); fresh {
		c.enqueue(c.receiving, len(piece.Data), func() { c.passOn(c.self, b, payload.Payload{piece}) })
	}
}

// Shared notes that another relay has shared pieces, so that shipments need only name them.
func (c *Courier) Shared(slot auction.Slot, names ...auction.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		c.cache.makeCommon(slot, name)
	}
}

// Scatter cuts a payload's new pieces into stripes, if they are many, and sends each
// along its own turn of a route. No relay then has to send the whole to several
// others, one after another. Shipments that follow need only name the pieces.
func (c *Courier) Scatter(ref auction.Ref, route Route) {
	c.enqueue(c.sending, 1, func() {
		for i, stripe := range c.stripes(ref, route) {
			b := &bundle{Slot: ref.Slot, Route: route.Turned(i)}
			if first := b.Route[0][0]; first == c.self {
				c.fanOut(c.self, b, stripe)
			} else {
				c.sendBundle(first, b, stripe)
			}
		}
	})
}

// stripes divides the pieces that a route lacks evenly among its first group.
func (c *Courier) stripes(ref auction.Ref, route Route) []payload.Payload {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.cache.whole(ref)
	if e == nil {
		return nil
	}
	farthestLead := e.slot.peer(route[len(route)-1][0])
	var lacking payload.Payload
	for _, p := range e.pieces {
		if p.peers&farthestLead == 0 && !c.cache.isCommon(ref.Slot, p.Name) {
			lacking = append(lacking, p.Piece)
		}
	}
	size := lacking.Size()
	if size < scatterFrom {
		return nil
	}
	e.slot.sentTo(lacking, route)
	stripes, before := make([]payload.Payload, len(route[0])), 0
	for _, p := range lacking {
		i := before * len(stripes) / (size + 1)
		stripes[i], before = append(stripes[i], p), before+len(p.Data)
	}
	return slices.DeleteFunc(stripes, func(stripe payload.Payload) bool { return stripe == nil })
}

func (c *Courier) receiveBundle(from roster.RelayID, b *bundle, data []byte) {
	items, err := parseManifest(b.Manifest, data)
	if err != nil || len(items) == 0 || slices.ContainsFunc(items, func(i item) bool { return i.source != carried }) {
		c.dropped.Add(1)
		return
	}
	pieces := make(payload.Payload, len(items))
	for i := range items {
		pieces[i] = items[i].piece()
	}
	c.passOn(from, b, pieces)
}

// passOn caches a bundle and sends it further. Several regions may share a piece
// at once, and only the first copy to arrive goes on.
func (c *Courier) passOn(from roster.RelayID, b *bundle, pieces payload.Payload) {
	// A bundle is cached, and ages, as a payload of its own.
	root := pieces.Root()
	holder := &auction.Bid{ID: root, Key: auction.Key{Slot: b.Slot}, Root: root}
	c.mu.Lock()
	seen := c.cache.find(holder.Ref()) != nil
	c.mu.Unlock()
	if !b.Last && (!seen || !b.Common) {
		c.fanOut(from, b, pieces)
	}
	c.mu.Lock()
	e := c.cache.add(holder, pieces)
	e.slot.sentTo(pieces, b.Route)
	if b.Common {
		c.cache.makeCommon(b.Slot, pieces[0].Name)
	}
	c.mu.Unlock()
	c.settle(b.Slot)
}

// fanOut sends a bundle to the other regions first, as those have the least time to spare.
func (c *Courier) fanOut(from roster.RelayID, b *bundle, pieces payload.Payload) {
	for i, group := range b.Route[1:] {
		c.sendBundle(group[0], &bundle{Slot: b.Slot, Route: b.Route[i+1 : i+2], Common: b.Common}, pieces)
	}
	for _, neighbour := range b.Route[0] {
		if neighbour != c.self && neighbour != from {
			c.sendBundle(neighbour, &bundle{Slot: b.Slot, Route: b.Route[:1], Common: b.Common, Last: true}, pieces)
		}
	}
}

func (c *Courier) sendBundle(to roster.RelayID, b *bundle, pieces payload.Payload) {
	var writer manifestWriter
	for _, p := range pieces {
		writer.carry(p.Data)
	}
	b.Manifest = writer.manifest()
	c.network.SendBulk(to, transport.Courier, writer.parts(message{Bundle: b}), transport.Normal)
}

// sentTo records that pieces in the cache are on their way to a route.
func (s *slotCache) sentTo(pieces payload.Payload, route Route) {
	var peers peerSet
	for _, id := range slices.Concat(route...) {
		peers |= s.peer(id)
	}
	for _, p := range pieces {
		s.pieces[p.Name].peers |= peers
	}
}

// makeCommon records that every voter has a piece, or soon will. It reports whether that is news.
func (c *cache) makeCommon(slot auction.Slot, name auction.Hash) bool {
	if c.isCommon(slot, name) || len(c.common[slot]) == maxCommon {
		return false
	}
	if c.common[slot] == nil {
		c.common[slot] = map[auction.Hash]bool{}
	}
	c.common[slot][name] = true
	return true
}

func (c *cache) isCommon(slot auction.Slot, name auction.Hash) bool { return c.common[slot][name] }
