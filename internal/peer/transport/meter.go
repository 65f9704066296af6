package transport

import "time"

const (
	reportInterval = 10 * time.Millisecond
	reportPackets  = 256
	stallGap       = 10 * time.Millisecond
)

// meter is the receiver's half of a path: it keeps the tally.
type meter struct {
	tally      tally
	message    uint32 // of the last packet
	arrived    time.Time
	reported   time.Time
	unreported int
}

// count adds a packet, and reports whether the sender is due a report.
func (m *meter) count(counter uint64, h shardHeader, size int, now time.Time) bool {
	if m.arrived.IsZero() || int32(uint32(counter)-m.tally.sent) > 0 {
		m.tally.sent = uint32(counter)
	}
	// Only the gaps within a message say how fast the link is. Others say how little was sent.
	if gap := now.Sub(m.arrived); h.kind == frameShard && h.id == m.message && gap > 0 && gap < stallGap {
		m.tally.busy += uint32(gap.Microseconds())
	}
	m.message, m.arrived = h.id, now
	m.tally.received++
	m.tally.bytes += uint32(size)
	if m.unreported++; m.unreported < reportPackets && now.Sub(m.reported) < reportInterval {
		return false
	}
	m.unreported, m.reported = 0, now
	return true
}
