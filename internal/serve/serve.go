// Package serve is where proposers reach a relay: the standard builder API. A handler
// decodes a request, calls the Backend and encodes the answer; it holds no rule of the auction.
package serve

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Backend is the relay behind the API. Its methods are called concurrently.
// A client sees the code and text of an *auction.Refusal; any other error is
// logged and answered as auction.Unavailable.
type Backend interface {
	TermsKeeper
	// Network describes the chain.
	Network() *eth.Network
	// Now returns the time as most voters have it.
	Now() time.Time
	// Ready says why the relay cannot serve, or returns nil.
	Ready() error
	// Header returns the best bid as of the given time, or as of now if that is
	// zero. It returns nil and no error if there is no bid. parentRoot is nil before Gloas.
	Header(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error)
	// NextHeader is Header for a stream, which has sent held. Only a new bid, or the last answer, counts as a request.
	NextHeader(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey, asOf time.Time, held *eth.SignedBuilderBid, isLast bool) (*eth.SignedBuilderBid, error)
	// HasBid reports whether such a stream would find a bid now. It serves none.
	HasBid(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey, held *eth.SignedBuilderBid) (bool, error)
	// Unblind publishes a signed block, or from Gloas on its envelope. With reveal it also returns the payload,
	// which will need transit to reach the proposer. It checks the signature through throttle.
	Unblind(ctx context.Context, block *eth.SignedBlock, reveal bool, transit time.Duration, throttle web.Throttle) (payload.Payload, error)
	// Register stores a batch whose signatures have not been checked.
	Register(context.Context, registry.Batch) error

	// URLs are those by which proposers know the network's relays.
	URLs(auction.Slot) []string
	// Proposes reports whether the duties, as last heard, give a slot to a validator.
	Proposes(auction.Slot, auction.PublicKey) bool
	// ClosePaymentCap notes that an authenticated validator wants its bid, so that whoever has seen its auth can send no cap. It does not wait.
	ClosePaymentCap(auction.Slot, auction.PublicKey)
	// SetPaymentCap stores an authenticated validator's cap, if it proposes the slot. Any but the first is ignored, as it may be a replay.
	SetPaymentCap(context.Context, auction.Slot, auction.PublicKey, eth.Gwei) (isFirst bool, _ error)
}

// Limits on one request, after decompression.
const (
	maxBlindedBlockBytes = 4 << 20
	maxRegistrationBytes = 48 << 20
	maxAuthBytes         = 16 << 10
)

// bodyMemory is for proposers' requests. Bids have their own.
const bodyMemory = 64 << 20

// API is the proposers' endpoints.
type API struct {
	backend Backend
	mux     *web.Mux
	memory  *web.Limiter
	signs   *signs
	signed  *lru.Cache[signedAuth, struct{}]
	parsed  *lru.Cache[authText, eth.RequestAuth]
	replies payloadReplies
	// unlisted is the last proposer that named none of the URLs.
	unlisted atomic.Pointer[eth.RequestAuth]

	streams, keptStreams *web.Limiter
	lines                lines
	// lifetime ends the streams, which the HTTP server has let go of.
	lifetime context.Context //nolint:containedctx // It is the API's own.
	end      context.CancelFunc
}

// New adds the proposers' endpoints to mux.
func New(mux *web.Mux, backend Backend) *API {
	a := &API{backend: backend, mux: mux, signs: newSigns()}
	a.signed, a.parsed = lru.NewCache[signedAuth, struct{}](recentAuths), lru.NewCache[authText, eth.RequestAuth](recentAuths)
	a.memory = mux.Report("proposer_memory", &web.Limiter{What: "bytes of proposers' requests", Total: bodyMemory})
	a.streams = mux.Report("streams", &web.Limiter{What: "bid streams", PerKey: streamsPerSender, Total: maxStreams})
	a.keptStreams = &web.Limiter{PerKey: keptPerProposer, Total: recentProposers * keptPerProposer}
	a.lines.places = mux.Report("streams", &web.Limiter{What: "auctions with bid streams", PerKey: keptPerProposer, Total: recentProposers * keptPerProposer})
	a.lines.open = map[question]*line{}
	a.lifetime, a.end = context.WithCancel(context.Background())
	mux.Route(http.MethodGet, "/eth/v1/builder/status", a.status)
	mux.Route(http.MethodPost, "/eth/v1/builder/validators", a.registerValidators)
	mux.Route(http.MethodGet, "/eth/v1/builder/header/{slot}/{parent_hash}/{pubkey}", a.getHeader)
	mux.Route(http.MethodPost, "/eth/v1/builder/blinded_blocks", a.revealBlock)
	mux.Route(http.MethodPost, "/eth/v2/builder/blinded_blocks", a.publishBlock(eth.ParseBlindedBlock))
	mux.Route(http.MethodPost, "/eth/v1/builder/builder_preferences/{pubkey}", a.submitPreferences)
	mux.Route(http.MethodPost, "/eth/v1/builder/execution_payload_bid/{slot}/{parent_hash}/{parent_root}/{pubkey}", a.getPayloadBid)
	mux.Route(http.MethodGet, "/eth/v1/builder/execution_payload_bid_stream/{slot}/{parent_hash}/{parent_root}/{pubkey}", a.streamBids)
	mux.Route(http.MethodPost, "/eth/v1/builder/beacon_blocks", a.publishBlock(eth.ParseBeaconBlock))
	mux.Route(http.MethodPost, builderapi.SetTermsPath+"/{pubkey}", a.setTerms)
	mux.Route(http.MethodPost, builderapi.SignedTermsPath, a.setSignedTerms)
	return a
}

// Close ends the bid streams.
func (a *API) Close() { a.end() }
