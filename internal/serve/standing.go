package serve

import (
	"hash/maphash"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// signs are what tells a proposer's request from a forgery before its signature is checked. They
// decide only which queue it joins, since a proposer may come to a relay that knows nothing of it.
type signs struct {
	// seals are those of the latest stored bids, wherever they entered or were served.
	seals *lru.Cache[auction.Hash, struct{}]
	// proposing has the latest auctions' proposers.
	proposing *lru.Cache[auction.PublicKey, struct{}]

	seed maphash.Seed
	mu   sync.Mutex
	// homes has the address of each validator, by a hash of its key. Only valid registrations add to it.
	homes map[uint32]web.Tag
}

const recentProposers = 8

func newSigns() *signs {
	return &signs{
		seals: lru.NewCache[auction.Hash, struct{}](1 << 12), proposing: lru.NewCache[auction.PublicKey, struct{}](recentProposers),
		seed: maphash.MakeSeed(), homes: map[uint32]web.Tag{},
	}
}

// heardFrom notes where a validator's signature came from. Anyone can replay one that
// is not new, so that counts only if it is the first since the relay started.
func (s *signs) heardFrom(validator auction.PublicKey, address web.Tag, isNew bool) {
	key := uint32(maphash.Comparable(s.seed, validator))
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.homes[key]; isNew || !known {
		s.homes[key] = address
	}
}

func (s *signs) homeOf(validator auction.PublicKey) (address web.Tag, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	address, known = s.homes[uint32(maphash.Comparable(s.seed, validator))]
	return address, known
}

// Opened reserves a share of the relay for an auction's proposer.
func (a *API) Opened(opening auction.Opening) {
	if attributes, err := eth.ParseAttributes(opening); err == nil {
		a.signs.proposing.Add(attributes.Proposer, struct{}{})
		if address, known := a.signs.homeOf(attributes.Proposer); known {
			a.mux.Know(address, web.Proposer)
		}
	}
}

// Learned is told of each stored bid that the relay hears of. It does not block, so it may be called under a lock.
func (a *API) Learned(bid *auction.Bid) { a.signs.seals.Add(bid.Seal, struct{}{}) }
