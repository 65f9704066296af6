package gateway_test

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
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
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/ingesttest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

const (
	slot = 7
	soon = 10 * time.Second
	poll = 5 * time.Millisecond
)

var outbid = auction.Refuse(auction.Outbid, "a better bid is stored")

// networkIn stays in slot-1 for as long as any test runs.
func networkIn(fork eth.Fork) *eth.Network {
	return ethtest.Network(fork, time.Now().Add(-(slot-1)*time.Hour), time.Hour)
}

func newBid(network *eth.Network, wei uint64, body ethtest.Body) ethtest.Submission {
	attributes := ethtest.Attributes(network, slot, ethtest.Hash("parent", 1), 0)
	return ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(wei)).Submit(body)
}

func smallBid(network *eth.Network) ethtest.Submission {
	return newBid(network, 100, ethtest.NewBody(eth.Electra, 1, 200<<10, 0))
}

// relay is the real builders' API in front of a scripted auction, and behind a link that can fail.
type relay struct {
	firmBefore atomic.Int64
	ingest.Backend
	tops    ingesttest.Tops
	pieces  ingesttest.Pieces
	network *eth.Network
	direct  *webtest.Server
	api     *ingest.API
	mux     *web.Mux
	link    *link

	// rival, unless zero, replaces the attributes of its top bids.
	rival auction.Hash

	judge          atomic.Pointer[judge]
	offers         atomic.Int64
	turnedAway     atomic.Int64
	saved          chan payload.Payload
	blobs          chan payload.Piece
	revoked        atomic.Pointer[trust.Revoked]
	unlisted, firm atomic.Bool
	// unsure is how many logins are still to get unavailable.
	unsure atomic.Int64
}

type judge func(context.Context, *ingest.Offer) error

func startRelay(t testing.TB, network *eth.Network) *relay {
	t.Helper()
	r, mux := &relay{network: network, saved: make(chan payload.Payload, 16), blobs: make(chan payload.Piece, 256)}, webtest.NewMux()
	r.mux = mux
	r.judgeWith(r.save)
	r.api = ingest.New(mux, r, ingest.Limits{BytesPerSlot: math.MaxInt64})
	r.direct = webtest.Serve(t, mux)
	t.Cleanup(r.api.Close)
	r.link = startLink(t, r.direct.Listener.Addr().String())
	return r
}

func (r *relay) judgeWith(j judge) { r.judge.Store(&j) }

func (r *relay) refuseWith(refusal error) {
	r.judgeWith(func(context.Context, *ingest.Offer) error { return refusal })
}

func fetch(ctx context.Context, offer *ingest.Offer) (payload.Payload, error) {
	if offer.SignedLast() {
		return offer.FetchSigned(ctx, nil)
	}
	return offer.Fetch(ctx, nil)
}

func (r *relay) save(ctx context.Context, offer *ingest.Offer) error {
	pieces, err := fetch(ctx, offer)
	if err == nil {
		err = offer.Trace.Verify(r.network)
	}
	if err == nil {
		r.saved <- pieces
	}
	return err
}

func (r *relay) Bid(ctx context.Context, offers ...*ingest.Offer) {
	for _, offer := range offers {
		r.offers.Add(1)
		go func() { offer.Answer((*r.judge.Load())(ctx, offer)) }()
	}
}

func (r *relay) Network() *eth.Network                     { return r.network }
func (*relay) Now() time.Time                              { return time.Now() }
func (*relay) PublicKey() auction.PublicKey                { return ethtest.Relay().Public() }
func (*relay) AllowsBuilder(auction.PublicKey) bool        { return true }
func (r *relay) ListsBuilder(auction.PublicKey) bool       { return !r.unlisted.Load() }
func (*relay) IsLeaving(auction.PublicKey) bool            { return false }
func (r *relay) ConsentsToFirmBids(auction.PublicKey) bool { return r.firm.Load() }

func (r *relay) FirmBefore(auction.PublicKey) time.Duration {
	return time.Duration(r.firmBefore.Load())
}

func (r *relay) Ready() error                { return r.tops.Ready() }
func (r *relay) Serves(key auction.Key) bool { return r.tops.Serves(key) }

func (r *relay) TurnedAway(*ingest.Offer, error) { r.turnedAway.Add(1) }
func (*relay) WhyUnheard(*ingest.Offer) error    { return nil }
func (*relay) Holding(*ingest.Offer) func()      { return func() {} }
func (*relay) Duties() ([]ingest.Duty, error)    { return []ingest.Duty{{Slot: slot}}, nil }

func (*relay) ConfirmRegistrations(context.Context, []ingest.Duty) error { return nil }

func (r *relay) RegistrationFor(auction.Slot, auction.PublicKey) (eth.Registration, bool) {
	return ethtest.Registration(r.network, 0, r.network.GenesisTime), true
}

func (*relay) BidCaps(slot auction.Slot) (eth.BidCaps, error) { return eth.BidCaps{Slot: slot}, nil }

func (*relay) PaymentTerms(auction.Slot, auction.PublicKey) *eth.PaymentTerms { return nil }

func (r *relay) Blob(_ auction.Slot, _ auction.PublicKey, blob payload.Piece) {
	r.blobs <- blob
}

func (r *relay) AdmitGateway(a *stream.Authorization) error {
	if r.unsure.Add(-1) >= 0 {
		return auction.NoMajority
	} else if last := r.revoked.Load(); last != nil && !last.Spares(a.Gateway, a.After) {
		return auction.Refuse(auction.BuilderNotAllowed, "revoked")
	}
	return nil
}

