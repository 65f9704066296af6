package gateway_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/gateway"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/validation"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func TestAnUnreadBidIsToldItsRootAtARelayAndThroughAGateway(t *testing.T) {
	t.Parallel()
	r, root := startRelay(t, networkIn(eth.Electra)), auction.Hash{9}
	r.refuseWith(auction.UnneededOn(root))
	for _, to := range []*webtest.Server{r.direct, startGateway(t, gateway.Config{}, r).Server} {
		require.JSONEq(t, `{"code": 202, "message": "payload attributes not (yet) known", "reason": "not_needed", "beaten_on": "`+root.String()+`",
			"note": "not read, and outbid only if it is built on `+root.String()+`"}`,
			string(to.Post(t, wholebody.Path, webtest.SendSSZ, smallBid(r.network).SSZ()).Body))
	}
}

func TestTopBidsFallForANewAuctionOnTheSameParentHash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, first, second := startPair(t, gateway.Config{})
		requireTop := f.watchTop(t)
		first.setTop(t, 100)
		requireTop(100)
		second.rival = auction.Hash{1}
		second.setTop(t, 5)
		requireTop(5)
		first.setTop(t, 200)
		second.setTop(t, 7)
		requireTop(7)
	})
}

func TestAnEarlierRelaysOutbidOfAnUnreadBidIsNotFinal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.refuseWith(&auction.Refusal{Code: auction.Outbid, Detail: auction.UnneededOn(auction.Hash{9}).Detail})
		f, bid := startGateway(t, gateway.Config{}, r), smallBid(r.network)
		require.Contains(t, string(f.bid(t, bid).Body), auction.NotNeeded)
		require.Equal(t, auction.NotNeeded, answerTo(t, f.dialTCP(t, 0).Send(0, bid.SSZ())).Refusal().Code)
	})
}

// beatEveryBid has a relay settle each bid as beaten on one root, with others announced. Any that is offered again is saved.
func (r *relay) beatEveryBid(on auction.Hash, announced ...*eth.Attributes) {
	r.firm.Store(true)
	roots := validation.NewRoots(&validation.Pipeline{Network: r.network, Announced: func(auction.Key) []*eth.Attributes { return announced }})
	r.judgeWith(func(ctx context.Context, offer *ingest.Offer) error {
		time.Sleep(50 * time.Millisecond)
		beaten, settled := *offer, make(chan error, 1)
		beaten.Answer = func(err error) { settled <- err }
		roots.Settle(ctx, validation.Job{Offer: &beaten, Arrived: time.Now()}, auction.UnneededOn(on), func() { settled <- r.save(ctx, &beaten) })
		return <-settled
	})
}

func TestNoBidOfABurstOverTCPIsOutbidOnAnotherRoot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.beatEveryBid(auction.Hash{9})
		tcp, bid := startGateway(t, gateway.Config{}, r).dialTCP(t, 0), smallBid(r.network).SSZ()
		burst := func(bids int) map[string]int {
			var sent []func(context.Context) (tcpbids.Answer, error)
			for range bids {
				sent = append(sent, tcp.Send(0, bid))
			}
			texts := map[string]int{}
			for _, await := range sent {
				texts[answerTo(t, await).Text]++
			}
			return texts
		}
		const unknown = "payload attributes not (yet) known"
		require.Equal(t, map[string]int{unknown: 50}, burst(50))

		// A relay asks about 128 bids a second.
		texts, unread := burst(150), tcpbids.Answer{Text: "not read, and outbid only if it is built on " + auction.Hash{9}.String() + " [not_needed]"}
		require.Positive(t, texts[unread.Text])
		require.Equal(t, 150, texts[unknown]+texts[unread.Text])
		require.Equal(t, auction.UnneededOn(auction.Hash{9}), unread.Refusal())
	})
}

func TestAGatewayFindsABeatenBidsRootAndUploadsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		own := ethtest.Attributes(r.network, slot, ethtest.Hash("parent", 1), 0)
		r.beatEveryBid(own.ParentRoot)
		f, bid := startGateway(t, gateway.Config{}, r), smallBid(r.network)
		f.bid(t, bid).RequireRefusal(t, http.StatusAccepted, auction.Outbid)
		require.Less(t, r.link.sent.Load(), int64(4<<10))

		r.beatEveryBid(auction.Hash{9}, own)
		f.requireSaved(t, bid, r)
	})
}

