package eth

import (
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Preferences are what a proposer has gossiped for one slot. They replace registrations from Gloas on.
type Preferences struct {
	Slot          auction.Slot
	ProposerIndex uint64
	// DependentRoot names the branch of the chain on which the validator proposes the slot.
	DependentRoot auction.Hash

	message   *gloas.ProposerPreferences
	signature []byte
}

// ParsePreferences reads signed proposer preferences in JSON. They differ between forks only in their signature.
func ParsePreferences(text []byte) (*Preferences, error) {
	var signed struct {
		Message   *gloas.ProposerPreferences `json:"message"`
		Signature hexutil.Bytes              `json:"signature"`
	}
	err := guarded(func() error { return json.Unmarshal(text, &signed) })
	m, size := signed.Message, len(signed.Signature)
	if err == nil && (m == nil || size != bls.SignatureSize && size != izar.SignatureSize) {
		err = errIncomplete
	}
	if err != nil {
		return nil, submission.Malformed("proposer preferences", err)
	}
	return &Preferences{
		Slot: auction.Slot(m.ProposalSlot), ProposerIndex: uint64(m.ValidatorIndex), DependentRoot: auction.Hash(m.DependentRoot),
		message: m, signature: signed.Signature,
	}, nil
}

// Verify checks that proposer signed the preferences, and returns them as an unsigned registration.
func (p *Preferences) Verify(network *Network, proposer auction.PublicKey) (Registration, error) {
	fork := network.Current().ForkIn(network.Epoch(p.Slot))
	signedAt := func(slot auction.Slot) bool {
		return verifyIn(fork, proposer, rootOf(p.message), network.PreferencesDomain(slot), p.signature)
	}
	// Before Izar the spec takes the version from the state an epoch earlier, which differs in a fork's first epoch.
	if !signedAt(p.Slot) && (fork >= Izar || !signedAt(p.Slot-min(p.Slot, auction.Slot(network.SlotsPerEpoch)))) {
		return Registration{}, auction.Refuse(auction.BadSignature, "invalid signature on the preferences of validator %d", p.ProposerIndex)
	}
	return Registration{Validator: proposer, FeeRecipient: Address(p.message.FeeRecipient), GasLimit: p.message.TargetGasLimit}, nil
}
