package stake

import "github.com/tollgate-relay/tollgate/internal/core/auction"

const (
	// latelySlots is how soon the pace shows a rise in spending.
	latelySlots = 8
	// Notice is the runway below which somebody must refill the stake. That is an hour of 12 s slots.
	Notice auction.Slot = 300
)

// paceOf takes blocks, newest first. It is the higher of the mean over all of them, and that of the last few slots.
// The latter leaves out their dearest block, or every rare large sale would raise an alarm.
func paceOf(blocks []Block, builder Builder) Gwei {
	tip := blocks[0].Slot
	var all, lately, dearest Gwei
	for _, b := range blocks {
		if !b.Former && (b.Builder != builder.Index || b.Slot < builder.Since) {
			continue
		}
		if all += b.Value; b.Slot+latelySlots > tip {
			lately, dearest = lately+b.Value, max(dearest, b.Value)
		}
	}
	return max(all/Gwei(max(tip-blocks[len(blocks)-1].Slot+1, 4*latelySlots)), (lately-dearest)/(latelySlots-1))
}

// Runway is how many more slots the stake can back a bid of maxBid, at its pace and with no refill. It has no end while nothing is spent.
func (a Account) Runway(maxBid Gwei) (_ auction.Slot, ends bool) {
	if a.Free() < maxBid {
		return 0, true
	} else if a.Pace == 0 {
		return 0, false
	}
	return auction.Slot((a.Free() - maxBid) / a.Pace), true
}