func TestNotEvenAnEarlierGatewayIsToldOutbidOfAnUnreadBid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.refuseWith(auction.UnneededOn(auction.Hash{9}))
		for _, isGateway := range []bool{false, true} {
			var heard overheard
			dialer := builder.Dialer{EndOnNewTerms: isGateway, Receipts: isGateway, DialContext: func(ctx context.Context, network, address string) (_ net.Conn, err error) {
				heard.Conn, err = bubble.Dial(ctx, network, address)
				return &heard, err
			}}
			client, err := dialer.Dial(t.Context(), "http://"+r.link.Addr().String(), ethtest.Builder(0))
			require.NoError(t, err)
			_, err = client.Submit(t.Context(), smallBid(r.network).SSZ())
			require.NoError(t, err)
			synctest.Wait()
			require.Contains(t, string(heard.bytes), "not_needed on 0x09")
			require.NoError(t, client.Close())
		}
	})
}

// stallOfBeatenBids judges a healthy relay as a v0.6.0 gateway does: by how long bids wait with none saved or outbid.
func stallOfBeatenBids(t *testing.T, dialer builder.Dialer) (breach error) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.beatEveryBid(ethtest.Attributes(r.network, slot, ethtest.Hash("parent", 1), 0).ParentRoot)
		dialer.DialContext, dialer.EndOnNewTerms, dialer.Receipts = bubble.Dial, true, true
		client, err := dialer.Dial(t.Context(), "http://"+r.link.Addr().String(), ethtest.Builder(0))
		require.NoError(t, err)
		defer client.Close()
		const bids = 50
		bid, answers, beat := smallBid(r.network).SSZ(), make(chan auction.Code, bids), time.Tick(20*time.Millisecond)
		var since time.Time
		for sent, waiting := 0, 0; sent < bids; {
			select {
			case <-beat:
				if sent, waiting = sent+1, waiting+1; waiting == 1 {
					since = time.Now()
				} else if quiet := time.Since(since); quiet > 400*time.Millisecond {
					breach = fmt.Errorf("bids waited for %v with none saved or outbid", quiet)
				}
				go func() {
					answer, _ := client.Submit(t.Context(), bid)
					answers <- answer.Code
				}()
			case code := <-answers:
				require.Contains(t, []auction.Code{auction.Outbid, auction.NotNeeded}, code)
				if waiting--; code == auction.Outbid {
					since = time.Now()
				}
			}
		}
	})
	return breach
}

func TestBeatenBidsDoNotMakeARelayLookStalledToAClientThatFindsRoots(t *testing.T) {
	findsRoots := builder.Dialer{FindRoot: func(_ string, _ func() ([]builder.Piece, error), roots []builder.Hash) (builder.Hash, error) {
		return roots[0], nil
	}}
	require.NoError(t, stallOfBeatenBids(t, findsRoots))
}

type overheard struct {
	net.Conn
	bytes []byte
}

func (o *overheard) Read(p []byte) (int, error) {
	n, err := o.Conn.Read(p)
	o.bytes = append(o.bytes, p[:n]...)
	return n, err
}

func TestAClientThatFindsRootsProducesEachPayloadOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := startRelay(t, networkIn(eth.Electra))
		r.beatEveryBid(auction.Hash{9}, ethtest.Attributes(r.network, slot, ethtest.Hash("parent", 1), 0))
		dialer := builder.Dialer{DialContext: bubble.Dial, FindRoot: func(_ string, produce func() ([]builder.Piece, error), roots []builder.Hash) (builder.Hash, error) {
			pieces, _ := produce()
			return eth.FindRoot(eth.Electra, pieces, roots)
		}}
		client, err := dialer.Dial(t.Context(), "http://"+r.link.Addr().String(), ethtest.Builder(0))
		require.NoError(t, err)
		defer client.Close()
		whole, calls := smallBid(r.network), 0
		bid, err := builder.BidOf(whole.SSZ())
		require.NoError(t, err)
		bid.Pieces = func() ([]builder.Piece, error) { calls++; return whole.Payload, nil }
		answer, err := client.SubmitBid(t.Context(), bid)
		require.NoError(t, err)
		require.Equal(t, []any{builder.Saved, 1}, []any{answer.Code, calls})
	})
}
