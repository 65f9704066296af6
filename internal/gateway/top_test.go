package gateway_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

func (f *front) dialTop(t *testing.T) *websocket.Conn {
	t.Helper()
	socket, _, err := websocket.Dial(t.Context(), f.URL+"/relay/v1/builder/top_bid", &websocket.DialOptions{HTTPClient: f.Client()}) //nolint:bodyclose // The library closes it.
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

// watchTop subscribes, and returns a function that demands the next frame's value.
func (f *front) watchTop(t *testing.T) (requireTop func(wei uint64)) {
	t.Helper()
	socket := f.dialTop(t)
	var last auction.Value
	return func(wei uint64) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), soon)
		defer cancel()
		for before := last; last == before; { // a relay that takes over repeats the top bid
			_, frame, err := socket.Read(ctx)
			require.NoError(t, err)
			top, err := stream.ParseTopBid(frame)
			require.NoError(t, err)
			last = top.Value
		}
		require.Equal(t, auction.Wei(wei), last)
	}
}

func (r *relay) setTop(t *testing.T, wei uint64) {
	t.Helper()
	s, attributes := newBid(r.network, wei, ethtest.NewBody(eth.Electra, 1, 2000, 0)), ethtest.Attributes(r.network, slot, ethtest.Hash("parent", 1), 0)
	bid, err := eth.NewValidator(r.network).Validate(s.Trace, s.Payload, attributes, ethtest.Registration(r.network, 0, r.network.GenesisTime))
	require.NoError(t, err)
	bid.Key.Attributes = cmp.Or(r.rival, bid.Key.Attributes)
	r.api.TopChanged(bid)
}

func TestTopBidsGoOnWhenTheirRelayFails(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *relay){
		"silent":                      func(t *testing.T, r *relay) { r.link.freeze(t) },
		"cut off from all but itself": func(_ *testing.T, r *relay) { r.tops.CutOff.Store(true) },
		"ready, but on another fork":  func(*testing.T, *relay) {},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			f, first, second := startPair(t, gateway.Config{})
			requireTop := f.watchTop(t)
			first.setTop(t, 100)
			requireTop(100)
			fail(t, first)
			second.setTop(t, 200)
			requireTop(200)
			time.Sleep(3500 * time.Millisecond) // the gateway tries its first relay again
			second.setTop(t, 300)
			requireTop(300)
		})
	}
}

func TestASilentRelayKeepsNoNewSubscriberWaiting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, first, second := startPair(t, gateway.Config{})
		second.setTop(t, 100)
		first.link.freeze(t)
		start := time.Now()
		f.watchTop(t)(100)
		require.Less(t, time.Since(start), 200*time.Millisecond)
	})
}

func TestTopBidsGoOnWhileAnyOneRelayGivesThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := networkIn(eth.Electra)
		var relays []*relay
		for range 5 {
			relays = append(relays, startRelay(t, network))
		}
		f := startGateway(t, gateway.Config{}, relays...)
		relays[3].setTop(t, 100)
		expect := f.watchTop(t)
		expect(100)
		relays[4].setTop(t, 200)
		expect(200)
	})
}

func TestTopBidsComeOnAnyKeyThatCanLogIn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, unusable := startRelay(t, networkIn(eth.Electra)), gateway.Login{Key: eth.GenerateKey()}
		unusable.Authorization = new(builder.Authorize(ethtest.Builder(1), eth.GenerateKey().Public()))
		f := launchGateway(t, gateway.Config{Logins: []gateway.Login{unusable, authorized()}}, r)
		r.setTop(t, 100)
		f.watchTop(t)(100)
	})
}

func TestTopBidsCloseOnceNoRelayGivesThem(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *relay){
		"silent":  func(t *testing.T, r *relay) { r.link.freeze(t) },
		"cut off": func(_ *testing.T, r *relay) { r.tops.CutOff.Store(true) },
	} {
		bubble.Run(t, name, func(t *testing.T) {
			r := startRelay(t, networkIn(eth.Electra))
			socket := startGateway(t, gateway.Config{}, r).dialTop(t)
			r.setTop(t, 100)
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			_, _, err := socket.Read(ctx)
			require.NoError(t, err)
			fail(t, r)
			_, _, err = socket.Read(ctx)
			require.Error(t, err)
			require.NoError(t, ctx.Err(), "the feed stayed open on a bid that may be gone")
		})
	}
}

func TestTopBidsLeaveABidThatOnlyADeadRelayGave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, first, second := startPair(t, gateway.Config{})
		requireTop := f.watchTop(t)
		first.setTop(t, 50)
		requireTop(50)
		time.Sleep(time.Second)
		second.setTop(t, 100)
		requireTop(100)
		second.link.kill()
		requireTop(50)
	})
}
