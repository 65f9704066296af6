package builder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// Authorization lets another key open streams in a listed builder's name. Its fields are
// Builder and Gateway (public keys), After (a revocation's number) and Signature.
type Authorization = stream.Authorization

// Authorize lets the holder of the gateway's key offer the signed bids of a builder that has never called RevokeGateways.
func Authorize(builder *SecretKey, gateway PublicKey) Authorization {
	return AuthorizeAfter(builder, gateway, 0)
}

// AuthorizeAfter is Authorize for a builder that has. It takes the number that its last call returned.
func AuthorizeAfter(builder *SecretKey, gateway PublicKey, revocation uint32) Authorization {
	return stream.Authorize(builder, gateway, revocation)
}

// RevokeGateways voids, at every relay of the network, all of the builder's authorizations but the ones to keep.
// It returns the revocation's number once that is stored in a majority of regions.
func (d Dialer) RevokeGateways(ctx context.Context, relayURL string, builder *SecretKey, keep ...Authorization) (uint32, error) {
	var last trust.Revoked
	if err := d.callRevocations(ctx, relayURL, http.MethodGet, "/"+builder.Public().String(), nil, &last); err != nil {
		return 0, err
	}
	var kept []PublicKey
	for _, a := range keep {
		if kept = append(kept, a.Gateway); a.Builder != builder.Public() || !last.Spares(a.Gateway, a.After) {
			return 0, fmt.Errorf("gateway %s cannot be kept, as it is not this builder's or has been revoked", a.Gateway)
		}
	}
	next := stream.Revoke(builder, last.Next(builder.Public()), kept...)
	if err := d.callRevocations(ctx, relayURL, http.MethodPost, "", next.Bytes(), nil); err != nil || len(keep) == 0 {
		return next.Number, err
	}
	var now trust.Revoked
	if err := d.callRevocations(ctx, relayURL, http.MethodGet, "/"+builder.Public().String(), nil, &now); err != nil {
		return next.Number, err
	}
	for _, a := range keep {
		if !now.Spares(a.Gateway, a.After) {
			return next.Number, fmt.Errorf("gateway %s was not kept, as another revocation was made at the same time", a.Gateway)
		}
	}
	return next.Number, nil
}

func (d Dialer) callRevocations(ctx context.Context, relayURL, method, path string, body []byte, answer *trust.Revoked) error {
	relay, err := parseEndpoint(relayURL)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, relay.base+stream.RevocationPath+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := d.httpClient(nil).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return refusalIn(response)
	} else if answer == nil {
		return nil
	}
	return json.NewDecoder(io.LimitReader(response.Body, 4<<10)).Decode(answer)
}
