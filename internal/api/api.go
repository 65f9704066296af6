// Package api is a relay's public face: the standard builder and relay APIs,
// the top-bid websocket and the streaming API. A handler decodes a request,
// calls the Backend and encodes the answer; it holds no rule of the auction.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// Options configures an API. The zero value is ready to use.
type Options struct {
	Logger *slog.Logger
	Limits Limits
	// Ledger, if set, adds the lists of delivered blocks and received bids.
	Ledger Ledger
}

// API is the handler for a relay's public listener.
type API struct {
	backend Backend
	log     *slog.Logger
	mux     *http.ServeMux
	top     *topFeed
	pieces  *pieceCache

	allowance    *allowance
	bidsInFlight *quota
	// Each kind of body has memory of its own, so that neither builders nor a
	// flood of registrations can crowd out a proposer's signed block.
	bidMemory, registrationMemory, blockMemory, savedBidMemory *quota
	// Likewise each kind of signature has its own turns on the cores.
	bidChecks, blockChecks, loginChecks *verifiers
	registering, readingBack            *share

	// lifetime ends the websockets, which an http.Server no longer tracks.
	lifetime     context.Context
	end          context.CancelFunc
	stopWatching func()
}

// New returns the API for a backend. Serve it with NewServer.
func New(backend Backend, options Options) *API {
	limits := options.Limits.withDefaults()
	memory := limits.BodyMemory
	a := &API{
		backend:            backend,
		log:                cmp.Or(options.Logger, slog.Default()),
		mux:                http.NewServeMux(),
		top:                newTopFeed(),
		pieces:             newPieceCache(limits.PieceCacheBytes),
		allowance:          newAllowance(limits.BytesPerSlot),
		bidsInFlight:       newQuota("bids in flight", limits.BidsInFlight, limits.BidsInFlightPerSender),
		bidMemory:          newQuota("bytes of bids being read", memory, memory*3/4),
		registrationMemory: newQuota("bytes of registrations being read", memory/2, memory*7/16),
		blockMemory:        newQuota("bytes of signed blocks being read", memory/2, memory/16),
		savedBidMemory:     newQuota("bytes of saved bids being sent", memory/2, memory*3/8),
		bidChecks:          newVerifiers("bids"),
		blockChecks:        newVerifiers("signed blocks"),
		loginChecks:        newVerifiers("signatures"),
		readingBack:        newShare("read-backs from this address", maxReadBacksPerSender),
		registering:        newShare("registrations from this address", maxRegistrations),
	}
	a.lifetime, a.end = context.WithCancel(context.Background())
	a.stopWatching = backend.WatchTop(a.top.publish)
	a.addRoutes()
	if l := options.Ledger; l != nil {
		a.route(http.MethodGet, "/relay/v1/data/bidtraces/proposer_payload_delivered", listing(l, ledger.Delivered, asDelivered))
		a.route(http.MethodGet, "/relay/v1/data/bidtraces/builder_blocks_received", listing(l, ledger.Received, asReceived))
	}
	return a
}

func (a *API) addRoutes() {
	a.route(http.MethodGet, "/eth/v1/builder/status", a.status)
	a.route(http.MethodPost, "/eth/v1/builder/validators", a.registerValidators)
	a.route(http.MethodGet, "/eth/v1/builder/header/{slot}/{parent_hash}/{pubkey}", a.getHeader)
	a.route(http.MethodPost, "/eth/v1/builder/blinded_blocks", a.revealBlock)
	a.route(http.MethodPost, "/eth/v2/builder/blinded_blocks", a.publishBlock)
	a.route(http.MethodGet, "/relay/v1/builder/validators", a.duties)
	a.route(http.MethodPost, "/relay/v1/builder/blocks", a.submitBlock)
	a.route(http.MethodGet, "/relay/v1/builder/top_bid", a.topBids)
	a.route(http.MethodGet, stream.Path, a.openStream)
	a.route(http.MethodGet, stream.SavedBidPath+"/{slot}/{block_hash}", a.savedBid)
	a.route(http.MethodGet, "/relay/v1/data/validator_registration", a.registration)
	a.mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		a.writeError(w, auction.Refuse(noSuchEndpoint, "no such endpoint"))
	})
}

// route adds an endpoint. Its handler returns an error only if it has written nothing.
func (a *API) route(method, path string, handle func(http.ResponseWriter, *http.Request) error) {
	a.mux.HandleFunc(method+" "+path, func(w http.ResponseWriter, r *http.Request) {
		if err := handle(w, r); err != nil {
			a.writeError(w, err)
		}
	})
	a.mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Allow", method)
		a.writeError(w, auction.Refuse(wrongMethod, "this endpoint takes %s", method))
	})
}

func (a *API) ServeHTTP(w http.ResponseWriter, r *http.Request) { a.mux.ServeHTTP(w, r) }

// Refused counts the requests that each shared limit has turned away.
func (a *API) Refused() map[string]uint64 {
	return map[string]uint64{
		"bids_in_flight":      a.bidsInFlight.refused.Load(),
		"bid_memory":          a.bidMemory.refused.Load(),
		"registration_memory": a.registrationMemory.refused.Load(),
		"block_memory":        a.blockMemory.refused.Load(),
		"saved_bid_memory":    a.savedBidMemory.refused.Load(),
	}
}

// Close ends the websockets. Shutting down the server ends everything else.
func (a *API) Close() {
	a.end()
	a.stopWatching()
}
