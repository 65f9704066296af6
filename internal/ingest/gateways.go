package ingest

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

var errRevoked = auction.Refuse(auction.BuilderNotAllowed, "the builder has revoked this gateway: authorize a new one")

// Gateways is the part of a Backend that knows which gateways builders have revoked.
type Gateways interface {
	// GatewaysRevokedBefore returns the moment before which a builder's authorizations are void.
	GatewaysRevokedBefore(auction.PublicKey) (time.Time, error)
	// DateAuthorization returns a signed authorization's date, or the time at which any relay first saw it if that is earlier.
	// One that the last revocation keeps counts as made no earlier than that.
	DateAuthorization(*stream.Authorization) time.Time
	// RevokeGateways moves that moment up, and returns once a quorum has stored it.
	RevokeGateways(ctx context.Context, builder auction.PublicKey, before time.Time) error
}

// checkAuthorization checks all but the signature. A stream with none is its builder's own.
func (a *API) checkAuthorization(given *stream.Authorization) error {
	if given == nil {
		return nil
	}
	revokedBefore, err := a.backend.GatewaysRevokedBefore(given.Builder)
	switch {
	case err != nil:
		return err
	case given.Issued.Before(revokedBefore):
		return errRevoked
	case !a.backend.ListsBuilder(given.Builder):
		// Keys are free, so nothing is stored for a stranger, who could therefore never revoke.
		return a.byTheList(auction.Refuse(auction.BuilderNotAllowed, "only a listed builder can authorize a gateway: ask an operator to list %s", given.Builder))
	case a.backend.DateAuthorization(given).Before(revokedBefore):
		return errRevoked
	}
	return a.checkDate("authorization", given.Issued)
}

func (a *API) checkDate(what string, date time.Time) error {
	if lead := date.Sub(a.backend.Now()); lead > trust.MaxClockLead*time.Second {
		return a.byTheClock(auction.Refuse(auction.Malformed, "the %s is dated %s ahead: set your clock, and make another", what, lead.Round(time.Second)))
	}
	return nil
}

// revokeGateways takes a builder's signed revocation.
func (a *API) revokeGateways(_ http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(stream.RevocationSize+1)))
	if err != nil {
		return web.Invalid("revocation", err)
	}
	revocation, err := stream.ParseRevocation(body)
	if err != nil {
		return web.Invalid("revocation", err)
	}
	err = a.mux.Check(r.Context(), web.ClientOf(r), func() error {
		if !revocation.IsSigned() {
			return auction.Refuse(auction.BadSignature, "the builder did not sign this revocation")
		}
		return a.checkDate("revocation", revocation.Before)
	})
	if err != nil {
		return err
	}
	return a.backend.RevokeGateways(r.Context(), revocation.Builder, revocation.Before)
}
