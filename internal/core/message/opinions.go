package message

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Judge{}, &Judged{})

// Judge asks which regions have passed a bid that takes stake. With Run, a relay that holds it adds its own region's opinion.
type Judge struct {
	Bid auction.Bid
	Run bool
}

// Judged names the regions whose simulators have run a bid's block, and passed it.
type Judged struct {
	Slot auction.Slot
	// Question stands for the bid, with its auction and payee.
	Question auction.Hash
	By       roster.Regions
}
