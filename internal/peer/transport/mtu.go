package transport

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

// Machines pay for packets more than for bytes, so bulk goes in the largest that a path carries. As in RFC 8899,
// a size is used only once a probe of that size has been confirmed, and is given up if its packets stop arriving.

// packetSizes are the UDP payloads that are tried. After the one that fits any tunnel come those for
// an MTU of 1,500 bytes, and for the 8,500 that clouds carry between regions. Each makes an aligned shard.
var packetSizes = [...]int{BasePacketSize, 1468, 8444}

// sizeClass is a place in packetSizes.
type sizeClass uint8

const (
	// worthSizing is the least message that is cut to its path.
	worthSizing = 24 << 10
	// blackHoleRounds is how many rounds of a message may bring none of its shards before their size is blamed.
	blackHoleRounds = 3
	// raiseInterval is how often a path is probed again, as its route may have changed.
	raiseInterval = 10 * time.Minute
)

func (c sizeClass) maxShard() int { return packetSizes[c] - sealOverhead - shardHeaderSize }

// mtu is what is known of the packets that one path carries.
type mtu struct {
	confirmed sizeClass
	probedAt  time.Time
}

// unfragmented reports whether the kernel sends such packets whole. Fragments arrive too, but save nothing.
func (p *peer) unfragmented(c sizeClass) bool {
	return packetSizes[c] <= udp.LargestPacket(p.addr.Load())
}

// The callers of the rest hold b.mu.

// probeSizes sends a message of each size that might replace the one in use.
func (b *bulkSender) probeSizes(p *peer, now time.Time) {
	m := &p.bulk.path.mtu
	if p.addr.Load() == nil || !due(&m.probedAt, now, raiseInterval) {
		return
	}
	if !p.unfragmented(m.confirmed) {
		m.confirmed = 0
	}
	for c := m.confirmed + 1; int(c) < len(packetSizes) && p.unfragmented(c); c++ {
		b.add(p, newSource(probeChannel, [][]byte{make([]byte, c.maxShard())}, c), errand{wantedBy: context.Background(), urgency: Background})
	}
}

// settleSizes takes what a report shows of a path's packets. Messages whose
// packets do not arrive go again in those that fit anywhere, and probes are let go.
func (b *bulkSender) settleSizes(p *peer, arrived func(*transfer) bool) {
	m := &p.bulk.path.mtu
	var again []transfer
	p.bulk.remove(func(x *transfer) bool {
		lost := !arrived(x) && x.class > 0 && x.barrenRounds >= blackHoleRounds
		switch {
		case x.channel != probeChannel && lost:
			m.confirmed, again = 0, append(again, *x)
			x.over = nil
		case x.channel == probeChannel && arrived(x):
			p.bulk.path.doubtful = max(p.bulk.path.doubtful-1, 0)
			if p.unfragmented(x.class) {
				m.confirmed = max(m.confirmed, x.class)
			}
			return true
		}
		return lost
	})
	for _, x := range again {
		b.add(p, newSource(x.channel, x.parts, 0), x.errand)
	}
}
