package courier

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay of the first region sends each of its stripes to every other region and every neighbour, which is more
// than its interface takes while the upload lasts. The neighbours have a long link's time to spare, so they go last.

// neighboursWait covers a usual upload, and is less than the Grace after which a neighbour would ask for its pieces.
const neighboursWait = 15 * time.Millisecond

// heldBack is a neighbour's copy, which waits until its sender's manifest has passed, or else until it is due.
type heldBack struct {
	*Message
	from roster.RelayID
	due  time.Duration
}

// pass keeps a peer's chunk, and sends it on along its route.
func (c *Courier) pass(now time.Duration, from roster.RelayID, head Message, chunk *Chunk) {
	overtaken := slices.ContainsFunc(c.assemblies, func(a *assembly) bool { return a.origin == from && a.ref != nil })
	// A blob goes alone, by a relay that its manifest may never pass. Nor does that pass a forwarder that is no holder.
	mayWait := chunk.Manifest == nil && len(chunk.Route) > 1 && len(chunk.Pieces) > 1 && !overtaken && slices.Contains(chunk.Reaches, c.self)
	for _, m := range c.copies(head, *chunk, chunk.Route.Next(c.self)) {
		if mayWait && slices.Contains(chunk.Route[0], m.Chunk.Route.Head()) {
			c.held = append(c.held, heldBack{m, from, now + neighboursWait})
		} else {
			c.transmit(m)
		}
	}
	if chunk.Manifest != nil {
		c.release(func(h heldBack) bool { return h.from == chunk.Manifest.Origin })
	}
}

func (c *Courier) release(ready func(heldBack) bool) {
	c.held = slices.DeleteFunc(c.held, func(h heldBack) bool {
		if !ready(h) {
			return false
		}
		c.transmit(h.Message)
		return true
	})
}
