package ingest

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// BidCapsPath is where ultra sound says how much stake a bid may take.
const BidCapsPath = "/ultrasound/v1/builder/bid_caps"

// bidCaps answers for the next slot, unless another is asked for.
func (a *API) bidCaps(w http.ResponseWriter, r *http.Request) error {
	slot := a.backend.Network().SlotAt(a.backend.Now()) + 1
	if asked := r.URL.Query().Get("slot"); asked != "" {
		number, err := strconv.ParseUint(asked, 10, 64)
		if err != nil {
			return web.Invalid("slot", errors.Unwrap(err))
		}
		slot = auction.Slot(number)
	}
	caps, err := a.backend.BidCaps(slot)
	if err != nil {
		return err
	}
	return web.WriteJSON(w, caps)
}

// preferences are a duty's, as helix and ultra sound give them. Without Censoring, rbuilder fails to parse the whole list.
type preferences struct {
	Censoring         bool   `json:"censoring"`
	Filtering         string `json:"filtering"`
	DisableOptimistic bool   `json:"disable_optimistic"`
	// Builders take its absence to mean that trusted bids count for nothing.
	MaxExecutionPayment eth.Gwei `json:"max_execution_payment,string,omitempty"`
}

func preferencesFor(r *http.Request, payment *eth.PaymentTerms) preferences {
	// Those two have different words for no filter, and only ultra sound's builders ask with this parameter.
	p := preferences{Filtering: "global", DisableOptimistic: true}
	if r.URL.Query().Has("filtering") {
		p.Filtering = "none"
	}
	if payment != nil {
		p.MaxExecutionPayment = payment.MaxExecutionPayment
	}
	return p
}
