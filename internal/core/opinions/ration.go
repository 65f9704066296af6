package opinions

import (
	"maps"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// A second opinion takes no turn in its simulator's line. Blocks that one lax simulator passes could so fill all the others,
// and keep their own regions' bids out. So a builder whose last block was refused here is rationed, and what is left out is asked for again.

// ration gives all such builders together one run at a time in a region.
type ration struct {
	// refused has the slot of each one's last block.
	refused map[auction.PublicKey]auction.Slot
	// current is the run in hand, which began at since. The next may begin at opensAt.
	current        *trial
	since, opensAt time.Duration
}

// admit reports whether this relay's simulator may run another's block now, and if so notes that it does.
func (p *Panel) admit(bid *auction.Bid, t *trial) bool {
	r := &p.ration
	if _, rationed := r.refused[bid.Rank.Builder]; !rationed {
		return true
	}
	if p.Now < r.opensAt {
		return false
	}
	r.current, r.since, r.opensAt = t, p.Now, host.Forever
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
		r.refused[bid.Rank.Builder] = bid.Key.Slot
	case Passed:
		delete(r.refused, bid.Rank.Builder)
	case NoOpinion:
	}
}

func (r *ration) forget(oldest auction.Slot) {
	maps.DeleteFunc(r.refused, func(_ auction.PublicKey, slot auction.Slot) bool { return slot < oldest })
	if r.current != nil && r.current.slot < oldest {
		r.current, r.opensAt = nil, 0
	}
}
