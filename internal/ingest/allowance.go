package ingest

import (
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// allowance counts the bytes uploaded by each source in the latest slots. Only
// bids that get a turn are counted, so the pace of turns bounds its size.
type allowance struct {
	limit int64

	mu    sync.Mutex
	spent map[auction.Slot]map[string]int64
}

func newAllowance(limit int64) *allowance {
	return &allowance{limit: limit, spent: make(map[auction.Slot]map[string]int64)}
}

func (a *allowance) check(source string, slot auction.Slot) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spent[slot][source] >= a.limit {
		return auction.Refuse(auction.Overloaded, "over the limit of %d bytes uploaded for slot %d", a.limit, slot)
	}
	return nil
}

func (a *allowance) spend(source string, slot auction.Slot, bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spent[slot] == nil {
		a.spent[slot] = make(map[string]int64)
		for earlier := range a.spent {
			if isStale(earlier, slot) {
				delete(a.spent, earlier)
			}
		}
	}
	a.spent[slot][source] += bytes
}

// isStale reports whether bidding for slot must be over, given that there is
// bidding for current. Two slots' auctions can overlap.
func isStale(slot, current auction.Slot) bool { return slot+1 < current }
