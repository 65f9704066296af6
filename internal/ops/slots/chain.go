package slots

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// A block hash alone does not say what became of a slot. Another builder may have bid the same
// block, a published payload may have failed execution, and a relay's nodes may have missed a reorg.

// SoldElsewhere records that a slot's Gloas block has no bid of this network's. The cause is an eth.ErrForeignBid.
func (r *Recorder) SoldElsewhere(slot auction.Slot, cause error) {
	r.update(slot, func(record *Record, _ status.Millis) { record.noteSeller(cause) })
}

func (r *Record) noteSeller(err error) {
	r.Elsewhere = r.Elsewhere || errors.Is(err, eth.ErrForeignBid)
	r.SelfBuilt = r.SelfBuilt || errors.Is(err, eth.ErrSelfBuilt)
}

// whereFrom explains a signed block that is not this network's.
func (s *Story) whereFrom() string {
	if slices.ContainsFunc(s.Witnesses, func(w Witness) bool { return w.SelfBuilt }) {
		return "the proposer built its own block"
	}
	return "the proposer signed a block from elsewhere"
}

// Unimported records whether a quorum's beacon nodes lack a slot's payload, while no node has it.
func (r *Recorder) Unimported(slot auction.Slot, lacked bool) {
	r.update(slot, func(record *Record, _ status.Millis) { record.Unimported = lacked })
}

func (s *Story) soldElsewhere() bool {
	return slices.ContainsFunc(s.Witnesses, func(w Witness) bool { return w.Elsewhere })
}

// unimported yields to the ledger and the next slot, which have only imported blocks. A witness may have been cut off before the news.
func (s *Story) unimported() bool {
	_, builtOn := first(s.leaders(), func(l Leader) bool { return s.builtOn(l.Block) })
	return s.sale == nil && !builtOn && slices.ContainsFunc(s.Witnesses, func(w Witness) bool { return w.Unimported })
}

// AskChain waits until a slot has nearly ended. If the next one does not build on its sale, it then notes which block the chain has.
func (t *Teller) AskChain(ctx context.Context, slot auction.Slot, payloadIn func(context.Context, auction.Slot) (auction.Hash, error)) {
	r := t.recorder
	if !wait.For(ctx, r.network.SlotStart(slot+1).Sub(r.now())-r.network.LengthOf(slot)/12) {
		return
	}
	story := r.ownStory(slot, t.Sale(slot), "")
	if story.Outcome != Delivered || story.Winner != nil && story.builtOn(story.Winner.Block) {
		return
	}
	if payload, err := payloadIn(ctx, slot); err == nil {
		r.update(slot, func(record *Record, _ status.Millis) { record.Ended = new(common.Hash(payload)) })
	}
}

// passedOver reports whether nodes went on to the next slot without a block, and none had it. The parent that they chose may be no witness's.
func (s *Story) passedOver(block common.Hash) (passed bool) {
	for _, w := range s.Witnesses {
		if w.Ended != nil && *w.Ended == block {
			return false
		}
		passed = passed || w.Ended != nil && slices.ContainsFunc(w.NextParents, func(p Parent) bool { return p.Announced != nil })
	}
	return passed && !s.builtOn(block)
}

// isHearsay reports whether the next slot has no parent, or one of which no witness's own nodes have spoken. They may have stalled before a reorg.
func (s *Story) isHearsay() bool {
	next := gather(s, func(r *Record) []Parent { return r.NextParents })
	_, unheard := first(next, func(p Parent) bool {
		left, kept := fateOf(next, p.Hash)
		return left+kept == 0
	})
	return len(next) == 0 || unheard
}

// lost judges a slot that another builder won. This network may still have had a fault in that.
func (s *Story) lost() (Outcome, string) {
	if _, served := first(s.headers(), func(q Request) bool { return q.Block != common.Hash{} }); served {
		return Unsold, s.whereFrom()
	}
	return s.unsigned()
}
