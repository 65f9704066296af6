// Package ingest is where builders reach a relay: the standard relay API, the
// top-bid websocket and the stream. A handler decodes a request, calls the
// Backend and encodes the answer; it holds no rule of the auction.
package ingest

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// API is the builders' endpoints.
type API struct {
	opened  atomic.Pointer[stream.Auctions]
	lead    atomic.Int64
	backend Backend
	mux     *web.Mux
	top     *topFeed
	limiters
	blobUploads singleflight.Group
	signatures  signatures

	mu              sync.Mutex
	strangersPieces *courier.Table

	sessions sessions
	bodies   wholebody.Waiting

	allowancesMu sync.Mutex
	allowances   map[allowance]*web.Claim

	// lifetime ends the websockets, which an http.Server no longer tracks.
	lifetime context.Context
	end      context.CancelFunc
}

// New adds the builders' endpoints to mux.
func New(mux *web.Mux, backend Backend, limits Limits) *API {
	limits = limits.withDefaults()
	a := &API{backend: backend, mux: mux, limiters: newLimiters(mux, limits), allowances: map[allowance]*web.Claim{}}
	a.strangersPieces = courier.NewTable(limits.BodyMemory / 2)
	a.lifetime, a.end = context.WithCancel(context.Background())
	a.top = newTopFeed(a.lifetime, backend)
	mux.Route(http.MethodGet, "/relay/v1/builder/validators", a.duties)
	mux.Route(http.MethodPost, wholebody.Path, a.submitBlock)
	mux.Route(http.MethodGet, BidCapsPath, a.bidCaps)
	for path := range stream.TopPaths {
		mux.Route(http.MethodGet, path, a.topBids)
	}
	mux.Route(http.MethodGet, stream.Path, a.openStream)
	mux.Route(http.MethodGet, stream.SavedBidPath+"/{slot}/{block_hash}", a.savedBid)
	mux.Route(http.MethodGet, stream.VerdictsPath+"/{slot}/{block_hash}", a.verdicts)
	mux.Route(http.MethodPost, stream.RevocationPath, a.revokeGateways)
	mux.Route(http.MethodGet, stream.RevocationPath+"/{pubkey}", a.lastRevocation)
	return a
}

// Close ends the websockets. Shutting down the server ends everything else.
func (a *API) Close() { a.end() }

// TopChanged is told of each bid that becomes the one served for its auction. It does not block, so it may be called under a lock.
func (a *API) TopChanged(bid *auction.Bid) { a.top.publish(bid) }

// TopVacated is the same for an auction whose only bids have been replaced.
func (a *API) TopVacated(key auction.Key) {
	cut := auction.Cut(key, auction.PublicKey{}, 1)
	cut.Key = key
	a.top.publish(cut)
}
