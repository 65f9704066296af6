package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// execution is what beacon nodes' engines make of a block's payload.
type execution struct {
	// hasty is how long after a node's 200 its engine decides. If it is set, clients also differ in how they answer a bad payload.
	hasty time.Duration
	// answers has what each run's node first said to the payload.
	answers map[*process]auction.Verdict
	// importer is the first run to learn that its node has imported it.
	importer   *process
	importedAt time.Duration
	// keptBy have synced its sale, and hasRow is set once some relay has recorded it.
	keptBy []*relay
	hasRow bool
}

// answerOfBadPayload gives the habits of Prysm, Teku and Lighthouse in turn.
func (e *execution) answerOfBadPayload(p *process) auction.Verdict {
	if e.hasty == 0 {
		return auction.InvalidPayload
	}
	return []auction.Verdict{auction.Broadcast, auction.Dropped, auction.InvalidPayload}[p.ID%3]
}

// answer returns as much of a verdict as the node gives at once.
func (e *execution) answer(p *process, verdict auction.Verdict) auction.Verdict {
	if verdict == auction.Broadcast && e.hasty > 0 {
		verdict = auction.Relayed
	}
	if e.answers == nil {
		e.answers = map[*process]auction.Verdict{}
	}
	if e.answers[p] < auction.Rejected || verdict.IsPublic() {
		e.answers[p] = verdict
	}
	return verdict
}

func (p *process) hasImported(signed *block) bool {
	switch {
	case signed.importedBy != nil:
		return signed.importedBy(p.relay)
	case signed.invalid:
		return false
	case slices.Contains(signed.takenBy, p):
		return p.world.now >= signed.broadcastAt+signed.hasty
	}
	return signed.broadcast && p.world.now >= signed.broadcastAt+signed.importTime+signed.hasty && !p.feed.lagging.active()
}

// examine has the relay's beacon node say what it has made of a payload.
func (p *process) examine(job delivery.Examine) {
	w := p.world
	signed := w.ledger.blocks[job.Root]
	verdict := signed.answers[p]
	switch {
	case p.feed.stalled.active() || verdict == auction.NoPayload:
		verdict = auction.Unreachable
	case p.hasImported(signed):
		if verdict = auction.Broadcast; signed.unprovable || signed.importedBy != nil {
			verdict = auction.Held
		}
		if signed.importer == nil {
			signed.importer, signed.importedAt = p, w.now
		}
	case verdict == auction.Relayed:
		verdict = auction.Dropped
	}
	if verdict == auction.Dropped {
		signed.blamedBy = append(signed.blamedBy, p.relay)
	}
	p.stepAfter(3*ms, node.Examined{Examine: job, Verdict: verdict})
}

func (w *world) checkBlame(p *process, blamed *auction.Bid) {
	w.count("checked: blame")
	if start := w.slotStart(blamed.Key.Slot); w.now < start+w.slotDuration-w.slotDuration/20-w.clockError() && w.keepsTimeSince(start-w.slotDuration) {
		w.violate(Blameless, "%v blamed %v before its slot had ended", p, w.ledger.find(blamed))
	}
	refused := false
	for _, signed := range w.ledger.blocks {
		if signed.BlockHash != blamed.Rank.BlockHash {
			continue
		}
		refused = refused || w.underSomeRoster(only(signed.blamedBy...), most)
		if at := signed.importedAt; signed.importer != nil && w.now > at+newsTime && w.side(p.relay, at)(signed.importer.relay) && w.net.stormy.absentSince(at) && !w.net.off {
			w.violate(Blameless, "%v blamed %v, which the node of %v has imported", p, w.ledger.find(blamed), signed.importer)
		}
	}
	if !refused {
		w.violate(Blameless, "%v blamed %v, whose payload no quorum has refused", p, w.ledger.find(blamed))
	}
}
