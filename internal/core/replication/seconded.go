package replication

import "slices"

// A bid of stake cannot be signed until two regions have passed it, and once it is in a register no lower one can be served.
// So it stays out until then, as if it lacked a receipt, and an older bid can be sold meanwhile.

// isSeconded reports whether a bid may enter the register once most regions hold it, and otherwise has it wait for Seconded.
func (r *Replicator) isSeconded(f *facts) bool {
	seconded := r.node.Seconded(f.bid)
	if f.unseconded = !seconded; !seconded && !slices.Contains(r.unseconded, f) {
		r.unseconded = append(r.unseconded, f)
	}
	return seconded
}

// Seconded takes the news that some bid has its second opinion.
func (r *Replicator) Seconded() {
	waiting := r.unseconded
	r.unseconded = nil
	for _, f := range waiting {
		if r.mergeIfStored(f); !f.unseconded {
			r.acknowledgeIfSaved(f.bid.StepID())
		}
	}
}
