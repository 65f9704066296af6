package books

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/refill"
)

const (
	// queueSlots is how long a deposit is given to leave the contract's queue. Its fee keeps that queue far shorter.
	queueSlots = 64
	// maxCombined bounds the work for a block with many deposits. Beyond it, a refill is taken to be one of them, or all.
	maxCombined = 12
)

// refills explains what has left the wallet by the deposits that later blocks list. Anyone may deposit, and each deposit explains one outflow at most.
type refills struct {
	// held are the sheets whose lines may yet be explained, and open those lines, oldest first.
	held []*worked
	open []*Line
	// newest is the slot of the last block.
	newest auction.Slot
}

// add returns the sheets that no later one can change.
func (r *refills) add(sheet *worked, epoch auction.Slot) (done []*worked) {
	if r.held = append(r.held, sheet); sheet.page == nil {
		return r.flush()
	}
	lines := sheet.lines
	for _, b := range sheet.page.Blocks {
		deposits := b.deposits()
		for _, l := range slices.Backward(r.open) { // a deposit seldom waits
			if l.Slot+queueSlots >= b.Slot {
				deposits = l.explain(deposits)
			}
		}
		for r.newest = b.Slot; len(lines) > 0 && lines[0].Slot <= b.Slot; lines = lines[1:] {
			if !lines[0].outflow.IsZero() {
				r.open = append(r.open, &lines[0])
			}
		}
	}
	for r.held[0].first+queueSlots <= sheet.first {
		r.closeBefore(r.held[0].first + epoch)
		done, r.held = append(done, r.held[0]), r.held[1:]
	}
	return done
}

// flush returns the rest.
func (r *refills) flush() (done []*worked) {
	if n := len(r.open); n > 0 && r.open[n-1].Slot == r.newest && r.open[n-1].wallet.Refill > 0 {
		r.open[n-1].explain([]stake.Gwei{r.open[n-1].wallet.Refill})
	}
	r.closeBefore(r.newest + 1)
	done, *r = r.held, refills{}
	return done
}

func (r *refills) closeBefore(end auction.Slot) {
	for ; len(r.open) > 0 && r.open[0].Slot < end; r.open = r.open[1:] {
		if l := r.open[0]; !l.outflow.IsZero() {
			if sent := inWei(l.wallet.Refill); l.outflow.Gt(&sent) { // that much may be a refill all the same
				l.outflow.Sub(&l.outflow, &sent)
			}
			l.alsoDiffers(fmt.Sprintf("the wallet has %s ETH less than the block's takings and refills explain", inEther(&l.outflow)))
		}
	}
}

// explain clears the line's outflow if that is some of the deposits and their gas, and returns the others.
func (l *Line) explain(deposits []stake.Gwei) []stake.Gwei {
	if l.outflow.IsZero() || len(deposits) == 0 {
		return deposits
	}
	sets := []uint64{math.MaxUint64 >> max(64-len(deposits), 0)}
	for i := range deposits {
		sets = append(sets, 1<<i)
	}
	for set := uint64(1); len(deposits) <= maxCombined && set < sets[0]; set++ {
		sets = append(sets, set)
	}
	for _, set := range sets {
		var sent stake.Gwei
		var rest []stake.Gwei
		for i, amount := range deposits {
			if set>>i&1 == 1 {
				sent += amount
			} else {
				rest = append(rest, amount)
			}
		}
		gas := stake.Gwei(bits.OnesCount64(set)) * refill.MaxFee //nolint:gosec // it is at most 64
		if !l.outflow.Lt(new(inWei(sent))) && !l.outflow.Gt(new(inWei(sent+gas))) {
			l.outflow.Clear()
			return rest
		}
	}
	return deposits
}
