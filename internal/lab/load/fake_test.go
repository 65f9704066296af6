package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/ingesttest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

// fakeNetwork is one auction in memory, behind the real API of several relays.
// It validates every bid in full, beaten or not.
type fakeNetwork struct {
	serve.TermsKeeper
	ingest.Gateways
	ingesttest.Pieces
	plan      *chain.Plan
	validator *eth.Validator

	mu            sync.Mutex
	registrations map[auction.PublicKey]eth.Registration
	best          map[auction.Key]*auction.Bid
	payloads      map[auction.Hash]payload.Payload
	watchers      []func(*auction.Bid)
}

func TestMain(m *testing.M) {
	dial, listen = bubble.Dial, func(ctx context.Context, address string) (net.Listener, error) {
		if bubble.Inside() {
			return bubble.Listen(), nil
		}
		return gateway.Listen(ctx, address)
	}
	m.Run()
}

func openPort(t *testing.T) net.Listener {
	t.Helper()
	listener, err := listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// startFakeNetwork returns a relay for each region. Those that are down answer everything with 503.
func startFakeNetwork(t *testing.T, plan *chain.Plan, regions int, down map[int]bool) (relays []Relay) {
	t.Helper()
	n := &fakeNetwork{
		plan: plan, validator: eth.NewValidator(plan.Network()),
		registrations: map[auction.PublicKey]eth.Registration{}, best: map[auction.Key]*auction.Bid{}, payloads: map[auction.Hash]payload.Payload{},
	}
	for i := range regions {
		handler := webtest.NewMux()
		serve.New(handler, n)
		builders := ingest.New(handler, n, ingest.Limits{})
		n.watchers = append(n.watchers, builders.TopChanged)
		server := &httptest.Server{Listener: openPort(t), Config: web.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if down[i] {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(w, r)
		}))}
		server.Start()
		t.Cleanup(server.Close)
		t.Cleanup(builders.Close)
		relays = append(relays, Relay{Name: fmt.Sprint("relay-", i), Region: fmt.Sprint("region-", i), URL: server.URL, Key: n.PublicKey()})
	}
	return relays
}

func (*fakeNetwork) Now() time.Time { return time.Now() }

func (n *fakeNetwork) Network() *eth.Network                   { return n.plan.Network() }
func (*fakeNetwork) PublicKey() auction.PublicKey              { return ethtest.Relay().Public() }
func (*fakeNetwork) Serves(auction.Key) bool                   { return true }
func (*fakeNetwork) Ready() error                              { return nil }
func (*fakeNetwork) ListsBuilder(auction.PublicKey) bool       { return true }
func (*fakeNetwork) IsLeaving(auction.PublicKey) bool          { return false }
func (*fakeNetwork) ConsentsToFirmBids(auction.PublicKey) bool { return false }

func (*fakeNetwork) TurnedAway(*ingest.Offer, error)      {}
func (*fakeNetwork) WhyUnheard(*ingest.Offer) error       { return nil }
func (*fakeNetwork) Holding(*ingest.Offer) func()         { return func() {} }
func (*fakeNetwork) AllowsBuilder(auction.PublicKey) bool { return true }
func (*fakeNetwork) Duties() ([]ingest.Duty, error)       { return nil, nil }

var gatewayLogins atomic.Int64

func (*fakeNetwork) AdmitGateway(*stream.Authorization) error {
	gatewayLogins.Add(1)
	return nil
}

func (*fakeNetwork) Blob(auction.Slot, auction.PublicKey, payload.Piece) {}

func (n *fakeNetwork) Bid(ctx context.Context, offers ...*ingest.Offer) {
	for _, offer := range offers {
		go func() { offer.Answer(n.judge(ctx, offer)) }()
	}
}