func (r *relay) LastRevocation(context.Context, auction.PublicKey) (last trust.Revoked, _ error) {
	if stored := r.revoked.Load(); stored != nil {
		last = *stored
	}
	return last, nil
}

func (r *relay) RevokeGateways(_ context.Context, _ auction.PublicKey, next trust.Revoked) error {
	r.revoked.Store(&next)
	return nil
}

// link carries a relay's connections, and can drop them or hold their bytes back.
type link struct {
	net.Listener
	sent atomic.Int64 // towards the relay
	// pace, if set, returns once so many bytes may go towards the relay.
	pace atomic.Pointer[func(bytes int)]
	// thawed, if set, is closed once bytes may flow.
	thawed atomic.Pointer[chan struct{}]
	// hidesVoid takes that term out of the relay's welcome, as v0.6.0 has none.
	hidesVoid atomic.Bool

	mu   sync.Mutex
	open []net.Conn
}

// listen opens a real port, except in a bubble. A gateway judges relays by 100 ms, so a test of its choice among them needs one.
func listen(t testing.TB) net.Listener {
	t.Helper()
	if bubble.Inside() {
		return bubble.Listen()
	}
	listener, err := gateway.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func startLink(t testing.TB, relayAddress string) *link {
	t.Helper()
	l := &link{Listener: listen(t)}
	t.Cleanup(l.kill)
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := bubble.Dial(t.Context(), "tcp", relayAddress)
			if err != nil {
				_ = near.Close()
				continue
			}
			l.mu.Lock()
			l.open = append(l.open, near, far)
			l.mu.Unlock()
			go l.carry(far, near, &l.sent)
			go l.carry(near, far, new(atomic.Int64))
		}
	}()
	return l
}

func (l *link) carry(to, from net.Conn, count *atomic.Int64) {
	defer to.Close()
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if pace := l.pace.Load(); pace != nil && count == &l.sent {
			(*pace)(n)
		}
		if thawed := l.thawed.Load(); thawed != nil {
			<-*thawed
		}
		if l.hidesVoid.Load() && count != &l.sent {
			copy(buffer, bytes.ReplaceAll(buffer[:n], []byte("void"), []byte("none")))
		}
		count.Add(int64(n))
		if _, lost := to.Write(buffer[:n]); err != nil || lost != nil {
			return
		}
	}
}

func (l *link) dropConnections() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.open {
		_ = conn.Close()
	}
}

func (l *link) kill() {
	_ = l.Close()
	l.dropConnections()
}

func (l *link) freeze(t testing.TB) (thaw func()) {
	thawed := make(chan struct{})
	l.thawed.Store(&thawed)
	thaw = sync.OnceFunc(func() { close(thawed) })
	t.Cleanup(thaw)
	return thaw
}

// front is a running gateway, as its builder sees it.
type front struct {
	*webtest.Server
	*gateway.Gateway
	tcp string
}

func authorized() gateway.Login {
	key := eth.GenerateKey()
	return gateway.Login{Key: key, Authorization: new(builder.Authorize(ethtest.Builder(0), key.Public()))}
}

// startGateway returns once every link works.
func startGateway(t testing.TB, config gateway.Config, relays ...*relay) *front {
	t.Helper()
	f := launchGateway(t, config, relays...)
	require.Eventually(t, func() bool { return f.problems() == "" }, soon, poll)
	return f
}

func launchGateway(t testing.TB, config gateway.Config, relays ...*relay) *front {
	t.Helper()
	for _, r := range relays {
		config.Relays = append(config.Relays, "http://"+r.PublicKey().String()+"@"+r.link.Addr().String())
	}
	if config.Logger = slog.New(slog.DiscardHandler); config.Logins == nil {
		config.Logins = []gateway.Login{authorized()}
	}
	config.TCP, config.Dial = listen(t), bubble.Dial
	g, err := gateway.New(config)
	require.NoError(t, err)
	listener, served := listen(t), make(chan error)
	go func() { served <- g.Serve(t.Context(), listener) }()

	// Only its client and its address are used.
	server := &httptest.Server{Listener: listen(t), Config: web.NewServer(nil)}
	server.Start()
	server.Close()
	server.URL, server.Listener = "http://"+listener.Addr().String(), listener
	server.Client().Transport = &http.Transport{DialContext: bubble.Dial}
	t.Cleanup(func() {
		server.Client().CloseIdleConnections()
		require.NoError(t, <-served)
	})
	return &front{&webtest.Server{Server: server}, g, config.TCP.Addr().String()}
}

func (f *front) problems() (all string) {
	for _, l := range f.Status().Links {
		all += l.Problem
	}
	return all
}

func (f *front) bid(t testing.TB, bid ethtest.Submission) webtest.Reply {
	t.Helper()
	return f.Post(t, wholebody.Path, webtest.SendSSZ, bid.SSZ())
}

func (f *front) requireSaved(t testing.TB, bid ethtest.Submission, at *relay) {
	t.Helper()
	reply := f.bid(t, bid)
	require.Equal(t, http.StatusOK, reply.Status, "%s", reply.Body)
	require.Equal(t, bid.Payload.Root(), receive(t, at.saved).Root())
}

func (f *front) metric(t testing.TB, name string) string {
	t.Helper()
	_, rest, _ := strings.Cut(string(f.Get(t, "/metrics", nil).Body), "\ntollgate_gateway_"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func receive[T any](t testing.TB, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(soon):
		require.FailNow(t, "nothing came")
	}
	return value
}

func (r *relay) UsePieces(use func(*courier.Table)) { r.pieces.UsePieces(use) }
