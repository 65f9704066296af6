package register

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Receipt says that a region has a bid's payload on disk.
type Receipt struct {
	Region  roster.Region
	Holders []roster.RelayID
}

// Receipts is a grow-only set with one receipt of each region. A value never changes.
type Receipts []Receipt

// Add merges a receipt into the set.
func (rs Receipts) Add(receipt Receipt) Receipts {
	if rs.Regions().Has(receipt.Region) {
		return rs
	}
	return append(slices.Clip(rs), receipt)
}

// Regions returns those that have given one.
func (rs Receipts) Regions() (regions roster.Regions) {
	for _, r := range rs {
		regions = regions.With(r.Region)
	}
	return regions
}
