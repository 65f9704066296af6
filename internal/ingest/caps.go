package ingest

import (
	"cmp"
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
	Censoring         bool     `json:"censoring"`
	Filtering         string   `json:"filtering"`
	TrustedBuilders   []string `json:"trusted_builders,omitempty"`
	DisableOptimistic bool     `json:"disable_optimistic"`
	// Builders take its absence to mean that trusted bids count for nothing.
	MaxExecutionPayment eth.Gwei `json:"max_execution_payment,string,omitempty"`
}

func preferencesFor(r *http.Request, terms *eth.Terms, payment *eth.PaymentTerms) preferences {
	terms = cmp.Or(terms, new(eth.Terms))
	// Those two have different words for a filter, and only ultra sound's builders ask with this parameter.
	without, with := "global", "regional"
	if r.URL.Query().Has("filtering") {
		without, with = "none", "ofac"
	}
	p := preferences{Censoring: terms.Filtered, Filtering: without, TrustedBuilders: terms.TrustedBuilders(), DisableOptimistic: terms.SimulatedOnly}
	if terms.Filtered {
		p.Filtering = with
	}
	if payment != nil {
		p.MaxExecutionPayment = payment.MaxExecutionPayment
	}
	return p
}
