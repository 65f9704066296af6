package dataapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// addressCost and addressBytes are for encoding one address of the list.
const addressCost, addressBytes = 500 * time.Nanosecond, 128

// Terms gives proposers' terms and the operators' list of addresses, as a quorum has them.
type Terms interface {
	StandingTerms(context.Context, auction.PublicKey) (_ eth.Terms, timestamp uint64, _ error)
	Addresses(context.Context) (*eth.AddressList, error)
	AvoidedBy(context.Context, auction.PublicKey) (*eth.AddressList, error)
}

// RouteTerms adds the endpoints that show them.
func RouteTerms(mux *web.Mux, network string, terms Terms) {
	mux.RoutePublic(builderapi.ReadTermsPath, func(w http.ResponseWriter, r *http.Request) (err error) {
		standing := eth.SignedTerms{Network: network}
		if standing.Validator, err = validatorAsked(r); err != nil {
			return err
		}
		if standing.Terms, standing.Timestamp, err = terms.StandingTerms(r.Context(), standing.Validator); err != nil {
			return err
		}
		return web.WriteJSON(w, standing.Message())
	})
	mux.RoutePublic(builderapi.DisallowPath, func(w http.ResponseWriter, r *http.Request) error {
		list, err := addressesAsked(r, terms)
		if err != nil {
			return err
		}
		if err := cmp.Or(web.Pay(r, time.Duration(len(list.All))*addressCost), web.Hold(r, len(list.All)*addressBytes)); err != nil {
			return err
		}
		addresses := make([]string, len(list.All))
		for i, address := range list.All {
			addresses[i] = address.String()
		}
		return web.WriteJSON(w, addresses)
	})
}

// addressesAsked takes other parameters, as builders' URLs for ultra sound may have them.
func addressesAsked(r *http.Request, terms Terms) (*eth.AddressList, error) {
	if !r.URL.Query().Has("pubkey") {
		return terms.Addresses(r.Context())
	}
	validator, err := validatorAsked(r)
	if err != nil {
		return nil, err
	}
	return terms.AvoidedBy(r.Context(), validator)
}
