package register

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Receipt says that a region has a bid's payload on disk.
type Receipt struct {
	Region  roster.Region
	Holders []roster.RelayID
	// Everywhere is the network time by which this receipt should have reached
	// every relay.
	Everywhere time.Duration
}

// Receipts is a grow-only set with each region's earliest receipt, earliest first.
type Receipts []Receipt

// Add merges a receipt into the set.
func (rs Receipts) Add(receipt Receipt) Receipts {
	merged := make(Receipts, 0, len(rs)+1)
	for _, held := range rs {
		if held.Region != receipt.Region {
			merged = append(merged, held)
		} else if held.Everywhere <= receipt.Everywhere {
			return rs
		}
	}
	at := 0
	for at < len(merged) && merged[at].Everywhere <= receipt.Everywhere {
		at++
	}
	return slices.Insert(merged, at, receipt)
}

// Has reports whether a region has given a receipt.
func (rs Receipts) Has(region roster.Region) bool {
	return slices.ContainsFunc(rs, func(r Receipt) bool { return r.Region == region })
}

// Stored reports whether a majority of regions hold the bid, and if so when it
// becomes visible: as soon as a majority's receipts are everywhere. Every relay has
// those receipts by then, so all work out the same time, however long the
// payload took to travel or the disks to sync.
func (rs Receipts) Stored(majority int) (visibleAt time.Duration, stored bool) {
	if len(rs) < majority {
		return 0, false
	}
	return rs[majority-1].Everywhere, true
}
