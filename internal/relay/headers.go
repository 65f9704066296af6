package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// Proposers ask around the start of their slot, so an earlier leader is signed only on request.
const signAheadFrom = 600 * time.Millisecond

// servedHeaders is all that getHeader needs. No bid ever waits for it, nor it for a bid.
type servedHeaders struct {
	snapshot atomic.Pointer[headers.Snapshot]
	// upcoming are the bids to sign ahead, and toSign says that they have changed.
	upcoming   atomic.Pointer[[]*auction.Bid]
	toSign     wait.Signal
	lastServed atomic.Pointer[auction.Bid]

	mu     sync.Mutex
	signed map[signing]func() (*eth.SignedBuilderBid, error)
}

// signing is all that a signed header depends on. Only the bid matters before Gloas.
type signing struct {
	bid        auction.Ref
	builder    eth.OnChainBuilder
	paymentCap eth.Gwei
}

func newServedHeaders() *servedHeaders {
	h := &servedHeaders{toSign: wait.NewSignal(), signed: map[signing]func() (*eth.SignedBuilderBid, error){}}
	h.upcoming.Store(new([]*auction.Bid))
	return h
}

// Header implements serve.Backend.
func (r *Relay) Header(ctx context.Context, key auction.Key, proposer auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
	if err := r.whyNotFork(key.Slot); err != nil {
		return nil, err
	}
	bid, err := r.query(ctx, headers.Query{Key: key, Moment: r.moment(asOf), ToSign: true})
	if err != nil || bid == nil {
		return nil, err
	}
	header, err := r.signedHeader(bid)
	if err == nil && header.Trace.Proposer != proposer {
		return nil, auction.Refuse(auction.WrongProposer, "the proposer of slot %d on this parent is %s", key.Slot, header.Trace.Proposer)
	}
	if h := r.headers; h.lastServed.Swap(bid) != bid {
		go r.driver.step(node.Served{Bid: bid}) // for the record, should its block be bid again
	}
	return header, err
}

// winner returns an auction's best bid as of a time, or as of now if that is zero.
func (r *Relay) winner(ctx context.Context, key auction.Key, asOf time.Time) (*auction.Bid, error) {
	return r.query(ctx, headers.Query{Key: key, Moment: r.moment(asOf)})
}

func (r *Relay) moment(asOf time.Time) *time.Duration {
	if asOf.IsZero() {
		return nil
	}
	return new(asOf.Sub(r.network.GenesisTime))
}

func (r *Relay) query(ctx context.Context, q headers.Query) (*auction.Bid, error) {
	snapshot := r.headers.snapshot.Load()
	if bid, answered := snapshot.Winner(q, sinceBoot()); answered {
		return bid, nil
	}
	answer, err := r.driver.ask(ctx, func(request host.RequestID) node.Event { return node.Header{Request: request, Query: q} })
	return answer.Bid, err
}

// publish replaces the snapshot. It runs under the driver's lock.
func (h *servedHeaders) publish(snapshot *headers.Snapshot, now time.Duration) {
	h.snapshot.Store(snapshot)
	if upcoming := snapshot.Upcoming(signAheadFrom, now); !cores.Shared() && !slices.Equal(upcoming, *h.upcoming.Load()) {
		h.upcoming.Store(new(upcoming))
		h.toSign.Raise()
	}
}

// signAhead signs and encodes each header between its bid being stored and becoming visible.
func (r *Relay) signAhead(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.headers.toSign:
		}
		for _, bid := range *r.headers.upcoming.Load() {
			if header, err := r.signedHeader(bid); err == nil { // a request gets the same error
				header.JSON()
			}
		}
	}
}

// signedHeader checks and signs each bid once, which takes about 2 ms.
func (r *Relay) signedHeader(bid *auction.Bid) (*eth.SignedBuilderBid, error) {
	h, s := r.headers, signing{bid: bid.Ref()}
	sign := func() (*eth.SignedBuilderBid, error) { return eth.SignBid(r.network, r.setup.Keys.SigningKey(), bid) }
	if r.network.InGloas(bid.Key.Slot) {
		header, err := eth.ParseHeader(bid)
		if err != nil {
			return nil, err
		}
		if s.builder, err = r.onChainBuilder(); err != nil {
			return nil, err
		}
		s.paymentCap = r.preferences.PaymentCap(bid.Key.Slot, header.Trace().Proposer)
		sign = func() (*eth.SignedBuilderBid, error) { return s.builder.SignBid(r.network, bid, s.paymentCap) }
	}
	h.mu.Lock()
	once := h.signed[s]
	if once == nil {
		once = sync.OnceValues(sign)
		h.signed[s] = once
	}
	h.mu.Unlock()
	return once()
}

func (h *servedHeaders) forget(oldest auction.Slot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.signed, func(s signing, _ func() (*eth.SignedBuilderBid, error)) bool { return s.bid.Slot < oldest })
}
