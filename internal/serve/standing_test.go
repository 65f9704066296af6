package serve_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
	"github.com/tollgate-relay/tollgate/internal/web/webtest"
)

func postFrom(t *testing.T, relay *webtest.Server, address byte, path string, body []byte) webtest.Raw {
	c := relay.Dial(t, address)
	c.Begin(t, path, webtest.SendSSZ, len(body))
	c.Send(t, body)
	return c
}

// newestWins accepts every registration, and knows which are new.
type newestWins struct {
	fakeBackend
	newest atomic.Uint64
}

func (b *newestWins) Register(_ context.Context, batch registry.Batch) error {
	for _, e := range batch.Entries {
		batch.Accepted(e.Validator, b.newest.Swap(e.Timestamp) < e.Timestamp)
	}
	return nil
}

func TestReplayingARegistrationDoesNotTakeItsProposersPlace(t *testing.T) {
	mux, backend := webtest.NewMux(), &newestWins{}
	backend.header = func(auction.Key, auction.PublicKey, time.Time) (*eth.SignedBuilderBid, error) {
		return served(t, smallBid(0, 100)), nil
	}
	api := serve.New(mux, backend)
	mux.Route(http.MethodPost, "/standing", func(w http.ResponseWriter, r *http.Request) error { return web.WriteJSON(w, web.ClientOf(r).Standing) })
	relay := webtest.Serve(t, mux)
	requireStanding := func(address byte, want web.Standing) {
		t.Helper()
		require.Equal(t, fmt.Sprint(want), string(postFrom(t, relay, address, "/standing", nil).Reply(t).Body))
	}
	register := func(address byte, signed time.Duration) {
		body := ethtest.Registration(network, 0, network.GenesisTime.Add(signed)).SSZ()
		require.Equal(t, http.StatusOK, postFrom(t, relay, address, validatorsPath, body).Reply(t).Status)
	}
	const asker, home, replayer, newHome = 1, 2, 3, 4

	register(home, 0)
	register(replayer, 0)
	requireStanding(home, web.Stranger)
	api.Opened(attributes.Opening())
	requireStanding(home, web.Proposer)
	requireStanding(replayer, web.Stranger)

	register(newHome, time.Second)
	api.Opened(attributes.Opening())
	requireStanding(newHome, web.Proposer)

	relay.Get(t, headerPath(attributes.Slot, attributes.ParentHash, attributes.Proposer), nil)
	requireStanding(asker, web.Served)

	for address, want := range map[byte]web.Standing{asker: web.Unlikely, newHome: web.Proposer} {
		forger := web.ClientAt(fmt.Sprintf("127.0.0.%d:1", address))
		require.Error(t, mux.Check(t.Context(), forger, func() error { return auction.Refuse(auction.BadSignature, "forged") }))
		requireStanding(address, want)
	}
}

// checkOrder reports the block hash of each check in its turn.
type checkOrder struct {
	fakeBackend
	arrived, checked chan auction.Hash
}

func (b *checkOrder) Unblind(ctx context.Context, block *eth.SignedBlock, _ bool, _ time.Duration, throttle web.Throttle) (payload.Payload, error) {
	b.arrived <- block.BlockHash
	return nil, throttle(ctx, func() error {
		b.checked <- block.BlockHash
		return auction.Refuse(auction.BadSignature, "forged")
	})
}

func TestABlockOfAStoredBidOvertakesForgeriesFromItsOwnAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const forgeries = 50
		mux, backend := webtest.NewMux(), &checkOrder{arrived: make(chan auction.Hash), checked: make(chan auction.Hash)}
		mux.Checks.Width = 1
		stored, forged := smallBid(0, 100), signedBlock(t, smallBid(1, 100)).SSZ()
		bid, err := eth.NewValidator(network).Validate(stored.Trace, stored.Payload, attributes, ethtest.Registration(network, 0, network.GenesisTime))
		require.NoError(t, err)
		serve.New(mux, backend).Learned(bid)
		relay := webtest.Serve(t, mux)
		for range forgeries {
			postFrom(t, relay, 1, blindedV2Path, forged)
			<-backend.arrived
		}
		postFrom(t, relay, 1, blindedV2Path, signedBlock(t, stored).SSZ())
		<-backend.arrived
		time.Sleep(50 * time.Millisecond) // for it to join the queue

		var order []auction.Hash
		for range forgeries + 1 {
			order = append(order, <-backend.checked)
		}
		require.Contains(t, order[:3], stored.Trace.BlockHash)
	})
}

// slowBatches checks large batches until they are evicted.
type slowBatches struct {
	fakeBackend
	started chan struct{}
}

func (b *slowBatches) Register(ctx context.Context, batch registry.Batch) error {
	if len(batch.Entries) > 1 {
		b.started <- struct{}{}
		<-ctx.Done()
	}
	return context.Cause(ctx)
}

func TestBatchesBeingCheckedKeepNobodyOut(t *testing.T) {
	mux, backend := webtest.NewMux(), &slowBatches{started: make(chan struct{})}
	serve.New(mux, backend)
	relay, one := webtest.Serve(t, mux), ethtest.Registration(network, 0, network.GenesisTime).SSZ()
	var batches []webtest.Raw
	for range 5 {
		batches = append(batches, postFrom(t, relay, 1, validatorsPath, bytes.Repeat(one, 75_000)))
		<-backend.started
	}
	batches[0].Reply(t).RequireRefusal(t, http.StatusTooManyRequests, auction.Overloaded)
	require.Equal(t, http.StatusOK, postFrom(t, relay, 1, validatorsPath, one).Reply(t).Status)
}
