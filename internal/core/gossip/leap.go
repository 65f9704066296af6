package gossip

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// leapSlots is how far ahead of the chain's steady pace an auction may be.
const leapSlots = 4

// pace is the last slot that opened when network time had it on sale. The monotonic clock counts on from there.
type pace struct {
	slot auction.Slot
	at   time.Duration
}

// expected returns the latest slot that can be on sale, though the monotonic clock may be 1% slow.
func (p pace) expected(h *host.Host) auction.Slot {
	elapsed := h.Now - p.at
	return h.Cadence().SlotAt(h.SlotStart(p.slot) + elapsed + elapsed/50)
}

// mayOpen reports whether a slot's auction may move the window. That cannot be undone, so a slot which has come sooner
// than the pace allows never does. A relay with no pace yet has only network time, which a quorum's clocks and nodes may overrule.
func (g *Gossip) mayOpen(slot auction.Slot) bool {
	h := g.host
	if slot <= g.window.Newest() {
		return true
	}
	if g.pace.slot == 0 && slot > h.SlotOnSale(h.NetworkTime)+leapSlots {
		return g.tips.QuorumIsIn(slot)
	}
	return g.paceAllows(slot) && g.tips.QuorumReaches(slot)
}

func (g *Gossip) paceAllows(slot auction.Slot) bool {
	return g.pace.slot == 0 || slot <= g.pace.expected(g.host)+leapSlots
}

// isTimely reports whether a slot is within one of that on sale, by network time, and is not ahead of the pace.
func (g *Gossip) isTimely(slot auction.Slot) bool {
	onSale := g.host.SlotOnSale(g.host.NetworkTime)
	return slot <= onSale+1 && onSale <= slot+1 && g.paceAllows(slot)
}

// keepPace notes the newest slot, if it is the one that network time has on sale.
func (g *Gossip) keepPace() {
	if h, newest := g.host, g.window.Newest(); newest > g.pace.slot && newest == h.SlotOnSale(h.NetworkTime) {
		g.pace = pace{newest, h.Now}
	}
}
