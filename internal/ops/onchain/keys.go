package onchain

import (
	"context"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// Hold adds to the relay's keys. Calls must not overlap.
func (id *Identity) Hold(keys config.BuilderKeys) { id.held.Store(new(id.Held().With(keys))) }

// Held returns all of them.
func (id *Identity) Held() config.BuilderKeys {
	if held := id.held.Load(); held != nil {
		return *held
	}
	return config.BuilderKeys{}
}

// SignWith gives a builder its post-quantum signer. All of a relay's signers draw on one Leases,
// which gives out each leaf of a slot once. So no leaf of any key signs twice, however the builder changes.
func (id *Identity) SignWith(builder config.PublicKey, signer *PQSigner) {
	id.signers.Store(builder, signer)
}

// signerOf returns nil if there is no builder, or the relay lacks its post-quantum key.
func (id *Identity) signerOf(builder *config.OnChainBuilder) *PQSigner {
	if builder != nil {
		if signer, held := id.signers.Load(builder.Key); held {
			return signer.(*PQSigner) //nolint:forcetypeassert // only SignWith stores
		}
	}
	return nil
}

// Signer returns the post-quantum signer of a slot's builder, or nil.
func (id *Identity) Signer(slot auction.Slot) *PQSigner {
	return id.signerOf(id.policy(slot).OnChainBuilder)
}

// Keys returns a slot's builder with no index, which is enough to sign an envelope.
func (id *Identity) Keys(slot auction.Slot) eth.OnChainBuilder {
	return id.keysOf(id.policy(slot).OnChainBuilder)
}

func (id *Identity) keysOf(builder *config.OnChainBuilder) (keys eth.OnChainBuilder) {
	if builder != nil {
		keys.Key = id.Held().BLS[builder.Key]
	}
	if signer := id.signerOf(builder); signer != nil {
		keys.PQ = signer
	}
	return keys
}

// checkKeys says why the relay could not sign as a policy's builder in a slot.
func (id *Identity) checkKeys(policy *config.Policy, slot auction.Slot) error {
	_, err := id.Held().Of(policy)
	switch signer := id.signerOf(policy.OnChainBuilder); {
	case err != nil || !id.Network.InIzar(slot):
		return err
	case signer == nil:
		return eth.ErrNoPQKey
	case !signer.Life().Has(slot):
		return fmt.Errorf("the leaves of the builder's post-quantum key ran out at slot %d", signer.Life().End())
	}
	return nil
}

// isUnlisted spares Izar's first epoch, in which nothing is bid, and so leaves time to look.
func (id *Identity) isUnlisted(slot auction.Slot) bool {
	if !id.Network.InIzar(slot) || !id.Network.HasPreferences(slot) {
		return false
	}
	signer := id.Signer(slot)
	return signer == nil || !signer.listed.Load()
}

// HasLeaf reports whether the relay has a leaf for the nearest slot's envelope, of a key that the chain would accept.
func (id *Identity) HasLeaf(nearest auction.Slot) bool {
	return id.Signer(nearest).HasLeaf() && !id.isUnlisted(nearest)
}

// PrepareLeaves keeps the signer of each slot's builder ready, and spends nothing on any other.
func (id *Identity) PrepareLeaves(ctx context.Context, leases *Leases) {
	for ok := true; ok; ok = wait.For(ctx, id.Network.SlotDuration/24) {
		slot := leases.NearestSlot()
		if signer := id.Signer(slot); signer != nil {
			signer.Prepare(slot)
		}
	}
}

// CheckOwnBid makes sure that the relay may, and can, sign the envelope for a Gloas block.
// A bid by a builder that the network has left is foreign, since an expelled member can still sign one.
func (id *Identity) CheckOwnBid(block *eth.SignedBlock) error {
	policy := id.policy(block.Slot)
	if err := id.checkKeys(policy, block.Slot); err != nil {
		return auction.Refuse(auction.Unavailable, "this relay cannot sign envelopes: %v", err)
	}
	return block.VerifyBid(id.Network, id.keysOf(policy.OnChainBuilder).KeyIn(block.Fork))
}

// CheckHeldBid is CheckOwnBid for any builder whose key the relay holds. A debt can be disputed after its roster has gone.
func (id *Identity) CheckHeldBid(block *eth.SignedBlock) error {
	for builder := range id.Held().BLS {
		if key := id.keysOf(&config.OnChainBuilder{Key: builder}).KeyIn(block.Fork); key != (auction.PublicKey{}) && block.VerifyBid(id.Network, key) == nil {
			return nil
		}
	}
	return eth.ErrForeignBid
}
