package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func debtsOnChain(x *evidence.Index) []*history.Debt {
	return evidence.Filter(x.Debts, func(d *history.Debt) bool { return !d.Orphaned })
}

// stakeRepaid excuses only a whole payload that no relay was bound to deliver, or that the script dropped. Collateral repays as a block does.
func stakeRepaid(x *evidence.Index, c *Check) {
	for _, debt := range debtsOnChain(x) {
		why := fmt.Sprintf("the stake owes %s wei for a block that paid it %s, and no fault explains that", debt.Owed, debt.Paid)
		switch {
		case debt.Repaid() || !x.NoExcuses && spendsCollateral(x, debt.Block) != nil || debt.Dropped || fairlyMissed(x, debt.Block):
			c.pass()
		case x.Release(debt.Slot).Published(debt.Block) == nil:
			c.miss(debt.Slot, why, debt)
		default:
			c.fail(debt.Slot, why, debt)
		}
	}
}

// fairlyMissed reports whether a block got no envelope, and was owed none by any way in which a relay could learn of it.
func fairlyMissed(x *evidence.Index, block history.Block) bool {
	release := x.Release(block.Slot)
	signing := release.Signed(block)
	if signing == nil || release.Published(block) != nil || envelopeOwed(x, signing, signing.OnChain) {
		return false
	}
	// A block that was broadcast in time gets the votes, however late the relays' own nodes have it.
	voted := signing.OnChain != 0 && envelopeOwed(x, signing, signing.At)
	return !voted && !slices.ContainsFunc(release.Deliveries, func(sent *history.Delivery) bool {
		return evidence.SameBlock(sent.Block, block) && x.DeliveryExcuse(sent) == evidence.NoExcuse
	})
}

func stakeStops(x *evidence.Index, c *Check) {
	debts, sent := debtsOnChain(x), func(r *history.Resume) history.Time { return r.Sent }
	for _, debt := range debts {
		by := x.Cutoff(debt.Slot)
		if x.NoExcuses {
			by = min(by, x.SpreadsBy(debt.Slot))
		}
		lost := slices.IndexFunc(debts, func(earlier *history.Debt) bool {
			missed := x.NoExcuses && (earlier.Dropped || x.Release(earlier.Slot).Published(earlier.Block) == nil)
			before := earlier.Slot < debt.Slot || x.NoExcuses && earlier.Slot == debt.Slot && earlier != debt
			return before && (missed || !earlier.Repaid()) && !x.ResumedBy(earlier, by, sent)
		})
		if lost < 0 {
			c.pass()
		} else {
			c.fail(debt.Slot, fmt.Sprintf("stake was bid after slot %d's was lost, and no operator had resumed", debts[lost].Slot), debts[lost], debt)
		}
	}
}
