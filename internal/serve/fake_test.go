package serve_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

var (
	network    = ethtest.Network(eth.Electra, time.Unix(1_700_000_000, 0), 12*time.Second)
	attributes = ethtest.Attributes(network, 7, ethtest.Hash("parent", 1), 0)
)

// fakeBackend has a function for each call that a test cares about.
type fakeBackend struct {
	serve.TermsKeeper
	notReady error
	duties   map[auction.Slot]auction.PublicKey
	header   func(auction.Key, auction.PublicKey, time.Time) (*eth.SignedBuilderBid, error)
	unblind  func(context.Context, *eth.SignedBlock, bool) (payload.Payload, error)
	register func([]eth.Registration) error
	served   atomic.Pointer[eth.SignedBuilderBid] // last, to a stream
}

func (*fakeBackend) Network() *eth.Network { return network }
func (*fakeBackend) Now() time.Time        { return time.Now() }
func (b *fakeBackend) Ready() error        { return b.notReady }

func (b *fakeBackend) Header(_ context.Context, key auction.Key, _ *auction.Hash, proposer auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
	return b.header(key, proposer, asOf)
}

func (b *fakeBackend) Unblind(ctx context.Context, block *eth.SignedBlock, reveal bool, _ time.Duration, _ web.Throttle) (payload.Payload, error) {
	return b.unblind(ctx, block, reveal)
}

func (b *fakeBackend) Register(_ context.Context, batch registry.Batch) error {
	return b.register(batch.Entries)
}

func (*fakeBackend) ClosePaymentCap(auction.Slot, auction.PublicKey) {}

func (b *fakeBackend) Proposes(slot auction.Slot, validator auction.PublicKey) bool {
	return b.duties[slot] == validator
}

func (*fakeBackend) URLs(auction.Slot) []string { return []string{ethtest.URL} }

func (*fakeBackend) SetPaymentCap(context.Context, auction.Slot, auction.PublicKey, eth.Gwei) (bool, error) {
	return true, errors.ErrUnsupported // its chain is not in Gloas
}

func start(t *testing.T, backend *fakeBackend) *webtest.Server {
	t.Helper()
	mux := webtest.NewMux()
	serve.New(mux, backend)
	return webtest.Serve(t, mux)
}

func smallBid(builder int, value uint64) ethtest.Submission {
	return ethtest.NewBid(network, attributes, ethtest.Builder(builder), auction.Wei(value)).Submit(ethtest.NewBody(eth.Electra, 1, 8<<10, 0))
}

func (b *fakeBackend) NextHeader(ctx context.Context, key auction.Key, root *auction.Hash, proposer auction.PublicKey, asOf time.Time, _ *eth.SignedBuilderBid, _ bool) (*eth.SignedBuilderBid, error) {
	bid, err := b.Header(ctx, key, root, proposer, asOf)
	if bid != nil {
		b.served.Store(bid)
	}
	return bid, err
}

func (b *fakeBackend) HasBid(ctx context.Context, key auction.Key, root *auction.Hash, proposer auction.PublicKey, _ *eth.SignedBuilderBid) (bool, error) {
	bid, err := b.Header(ctx, key, root, proposer, time.Time{})
	return bid != nil, err
}
