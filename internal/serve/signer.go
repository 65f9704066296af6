package serve

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// SignAheadFrom is how long before its slot a header is worth signing unasked. Proposers ask around the slot's start.
const SignAheadFrom = 600 * time.Millisecond

// SignerConfig is what headers are signed with.
type SignerConfig struct {
	Network *eth.Network
	Key     *eth.SecretKey
	// From Gloas on, a header is signed as the on-chain builder, and depends on its proposer's cap.
	Builder    func() (eth.OnChainBuilder, error)
	PaymentCap func(auction.Slot, auction.PublicKey) eth.Gwei
}

// Signer checks and signs each bid's header once, which takes about 2 ms. It is safe for concurrent use.
type Signer struct {
	config SignerConfig
	// upcoming are the bids to sign ahead, and changed says that they are new.
	upcoming atomic.Pointer[[]*auction.Bid]
	changed  wait.Signal

	mu     sync.Mutex
	signed map[signing]signOnce
}

type signOnce = func() (*eth.SignedBuilderBid, error)

// signing is all that a signed header depends on. Only the bid matters before Gloas.
type signing struct {
	bid        auction.Ref
	builder    eth.OnChainBuilder
	paymentCap eth.Gwei
}

// NewSigner returns a signer that has signed nothing.
func NewSigner(config SignerConfig) *Signer {
	s := &Signer{config: config, changed: wait.NewSignal(), signed: map[signing]signOnce{}}
	s.upcoming.Store(new([]*auction.Bid))
	return s
}

// Sign returns a bid's signed header.
func (s *Signer) Sign(bid *auction.Bid) (*eth.SignedBuilderBid, error) {
	c, key := &s.config, signing{bid: bid.Ref()}
	sign := func() (*eth.SignedBuilderBid, error) { return eth.SignBid(c.Network, c.Key, bid) }
	if c.Network.InGloas(bid.Key.Slot) {
		header, err := eth.ParseHeader(bid)
		if err != nil {
			return nil, err
		}
		if key.builder, err = c.Builder(); err != nil {
			return nil, err
		}
		key.paymentCap = c.PaymentCap(bid.Key.Slot, header.Trace().Proposer)
		sign = func() (*eth.SignedBuilderBid, error) { return key.builder.SignBid(c.Network, bid, key.paymentCap) }
	}
	s.mu.Lock()
	once := s.signed[key]
	if once == nil {
		once = sync.OnceValues(sign)
		s.signed[key] = once
	}
	s.mu.Unlock()
	return once()
}

// Expect names the bids that a proposer may soon be given. It never blocks.
func (s *Signer) Expect(upcoming []*auction.Bid) {
	if !slices.Equal(upcoming, *s.upcoming.Load()) {
		s.upcoming.Store(new(upcoming))
		s.changed.Raise()
	}
}

// Run signs and encodes each expected header, so that it is ready by the time its bid is visible.
func (s *Signer) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		}
		for _, bid := range *s.upcoming.Load() {
			if header, err := s.Sign(bid); err == nil { // a request gets the same error
				header.JSON()
			}
		}
	}
}

// Forget drops the headers of earlier slots.
func (s *Signer) Forget(oldest auction.Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.signed, func(key signing, _ signOnce) bool { return key.bid.Slot < oldest })
}
