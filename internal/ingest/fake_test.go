package ingest_test

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/ingesttest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

const blocksPath = "/relay/v1/builder/blocks"

var (
	network    = ethtest.Network(eth.Electra, time.Unix(1_700_000_000, 0), 12*time.Second)
	attributes = ethtest.Attributes(network, 7, ethtest.Hash("parent", 1), 0)
	outbid     = auction.Refuse(auction.Outbid, "a better bid is stored")
)

// fakeBackend has a function for each call that a test cares about.
type fakeBackend struct {
	ingest.Gateways
	ingesttest.Pieces
	ingesttest.Tops
	refusal       error // of every bid
	unheard       error // of every replacement, before its check
	blocked       auction.PublicKey
	consenting    auction.PublicKey
	unlisted      atomic.Bool // every builder
	unconfirmed   error       // why registrations cannot be confirmed
	duties        []ingest.Duty
	dutiesUnknown error
	clockBehind   time.Duration // the relay's own, against network time
	registrations map[auction.PublicKey]eth.Registration

	bid      func(context.Context, ingest.Offer) error
	savedBid func(auction.Slot, auction.Hash, auction.PublicKey) (payload.Payload, error)

	aheadBytes atomic.Int64
	blobs      chan payload.Piece
	publishTop func(*auction.Bid)
}

func (*fakeBackend) Network() *eth.Network                      { return network }
func (*fakeBackend) PublicKey() auction.PublicKey               { return ethtest.Relay().Public() }
func (b *fakeBackend) AllowsBuilder(key auction.PublicKey) bool { return key != b.blocked }
func (b *fakeBackend) Duties() ([]ingest.Duty, error)           { return b.duties, b.dutiesUnknown }

func (b *fakeBackend) ListsBuilder(auction.PublicKey) bool { return !b.unlisted.Load() }
func (*fakeBackend) IsLeaving(auction.PublicKey) bool      { return false }

func (b *fakeBackend) ConsentsToFirmBids(key auction.PublicKey) bool { return key == b.consenting }

func (*fakeBackend) Verdicts(context.Context, auction.Slot, auction.Hash, auction.PublicKey, string) (*stream.Verdicts, error) {
	return nil, auction.NoMajority
}

func (*fakeBackend) TurnedAway(*ingest.Offer, error)  {}
func (b *fakeBackend) WhyUnheard(*ingest.Offer) error { return b.unheard }
func (*fakeBackend) Holding(*ingest.Offer) func()     { return func() {} }

func (b *fakeBackend) Bid(ctx context.Context, offers ...*ingest.Offer) {
	for _, offer := range offers {
		if b.refusal != nil {
			offer.Answer(b.refusal)
		} else {
			go func() { offer.Answer(b.bid(ctx, *offer)) }()
		}
	}
}

func (b *fakeBackend) Blob(_ auction.Slot, _ auction.PublicKey, blob payload.Piece) {
	b.blobs <- blob
}

func (b *fakeBackend) Transactions(_ auction.Slot, _ auction.PublicKey, pieces payload.Payload) {
	b.aheadBytes.Add(int64(pieces.Size()))
}

func (b *fakeBackend) SavedBid(_ context.Context, slot auction.Slot, hash auction.Hash, builder auction.PublicKey, nth int) (payload.Payload, error) {
	if nth > 1 {
		return nil, auction.Refuse(auction.UnknownBid, "each block has one bid")
	}
	return b.savedBid(slot, hash, builder)
}

func (b *fakeBackend) Now() time.Time { return time.Now().Add(b.clockBehind) }

func (b *fakeBackend) ConfirmRegistrations(context.Context, []ingest.Duty) error {
	return b.unconfirmed
}

func (b *fakeBackend) RegistrationFor(_ auction.Slot, key auction.PublicKey) (eth.Registration, bool) {
	registration, ok := b.registrations[key]
	return registration, ok
}

// taken is a bid that a fake backend has fetched.
type taken struct {
	trace  eth.SignedTrace
	pieces payload.Payload
	// Admission charges a bid to its sender, or to its builder if that has logged in.
	sender        string
	authenticated bool
}

func take(ctx context.Context, offer ingest.Offer) (bid taken, err error) {
	fetch := offer.Fetch
	if offer.SignedLast() {
		fetch = offer.FetchSigned
	}
	pieces, err := fetch(ctx, nil)
	return taken{offer.Trace, pieces, offer.Sender, offer.Authenticated}, err
}

// saving returns a backend that fetches and saves every bid.
func saving() (*fakeBackend, <-chan taken) {
	saved := make(chan taken, 16)
	return &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		bid, err := take(ctx, offer)
		if err == nil {
			saved <- bid
		}
		return err
	}}, saved
}

// fetching returns a backend that fetches every bid and keeps none.
func fetching() *fakeBackend {
	return &fakeBackend{bid: func(ctx context.Context, offer ingest.Offer) error {
		_, err := take(ctx, offer)
		return err
	}}
}

// unmetered lets a benchmark or a fuzzer upload for one slot without end.
var unmetered = ingest.Limits{BytesPerSlot: math.MaxInt64}

// refusing returns a backend that refuses every bid unread.
func refusing(err error) *fakeBackend { return &fakeBackend{refusal: err} }

type relay struct {
	*webtest.Server
	api *ingest.API
}

func serve(t testing.TB, backend *fakeBackend, limits ingest.Limits) *relay {
	t.Helper()
	return serveWith(t, backend, limits, webtest.Serve)
}

func serveWith(t testing.TB, backend *fakeBackend, limits ingest.Limits, start func(testing.TB, *web.Mux) *webtest.Server) *relay {
	t.Helper()
	mux := webtest.NewMux()
	api := ingest.New(mux, backend, limits)
	backend.publishTop = api.TopChanged
	server := start(t, mux)
	t.Cleanup(api.Close)
	return &relay{server, api}
}

func submission(builder int, value uint64, body ethtest.Body) ethtest.Submission {
	return ethtest.NewBid(network, attributes, ethtest.Builder(builder), auction.Wei(value)).Submit(body)
}

func smallBid(builder int, value uint64) ethtest.Submission {
	return submission(builder, value, ethtest.NewBody(eth.Electra, 1, 8<<10, 0))
}

// largeBody is well past what net/http would discard by itself.
func largeBody() ethtest.Body { return ethtest.NewBody(eth.Electra, 2, 400<<10, 1) }

var validator = sync.OnceValue(func() *eth.Validator { return eth.NewValidator(network) })

func validated(t testing.TB, s ethtest.Submission) *auction.Bid {
	t.Helper()
	bid, err := validator().Validate(s.Trace, s.Payload, attributes, ethtest.Registration(network, 0, network.GenesisTime))
	require.NoError(t, err)
	return bid
}

func (*fakeBackend) BidCaps(slot auction.Slot) (eth.BidCaps, error) {
	return eth.BidCaps{Slot: slot}, nil
}

func (*fakeBackend) PaymentTerms(auction.Slot, auction.PublicKey) *eth.PaymentTerms { return nil }

func (*fakeBackend) FirmBefore(auction.PublicKey) time.Duration { return 0 }
