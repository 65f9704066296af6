package chain

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// firstBuilder is the index of ethtest.OnChainBuilder, which later builders follow.
var firstBuilder = ethtest.OnChainBuilder().Index

// registry has the chain's builders. Its lock covers their deposits and exits.
type registry struct {
	mu  sync.Mutex
	all []*builder
	// sales has each scripted block's, once it has been asked for.
	sales map[auction.Hash]func() *sale
}

type builder struct {
	index uint64
	key   auction.PublicKey
	// deposits are in order. The first names the owner.
	deposits []deposit
	// exit is the slot of the block that took its exit, or zero.
	exit  auction.Slot
	pqKey atomic.Pointer[pqRegistration]
}

type deposit struct {
	slot   auction.Slot
	amount eth.Gwei
	owner  eth.Address
}

// SetBuilder leaves the chain one builder. If that is not deposited, it has none until a deposit is sent.
func (p *Plan) SetBuilder(key auction.PublicKey, deposited bool) {
	p.builder.mu.Lock()
	p.builder.all, p.builder.sales = nil, map[auction.Hash]func() *sale{}
	p.builder.mu.Unlock()
	p.AddBuilder(key, deposited)
}

// AddBuilder gives a key the next index. If it is deposited, it has the script's stake from genesis on.
func (p *Plan) AddBuilder(key auction.PublicKey, deposited bool) {
	p.builder.mu.Lock()
	defer p.builder.mu.Unlock()
	if b := p.builder.add(key); deposited {
		b.deposits = []deposit{{amount: stake.Reserve + eth.Gwei(p.script.StakeETH*1e9), owner: ethtest.CoopOwner}}
	}
}

// add needs the lock.
func (r *registry) add(key auction.PublicKey) *builder {
	if i := slices.IndexFunc(r.all, func(b *builder) bool { return b.key == key }); i >= 0 {
		return r.all[i]
	}
	r.all = append(r.all, &builder{index: firstBuilder + uint64(len(r.all)), key: key})
	return r.all[len(r.all)-1]
}

func (p *Plan) builders() []*builder {
	p.builder.mu.Lock()
	defer p.builder.mu.Unlock()
	return slices.Clone(p.builder.all)
}

// builderThat returns nil if there is none.
func (p *Plan) builderThat(is func(*builder) bool) *builder {
	for _, b := range p.builders() {
		if is(b) {
			return b
		}
	}
	return nil
}

func (p *Plan) builderAt(index uint64) *builder {
	return p.builderThat(func(b *builder) bool { return b.index == index })
}

func (p *Plan) builderWith(key auction.PublicKey) *builder {
	return p.builderThat(func(b *builder) bool { return b.key == key })
}

// BuilderKey returns the first builder's key.
func (p *Plan) BuilderKey() auction.PublicKey { return p.builders()[0].key }

// BuilderKeys returns the keys that must sign a slot's bids and envelopes.
func (p *Plan) BuilderKeys(slot auction.Slot) ethtest.BuilderKeys {
	keys := ethtest.BuilderKeys{}
	for _, b := range p.builders() {
		keys[b.index] = p.keyAt(b, slot)
	}
	return keys
}