func (n *fakeNetwork) judge(ctx context.Context, offer *ingest.Offer) (err error) {
	fetch := offer.Fetch
	if offer.SignedLast() {
		fetch = offer.FetchSigned
	}
	pieces, err := fetch(ctx, nil)
	if err != nil {
		return err
	}
	trace := offer.Trace
	parent, known := n.plan.Slot(trace.Slot).Parent(trace.Parent)
	if !known {
		return auction.Refuse(auction.UnknownParent, "not in the plan")
	}
	if err := trace.Verify(n.Network()); err != nil {
		return err
	}
	registration := ethtest.Registration(n.Network(), int(parent.Attributes.ProposerIndex), n.Network().GenesisTime)
	bid, err := n.validator.Validate(trace, pieces, parent.Attributes, registration)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if best := n.best[bid.Key.Bare()]; best != nil && best.Rank.Beats(&bid.Rank) {
		return auction.Refuse(auction.Outbid, "a better bid is stored")
	}
	n.best[bid.Key.Bare()], n.payloads[trace.BlockHash] = bid, pieces
	for _, changed := range n.watchers {
		changed(bid)
	}
	return nil
}

func (*fakeNetwork) Verdicts(context.Context, auction.Slot, auction.Hash, auction.PublicKey, string) (*builder.Verdicts, error) {
	return nil, auction.NoMajority
}

func (n *fakeNetwork) SavedBid(_ context.Context, _ auction.Slot, block auction.Hash, _ auction.PublicKey, _ int) (payload.Payload, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.payloads[block] == nil {
		return nil, auction.Refuse(auction.UnknownBid, "no such bid")
	}
	return n.payloads[block], nil
}

func (n *fakeNetwork) Header(_ context.Context, key auction.Key, _ *auction.Hash, _ auction.PublicKey, _ time.Time) (*eth.SignedBuilderBid, error) {
	n.mu.Lock()
	best := n.best[key]
	n.mu.Unlock()
	if best == nil {
		return nil, nil //nolint:nilnil // the Backend's way to say "no bid"
	}
	return eth.SignBid(n.Network(), ethtest.Relay(), best)
}

func (n *fakeNetwork) Unblind(ctx context.Context, block *eth.SignedBlock, _ bool, _ time.Duration, _ web.Throttle) (payload.Payload, error) {
	proposer := ethtest.Validator(int(block.ProposerIndex)).Public()
	if _, registered := n.RegistrationFor(0, proposer); !registered {
		return nil, auction.Refuse(auction.Unregistered, "unknown proposer")
	}
	if err := block.Verify(n.Network(), proposer); err != nil {
		return nil, err
	}
	return n.SavedBid(ctx, block.Slot, block.BlockHash, auction.PublicKey{}, 0)
}

func (n *fakeNetwork) Register(_ context.Context, batch registry.Batch) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, registration := range batch.Entries {
		n.registrations[registration.Validator] = registration
	}
	return nil
}

func (*fakeNetwork) ConfirmRegistrations(context.Context, []ingest.Duty) error { return nil }

func (n *fakeNetwork) RegistrationFor(_ auction.Slot, key auction.PublicKey) (eth.Registration, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	registration, found := n.registrations[key]
	return registration, found
}

func (*fakeNetwork) URLs(auction.Slot) []string { return nil }

func (*fakeNetwork) SetPaymentCap(context.Context, auction.Slot, auction.PublicKey, eth.Gwei) (bool, error) {
	return true, errors.ErrUnsupported // its chain is not in Gloas
}

func (*fakeNetwork) PaymentTerms(auction.Slot, auction.PublicKey) *eth.PaymentTerms { return nil }

func (n *fakeNetwork) NextHeader(ctx context.Context, key auction.Key, root *auction.Hash, proposer auction.PublicKey, asOf time.Time, _ *eth.SignedBuilderBid, _ bool) (*eth.SignedBuilderBid, error) {
	return n.Header(ctx, key, root, proposer, asOf)
}

func (n *fakeNetwork) HasBid(ctx context.Context, key auction.Key, root *auction.Hash, proposer auction.PublicKey, _ *eth.SignedBuilderBid) (bool, error) {
	bid, err := n.Header(ctx, key, root, proposer, time.Time{})
	return bid != nil, err
}

func (*fakeNetwork) BidCaps(auction.Slot) (eth.BidCaps, error) { return eth.BidCaps{}, nil }

func (*fakeNetwork) Transactions(auction.Slot, auction.PublicKey, payload.Payload) {}

func (*fakeNetwork) Proposes(auction.Slot, auction.PublicKey) bool { return false }

func (*fakeNetwork) ClosePaymentCap(auction.Slot, auction.PublicKey) {}

func (*fakeNetwork) FirmBefore(auction.PublicKey) time.Duration { return 0 }
