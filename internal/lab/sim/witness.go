package sim

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// TrueWitness is the promise that a voter claims to have done nothing under a roster only if it never has, on any disk.
const TrueWitness Property = "true-witness"

// past is what a relay has done, whatever has become of its disks.
type past struct {
	// couldVote has the rosters under which it has saved a slot after they took over.
	couldVote map[roster.Fingerprint]bool
	// snapshotted is set once its disk has been put back in a way that it cannot tell.
	snapshotted bool
}

// checkWitness judges the records that a relay has synced.
func (r *relay) checkWitness(records []membership.Record) {
	w := r.world
	if r.couldVote == nil {
		r.couldVote = map[roster.Fingerprint]bool{}
	}
	for _, record := range records {
		switch file := w.rosterIn(record); {
		case record.Recovery.Slot > 0:
			if slices.ContainsFunc(w.rosters.epochs, func(t membership.Epoch) bool { return t.Fingerprint == file.Fingerprint }) {
				r.couldVote[file.Fingerprint] = true
			}
		case !record.Recovery.Witness || record.From == 0:
		case r.couldVote[file.Fingerprint] && !r.snapshotted:
			w.violate(TrueWitness, "%v takes itself for new to %s", r, describeRoster(file))
		default:
			w.count("checked: a witness that is new to a roster")
		}
	}
}
