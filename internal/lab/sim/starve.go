package sim

import "time"

// longestStall is how long a starved relay may go without CPU.
const longestStall = 50 * ms

// starve leaves a relay a few milliseconds of CPU at a time, in which its work takes time.
func (w *world) starve(r *relay, span time.Duration) { w.stutter(r, 2, span) }

// stutter is starve with a given share of a core. With none, work takes no time.
func (w *world) stutter(r *relay, share int, span time.Duration) {
	w.logf("FAULT starvation at %v, for %v", r, span)
	starved := &trouble{}
	w.inflict(span+2*longestStall, &w.chaos.delayed, nil, r)
	w.degrade(span, starved, nil, r)
	w.shareCore(r, share, span)
	w.ration(r, starved)
}

// ration runs a relay briefly, and then stalls it. The stall catches it in the midst of
// sending, so what it has just stamped reaches some relays only afterwards.
func (w *world) ration(r *relay, starved *trouble) {
	if !starved.active() {
		return
	}
	stall, unsent := w.upTo(longestStall), shuffled(w.dice, w.relays)[w.random.IntN(len(w.relays)):]
	delay := func(by time.Duration) {
		for _, to := range unsent {
			w.link(r, to).lag += by
		}
	}
	delay(stall)
	w.after(w.upTo(5*ms), func() {
		delay(-stall)
		r.paused.begin()
		w.after(stall, func() {
			if r.paused.end(w.now); r.up() {
				r.process.resume()
			}
			w.ration(r, starved)
		})
	})
}
