package sim

import "time"

// shareHosts has other tenants take part of every machine's CPU, as on rented machines: see journal/slow-voters.md.
// A tenth of the machines lose 30 to 65%, and the rest up to 25%, most of them little.
func (w *world) shareHosts(seed uint64) {
	for place, r := range shuffled(newDice(seed), w.relays) {
		d := newDice(seed<<16 + uint64(r.ID)) // its stalls are the same whatever the relays do
		share := d.random.Float64()
		if place < len(w.relays)/10 {
			share = 0.3 + 0.35*share
		} else {
			share = 0.25 * share * share
		}
		w.steal(r, share, d)
	}
}

// steal stalls a relay for a share of the time. The more crowded its host, the longer each stall.
func (w *world) steal(r *relay, share float64, d dice) {
	usual := float64(3*ms) + share*float64(60*ms)
	stall, turn := time.Duration(usual*d.random.ExpFloat64()), min(usual*(1-share)/share*d.random.ExpFloat64(), float64(time.Hour))
	w.after(time.Duration(turn), func() {
		r.paused.begin()
		r.machine.packets.serve(w.now, stall)
		r.machine.checks.serve(w.now, stall)
		w.after(stall, func() {
			if r.paused.end(w.now); r.up() {
				r.process.resume()
			}
			w.steal(r, share, d)
		})
	})
}
