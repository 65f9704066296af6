package transfer

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// maxCommon is several times the blobs that a slot brings. Past it they travel with
	// their bids, so a builder with endless new ones cannot flood every voter.
	maxCommon = 96
	// stripeFrom is how many new bytes are worth the extra messages of stripes.
	stripeFrom = 512 << 10
)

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

// Scatter sends a route the pieces that it lacks, so that a shipment which follows need
// only name them. From stripeFrom bytes up they go in stripes, each on its own turn of the
// route, so that no relay sends the whole several times over. Fewer are sent only if
// slow checks will delay the shipment, since it could otherwise carry them just as soon.
func (c *Courier) Scatter(slot auction.Slot, pieces payload.Payload, route Route, delayed bool) {
	c.enqueue(c.sending, 1, func() {
		lacking := c.lackedBy(route[len(route)-1][0], slot, pieces)
		switch {
		case lacking.Size() >= stripeFrom:
			for i, stripe := range cutStripes(lacking, len(route[0])) {
				c.dispatch(&bundle{Slot: slot, Route: route.Turned(i)}, stripe)
			}
		case delayed && len(lacking) > 0:
			for _, group := range slices.Backward(route) {
				c.dispatch(&bundle{Slot: slot, Route: Route{group}}, lacking)
			}
		default:
			return
		}
		c.keepBundle(&bundle{Slot: slot, Route: route}, lacking)
	})
}

func (c *Courier) lackedBy(peer roster.RelayID, slot auction.Slot, pieces payload.Payload) payload.Payload {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.cache.slots[slot]
	if s == nil {
		return pieces
	}
	bit := s.peer(peer)
	return slices.DeleteFunc(slices.Clone(pieces), func(p payload.Piece) bool {
		cached := s.pieces[p.Name]
		return cached != nil && cached.peers&bit != 0
	})
}

// cutStripes divides pieces into at most count runs of about equal size.
func cutStripes(pieces payload.Payload, count int) []payload.Payload {
	stripes, size, before := make([]payload.Payload, count), pieces.Size(), 0
	for _, p := range pieces {
		i := before * count / (size + 1)
		stripes[i], before = append(stripes[i], p), before+len(p.Data)
	}
	return slices.DeleteFunc(stripes, func(stripe payload.Payload) bool { return stripe == nil })
}

// dispatch hands a bundle to the first relay of its route.
func (c *Courier) dispatch(b *bundle, pieces payload.Payload) {
	if first := b.Route[0][0]; first == c.self {
		c.fanOut(c.self, b, pieces)
	} else {
		c.sendBundle(first, b, pieces)
	}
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

// passOn sends a bundle further, and keeps it. Several regions may share a piece at
// once, and only the first copy to arrive goes on.
func (c *Courier) passOn(from roster.RelayID, b *bundle, pieces payload.Payload) {
	c.mu.Lock()
	repeat := b.Common && c.cache.find(standIn(b.Slot, pieces).Ref()) != nil
	c.mu.Unlock()
	if !b.Last && !repeat {
		c.fanOut(from, b, pieces)
	}
	c.keepBundle(b, pieces)
	c.settle(b.Slot)
}

// keepBundle caches a bundle, and records that its route has it.
func (c *Courier) keepBundle(b *bundle, pieces payload.Payload) {
	bid := standIn(b.Slot, pieces)
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.cache.add(bid, pieces)
	var peers peerSet
	for _, id := range slices.Concat(b.Route...) {
		peers |= e.slot.peer(id)
	}
	for _, p := range e.pieces {
		p.peers |= peers
	}
	if b.Common {
		c.cache.makeCommon(b.Slot, pieces[0].Name)
	}
}

// standIn is the bid under which a bundle is cached, so that it ages like any payload.
func standIn(slot auction.Slot, pieces payload.Payload) *auction.Bid {
	root := pieces.Root()
	return &auction.Bid{ID: root, Key: auction.Key{Slot: slot}, Root: root}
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
