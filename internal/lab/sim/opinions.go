package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
)

// Seconded says that no stake is bid on a block until the simulators of two regions have passed it.
const Seconded Property = "stake-seconded"

func (w *world) takesStake(offered *auction.Bid) bool {
	b := w.ledger.bids[offered.ID]
	return b != nil && b.staked
}

// simulationTime draws how long one run of a block takes.
func (w *world) simulationTime() time.Duration {
	if w.evenRuns {
		return w.simulation
	}
	return w.between(w.simulation/2, w.simulation)
}

// opine has the region's simulator give its verdict on a block that takes stake.
func (p *process) opine(b *bid) {
	verdict := opinions.Failed
	if b.flaw == nil && (b.foolsOnly == 0 || b.foolsOnly.Has(p.Region)) {
		verdict, b.passedBy = opinions.Passed, b.passedBy.With(p.Region)
	}
	p.step(node.Simulated{Bid: &b.Bid, Verdict: verdict})
}

// askSecond does as a relay does: as the run starts if the bid has been launched, and otherwise once it has passed.
func (u *upload) askSecond(now bool) {
	if now && u.bid.staked {
		u.step(node.Simulating{Bid: &u.bid.Bid})
	}
}

// giveOpinion does as a relay does: it waits for its copy, and takes no turn.
func (p *process) giveOpinion(job opinions.Simulate, by time.Duration) {
	w := p.world
	switch b := p.payload(job.Bid.Ref()); {
	case b != nil:
		w.count("simulated: a second opinion")
		p.occupySimulator(w.simulationTime(), 1, func() { p.opine(b) })
	case w.now < by:
		w.after(3*ms, func() { p.run(func() { p.giveOpinion(job, by) }) })
	default:
		p.step(node.Simulated{Bid: job.Bid})
	}
}

func (b *bid) isSeconded() bool { return !b.staked || b.passedBy.Len() >= 2 }

// canBeSeconded is false for stake that the simulators of all regions but one refuse.
func (b *bid) canBeSeconded() bool { return !b.staked || b.foolsOnly.Len() != 1 }

func (w *world) checkSeconded(p *process, served *bid) {
	if served == nil || !served.staked {
		return
	}
	if w.count("checked: stake is seconded"); !served.isSeconded() {
		w.violate(Seconded, "%v acknowledges or signs for %v, which %d regions have passed", p, served, served.passedBy.Len())
	}
}
