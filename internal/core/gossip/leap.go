package gossip

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// leapSlots is how far ahead of the chain's steady pace an auction may be on the word of clocks or nodes alone.
const leapSlots = 4

// pace is the last slot that opened when network time had it on sale. The monotonic clock counts on from there.
type pace struct {
	slot auction.Slot
	at   time.Duration
}

// mayOpen reports whether a slot's auction may move the window. That cannot be undone, so
// a slot which has come sooner than time allows needs both a quorum's clocks and a quorum's nodes.
func (g *Gossip) mayOpen(slot auction.Slot) bool {
	h := g.host
	if slot <= g.window.Newest() {
		return true
	}
	expected := h.SlotOnSale(h.NetworkTime)
	if g.pace.slot > 0 {
		expected = g.pace.slot + auction.Slot((h.Now-g.pace.at)/h.SlotDuration) //nolint:gosec // not negative
	}
	if slot > expected+leapSlots {
		return g.tips.QuorumIsIn(slot)
	}
	return g.tips.QuorumReaches(slot)
}

// keepPace notes the newest slot, if it is the one that network time has on sale.
func (g *Gossip) keepPace() {
	if h, newest := g.host, g.window.Newest(); newest > g.pace.slot && newest == h.SlotOnSale(h.NetworkTime) {
		g.pace = pace{newest, h.Now}
	}
}
