package opinions

import (
	"maps"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// A second opinion takes no turn in its simulator's line. Blocks that one lax simulator passes could so fill all the others,
// and keep their own regions' bids out. So a builder whose last block was refused here is rationed, and what is left out is asked for again.

// ration gives all such builders together one run at a time in a region. One with fewer refusals than the last
// to have a run does not wait, so the builder that asks most cannot keep the others from clearing their names.
type ration struct {
	refused map[auction.PublicKey]refusals
	// current is the run in hand, which began at since. The next may begin at opensAt.
	current        *trial
	since, opensAt time.Duration
	// lastHad is how many refusals its builder had.
	lastHad int
}

// refusals counts a builder's since its last pass. The latest was in slot.
type refusals struct {
	count int
	slot  auction.Slot
}

// admit reports whether this relay's simulator may run another's block now, and if so notes that it does.
func (p *Panel) admit(bid *auction.Bid, t *trial) bool {
	r := &p.ration
	had, rationed := r.refused[bid.Rank.Builder]
	if !rationed {
		return true
	}
	if p.Now < r.opensAt && had.count >= r.lastHad {
		return false
	}
	r.current, r.since, r.opensAt, r.lastHad = t, p.Now, host.Forever, had.count
	return true
}

// charge takes a verdict. After a refusal this relay rests for the turns of its region's other holders.
func (p *Panel) charge(bid *auction.Bid, t *trial, verdict Verdict) {
	r := &p.ration
	if r.current == t {
		if r.current, r.opensAt = nil, p.Now; verdict == Failed {
			r.opensAt += (p.Now - r.since) * time.Duration(p.Roster.Copies(p.Self.Region)-1)
		}
	}
	switch verdict {
	case Failed:
		r.refused[bid.Rank.Builder] = refusals{r.refused[bid.Rank.Builder].count + 1, bid.Key.Slot}
	case Passed:
		delete(r.refused, bid.Rank.Builder)
	case NoOpinion:
	}
}

func (r *ration) forget(oldest auction.Slot) {
	maps.DeleteFunc(r.refused, func(_ auction.PublicKey, had refusals) bool { return had.slot < oldest })
	if r.current != nil && r.current.slot < oldest {
		r.current, r.opensAt = nil, 0
	}
}
