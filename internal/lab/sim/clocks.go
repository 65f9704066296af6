package sim

import "slices"

// RightTime is broken if a relay leaves its wall clock while all are right, whatever its links do.
const RightTime Property = "right-time"

// snapshotDrift allows for a snapshot that has kept time by the monotonic clock through a pause.
const snapshotDrift = 5 * ms

func (w *world) checkNetworkTime(p *process) {
	if p.snapshot == nil || w.drift > usualDrift {
		return
	}
	out := p.snapshot.NetworkTime(p.clocks().Mono) - w.now
	if out.Abs() > snapshotDrift && w.chaos.skewed.absentSince(w.now-clockMemory) && !slices.ContainsFunc(w.relays, func(r *relay) bool { return r.skew != 0 }) {
		w.violate(RightTime, "the network time of %v is %v out, though every wall clock is right", p, out)
	}
}
