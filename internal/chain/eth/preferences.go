package eth

import (
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Preferences are what a proposer has gossiped for one slot. They replace registrations from Gloas on.
type Preferences struct {
	Slot          auction.Slot
	ProposerIndex uint64
	// DependentRoot names the branch of the chain on which the validator proposes the slot.
	DependentRoot auction.Hash

	signed *gloas.SignedProposerPreferences
}

// ParsePreferences reads signed proposer preferences in JSON.
func ParsePreferences(text []byte) (*Preferences, error) {
	signed, _, err := decode[gloas.SignedProposerPreferences]("proposer preferences", text, false)
	if err != nil {
		return nil, err
	}
	m := signed.Message
	return &Preferences{Slot: auction.Slot(m.ProposalSlot), ProposerIndex: uint64(m.ValidatorIndex), DependentRoot: auction.Hash(m.DependentRoot), signed: signed}, nil
}

// Verify checks that proposer signed the preferences, and returns them as an unsigned registration.
func (p *Preferences) Verify(network *Network, proposer auction.PublicKey) (Registration, error) {
	message := p.signed.Message
	signedAt := func(slot auction.Slot) bool {
		return Verify(proposer, rootOf(message), network.PreferencesDomain(slot), Signature(p.signed.Signature))
	}
	// The spec takes the version from the state an epoch earlier, which differs in a fork's first epoch.
	if !signedAt(p.Slot) && !signedAt(p.Slot-min(p.Slot, auction.Slot(network.SlotsPerEpoch))) {
		return Registration{}, auction.Refuse(auction.BadSignature, "invalid signature on the preferences of validator %d", p.ProposerIndex)
	}
	return Registration{Validator: proposer, FeeRecipient: Address(message.FeeRecipient), GasLimit: message.TargetGasLimit}, nil
}
