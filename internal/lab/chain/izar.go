package chain

import (
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// RegisterPQKey gives the first builder a post-quantum key from genesis on.
func (p *Plan) RegisterPQKey(key xmss.PublicKey) { p.RegisterPQKeyOf(p.BuilderKey(), key) }

// RegisterPQKeyOf does that for any builder that has been added.
func (p *Plan) RegisterPQKeyOf(builder auction.PublicKey, key xmss.PublicKey) {
	p.builderWith(builder).pqKey.Store(&pqRegistration{key: key})
}

// keyAt returns the key that must sign a builder's bids and envelopes in a slot. Izar gives one that has registered none a key that nobody holds.
func (p *Plan) keyAt(b *builder, slot auction.Slot) auction.PublicKey {
	if !p.network.InIzar(slot) {
		return b.key
	} else if registered := b.pqKey.Load(); registered != nil {
		return eth.PQKey(registered.key)
	}
	return eth.PQKey(xmss.PublicKey(b.key[:]))
}

// exitedAt reports whether Izar has exited a builder by a slot.
func (p *Plan) exitedAt(b *builder, slot auction.Slot) bool {
	return p.network.InIzar(slot) && b.pqKey.Load() == nil
}

// validatorKeyAt returns a validator's key in a slot's state.
func (p *Plan) validatorKeyAt(slot auction.Slot, index int) auction.PublicKey {
	if p.network.InIzar(slot) {
		return ethtest.KeyIn(eth.Izar, ethtest.Validator(index))
	}
	return p.validators().keys[index]
}

// keyText writes a key at its own length.
func keyText(key auction.PublicKey) string {
	if pq, ok := eth.AsPQ(key); ok {
		return pq.String()
	}
	return key.String()
}

// misfitsState reports whether an id is a key of another length than those in a slot's state.
func (p *Plan) misfitsState(slot auction.Slot, id string) bool {
	key, _ := hexutil.Decode(id)
	return strings.HasPrefix(id, "0x") && p.network.InIzar(slot) != (len(key) == izar.KeySize)
}

// stakeAt is a validator's effective balance. By Izar every fourth has gathered as much as it may.
func (p *Plan) stakeAt(slot auction.Slot, index int) eth.Gwei {
	if p.network.InIzar(slot) && index%4 == 3 {
		return 8192e9
	}
	return 32e9
}

// isRedrawn reports whether Izar will give a slot another proposer than the one that is foreseen while another slot is on sale.
func (p *Plan) isRedrawn(slot, onSale auction.Slot) bool {
	return p.network.InIzar(slot) && !p.network.InIzar(onSale)
}

// recordLeaf notes what a builder's signature has spent, whether or not the node takes its message. There is none before Izar.
func (s *Server) recordLeaf(signature *izar.Signature, slot auction.Slot, envelope bool, root func() (auction.Hash, error)) {
	if signature == nil {
		return
	}
	message, _ := root() // it has been decoded
	s.options.Recorder.Record(history.Leaf{
		From: s.options.Region, At: history.Now(), Slot: uint64(slot), Envelope: envelope,
		Index: xmss.Signature(*signature).LeafIndex(), Root: history.Hash(ethtest.SigningRoot(message, s.plan.network.BeaconBuilderDomain(slot))),
	})
}
