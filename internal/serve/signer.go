package serve

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// SignerConfig is what headers are signed with.
type SignerConfig struct {
	Network *eth.Network
	Key     *eth.SecretKey
	// From Gloas on, a header is signed as the on-chain builder, and depends on its proposer's cap.
	Builder    func(auction.Slot) (eth.OnChainBuilder, error)
	PaymentCap func(auction.Slot, auction.PublicKey) (_ eth.Gwei, sent bool)
}

// Signer checks and signs each bid's header once, which takes about 2 ms, or 20 from Izar on. It is safe for concurrent use.
type Signer struct {
	config SignerConfig
	last   atomic.Pointer[bidsProposer]

	mu     sync.Mutex
	signed map[signing]signOnce
}

type signOnce = func() (*eth.SignedBuilderBid, error)

// signing is all that a signed header depends on. Only the bid and fork matter before Gloas.
type signing struct {
	bid        auction.Ref
	fork       eth.Fork
	builder    eth.OnChainBuilder
	paymentCap eth.Gwei
}

// NewSigner returns a signer that has signed nothing.
func NewSigner(config SignerConfig) *Signer {
	return &Signer{config: config, signed: map[signing]signOnce{}}
}

// Sign returns a bid's signed header.
func (s *Signer) Sign(bid *auction.Bid) (*eth.SignedBuilderBid, error) {
	c, key := &s.config, signing{bid: bid.Ref()}
	key.fork, _ = c.Network.ForkAt(bid.Key.Slot) // which may be moved
	sign := func() (*eth.SignedBuilderBid, error) { return eth.SignBid(c.Network, c.Key, bid) }
	if c.Network.InGloas(bid.Key.Slot) {
		proposer, err := s.proposerOf(bid)
		if err != nil {
			return nil, err
		}
		if key.builder, err = c.Builder(bid.Key.Slot); err != nil {
			return nil, err
		}
		key.paymentCap = eth.NoCap
		if paymentCap, sent := c.PaymentCap(bid.Key.Slot, proposer); sent {
			key.paymentCap = paymentCap
		}
		sign = func() (*eth.SignedBuilderBid, error) { return key.builder.SignBid(c.Network, bid, key.paymentCap) }
	}
	s.mu.Lock()
	once := s.signed[key]
	if once == nil {
		once = sync.OnceValues(sign)
		s.signed[key] = once
	}
	s.mu.Unlock()
	header, err := once()
	if err != nil { // a lease may yet come
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.signed, key)
	}
	return header, err
}

type bidsProposer struct {
	bid      *auction.Bid
	proposer auction.PublicKey
}

// proposerOf remembers its last answer, since a crowd asks for one bid.
func (s *Signer) proposerOf(bid *auction.Bid) (auction.PublicKey, error) {
	if last := s.last.Load(); last != nil && last.bid == bid {
		return last.proposer, nil
	}
	header, err := eth.ParseHeader(bid)
	if err != nil {
		return auction.PublicKey{}, err
	}
	proposer := header.Trace().Proposer
	s.last.Store(&bidsProposer{bid, proposer})
	return proposer, nil
}

// Forget drops the headers of earlier slots.
func (s *Signer) Forget(oldest auction.Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.signed, func(key signing, _ signOnce) bool { return key.bid.Slot < oldest })
}
