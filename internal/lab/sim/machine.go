package sim

import (
	"time"
)

// costs is what a machine pays for its work. A run with faults leaves them at zero, and draws its delays instead.
type costs struct {
	// hop is added to every message, whatever its size.
	hop time.Duration
	// packet is paid at each end, by one thread. nearPacket is for bulk inside a region, where the kernel joins packets.
	packet, nearPacket time.Duration
	// The rest are times of a core. megabyte is for checking new transactions.
	signature, megabyte, blob time.Duration
	// listMegabyte is for an access list's Keccak. A holder pays the others for what it receives, and name for each in a manifest.
	listMegabyte, heldMegabyte, piece, name time.Duration
	// codedMegabyte is for making a list's delta, and expandedMegabyte for expanding and hashing it. The others are the same for bundles.
	codedMegabyte, expandedMegabyte, bundledMegabyte, cutMegabyte time.Duration
	sync                                                          time.Duration
	// spareCore is set if checks hold up no packets.
	spareCore bool
}

// smallMachines were fitted to rented 2-core machines: see journal/costs.md.
var smallMachines = costs{
	hop: 1400 * time.Microsecond, packet: 44 * time.Microsecond, nearPacket: 22 * time.Microsecond,
	signature: 1500 * time.Microsecond, megabyte: 14 * ms, blob: 22 * ms, sync: 4 * ms,
	listMegabyte: 2500 * time.Microsecond, heldMegabyte: 900 * time.Microsecond, piece: 2 * time.Microsecond, name: 500 * time.Nanosecond,
	codedMegabyte: 4500 * time.Microsecond, expandedMegabyte: 1600 * time.Microsecond, bundledMegabyte: 1700 * time.Microsecond, cutMegabyte: ms,
}

// fastMachines have two cores to themselves and gigabit interfaces, like a devnet's relays on 32 cores.
func fastMachines() costs {
	c := smallMachines
	c.hop, c.packet, c.nearPacket, c.spareCore = 400*time.Microsecond, 9*time.Microsecond, 9*time.Microsecond, true
	return c
}

// Shortage makes machines worse. Zero leaves a thing as it is.
type Shortage struct {
	// Mbit is each interface's rate, which its sending and receiving share.
	Mbit int
	// CoreShare is how many relays share the cores that one should have.
	CoreShare int
	// Sync is how long each disk takes over one, and VolumeMB how much all the disks together write in a second.
	Sync     time.Duration
	VolumeMB int
}

func (s Shortage) raise(c costs) costs {
	for _, work := range []*time.Duration{
		&c.packet, &c.nearPacket, &c.signature, &c.megabyte, &c.blob, &c.listMegabyte, &c.heldMegabyte,
		&c.piece, &c.name, &c.codedMegabyte, &c.expandedMegabyte, &c.bundledMegabyte, &c.cutMegabyte,
	} {
		*work *= time.Duration(max(s.CoreShare, 1))
	}
	if s.Mbit > 0 {
		onTheWire := 8 * packetBytes * time.Microsecond / time.Duration(s.Mbit)
		c.packet, c.nearPacket = max(c.packet, onTheWire), max(c.nearPacket, onTheWire)
	}
	return c
}

func (s Shortage) slowDisks(w *world) {
	w.volume.bytesPerSecond = s.VolumeMB * 1e6
	for _, r := range w.relays {
		r.disk.syncTime = s.Sync
	}
}

func perMegabyte(cost time.Duration, bytes int) time.Duration {
	return cost * time.Duration(bytes) / 1e6
}

const (
	packetBytes = 1328
	// controlWait is the most that a message waits behind payloads, which have a small socket buffer of their own.
	controlWait = 2 * ms
)

// server does one thing at a time.
type server struct{ busyUntil time.Duration }

// serve returns how long it is until some more work is done.
func (s *server) serve(now, work time.Duration) time.Duration {
	s.busyUntil = max(s.busyUntil, now) + work
	return s.busyUntil - now
}

// machine has two cores, one of which its network's tunnel may keep busy.
type machine struct {
	packets, checks server
	core            core
}

// work returns how long it is until a check is done.
func (m *machine) work(w *world, cost time.Duration) time.Duration {
	if !w.costs.spareCore {
		m.packets.serve(w.now, cost)
	}
	return m.checks.serve(w.now, cost)
}

// compute does something once the process has had a core for a time.
func (p *process) compute(work time.Duration, then func()) {
	p.world.after(p.machine.work(p.world, work), func() { p.run(then) })
}

// carry is transmit for a message of some size, which both ends pay for. They work on its packets at the same time.
func (w *world) carry(from, to *relay, what any, bytes int, bulk bool, arrive func(*process)) {
	if w.costs.packet == 0 {
		w.transmit(from, to, what, transferTime(bytes), arrive)
		return
	}
	packets, each := bytes/packetBytes+1, w.costs.packet
	if bulk && from.Region != to.Region {
		packets += packets/16 + 2 // parity
		w.farBytes += bytes
	} else if bulk {
		each = w.costs.nearPacket
	}
	work := time.Duration(packets) * each
	wait := func(m *machine) time.Duration {
		queued := m.packets.serve(w.now, work) - work
		if bulk {
			return queued
		}
		return min(queued, controlWait)
	}
	w.transmit(from, to, what, wait(&from.machine)+w.costs.hop, func(p *process) {
		w.after(wait(&to.machine)+work, func() { arrive(p) })
	})
}

// transferTime is how long bytes take to leave where packets cost nothing.
func transferTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / (4 * bytesPerSecond)
}
