package ingest

import (
	"context"
	"io"
	"net/http"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Gateways is the part of a Backend that knows which gateways builders have revoked.
type Gateways interface {
	// AdmitGateway fails for a signed authorization that has been revoked.
	AdmitGateway(*stream.Authorization) error
	// LastRevocation returns a builder's, as a quorum has it.
	LastRevocation(ctx context.Context, builder auction.PublicKey) (trust.Revoked, error)
	// RevokeGateways returns once a quorum has stored the next.
	RevokeGateways(ctx context.Context, builder auction.PublicKey, next trust.Revoked) error
}

// checkAuthorization checks all but the signature. A stream with none is its builder's own.
func (a *API) checkAuthorization(given *stream.Authorization) error {
	if given == nil {
		return nil
	}
	switch err, lead := a.backend.AdmitGateway(given), given.Issued-a.backend.Now().Unix(); {
	case err != nil:
		return err
	case !a.backend.ListsBuilder(given.Builder) && !a.backend.IsLeaving(given.Builder):
		// Keys are free, so nothing is stored for a stranger, who could therefore never revoke.
		return a.byTheList(auction.Refuse(auction.BuilderNotAllowed, "only a listed builder can authorize a gateway: ask an operator to list %s", given.Builder))
	case lead > trust.MaxClockLead:
		return a.byTheClock(auction.Refuse(auction.Malformed, "the authorization is dated %d s ahead: make another", lead))
	}
	return nil
}

func (a *API) lastRevocation(w http.ResponseWriter, r *http.Request) error {
	builder, err := eth.ParsePublicKey(r.PathValue("pubkey"))
	if err != nil {
		return web.Invalid("pubkey", err)
	}
	last, err := a.backend.LastRevocation(r.Context(), builder)
	if err != nil {
		return err
	}
	return web.WriteJSON(w, last)
}

// revokeGateways takes a builder's signed revocation.
func (a *API) revokeGateways(_ http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(stream.MaxRevocationSize+1)))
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
		return nil
	})
	if err != nil {
		return err
	}
	next := trust.Revoked{Number: revocation.Number}
	for _, key := range revocation.Kept {
		next.Kept = append(next.Kept, key.String())
	}
	return a.backend.RevokeGateways(r.Context(), revocation.Builder, next)
}
