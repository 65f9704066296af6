package collateral

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Discharge is an effect: the block has proved good or can never be released, so any relay's lien for it ends.
type Discharge struct{ auction.Pledge }

// settleLiens ends those of this run that are no longer needed. Inquiries end the rest.
func (k *Keeper) settleLiens() {
	for _, l := range k.liens {
		if l.stage != discharged && k.isNeedless(l) {
			k.discharge(l)
			k.letGo(l)
		}
	}
}

func (k *Keeper) discharge(l *lien) {
	l.stage = discharged
	k.Emit(Discharge{l.Pledge})
}

func (k *Keeper) isNeedless(l *lien) bool { return k.isProved(l) || k.hasLost(l) }

// isProved takes an import for proof only from Gloas on. Until then a block can be valid though its payment failed.
func (k *Keeper) isProved(l *lien) bool {
	passed := func(r *window.Record) bool { return !r.Bid.Pledged && answersFor(r.Bid, l.Pledge) }
	return slices.ContainsFunc(k.window.RecordsOf(l.Slot, l.Rank.BlockHash), passed) || k.PayloadDue(l.Slot) > 0 && k.node.Imported(l.claim)
}

// hasLost goes by the payload, since two signed blocks can share one.
func (k *Keeper) hasLost(l *lien) bool {
	_, sale := k.node.Rival(l.claim)
	return sale != nil && sale.BlockHash != l.Rank.BlockHash
}
