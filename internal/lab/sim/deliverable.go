package sim

import (
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Backed is that no header is signed while the network knows that it could not publish its block.
const Backed Property = "P4-backed"

// suffices reports whether the relays whose beacon nodes work are enough for one relay to sign a header.
func (w *world) suffices(p *process, slot auction.Slot, works group) bool {
	if w.inGloas(slot) {
		return w.isQuorum(works)
	}
	return works(p.relay) || slices.ContainsFunc(w.named(w.roster.AllVoters()), works)
}

// rightlyUnbacked reports whether a header was refused for want of beacon nodes, and the relay may believe so.
func (w *world) rightlyUnbacked(p *process, slot auction.Slot, refusal *auction.Refusal) bool {
	return strings.Contains(refusal.Detail, "a working beacon node") && !w.canDeliver(p, slot)
}

// canDeliver reports whether a relay has had time to learn that enough beacon nodes work.
func (w *world) canDeliver(p *process, slot auction.Slot) bool {
	since := w.now - settleTime
	side := w.side(p.relay, since)
	return w.suffices(p, slot, func(r *relay) bool {
		return side(r) && r.process.view.connected && r.process.view.connectionChangedAt <= since
	})
}

func (w *world) checkDeliverable(p *process, slot auction.Slot) {
	since := w.now - settleTime
	mayWork := func(r *relay) bool {
		return !r.runningSince(since) || r.process.view.connected || r.process.view.connectionChangedAt > since
	}
	if w.steadySince(since) && !w.net.off && !w.suffices(p, slot, mayWork) {
		w.violate(Backed, "%v signed a header for slot %d, though too few relays have had a beacon node for %v", p, slot, settleTime)
	}
}
