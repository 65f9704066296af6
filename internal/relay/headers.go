package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// maxSignedHeaders is more than the steps that are served within one round trip.
	maxSignedHeaders = 64
	// Proposers ask once their slot has begun, so an earlier leader is signed only on request.
	signAheadFrom = 250 * time.Millisecond
)

// headers checks and signs each served bid once, which takes about 2 ms.
type headers struct {
	mu     sync.Mutex
	signed map[auction.Hash]func() (*eth.SignedBuilderBid, error)

	leader    atomic.Pointer[auction.Bid]
	newLeader wait.Signal
}

func (r *Relay) signedHeader(bid *auction.Bid) (*eth.SignedBuilderBid, error) {
	h := &r.headers
	h.mu.Lock()
	once := h.signed[bid.ID]
	if once == nil {
		if h.signed == nil || len(h.signed) >= maxSignedHeaders {
			h.signed = map[auction.Hash]func() (*eth.SignedBuilderBid, error){}
		}
		once = sync.OnceValues(func() (*eth.SignedBuilderBid, error) { return eth.SignBid(r.network, r.setup.Keys.SigningKey(), bid) })
		h.signed[bid.ID] = once
	}
	h.mu.Unlock()
	return once()
}

func (r *Relay) noteLeader(bid *auction.Bid) {
	if !cores.Shared() && r.network.SlotStart(bid.Key.Slot).Sub(r.wallClock()) < signAheadFrom {
		r.headers.leader.Store(bid)
		r.headers.newLeader.Raise()
	}
}

// signAhead has the leader's header ready before it is asked for. It skips any that is overtaken meanwhile.
func (r *Relay) signAhead(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.headers.newLeader:
			_, _ = r.signedHeader(r.headers.leader.Load()) // a request gets the same error
		}
	}
}
