package eth

import (
	"encoding/json"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
)

// TakesStake reports whether a Gloas block's bid is paid from its builder's stake.
func (b *SignedBlock) TakesStake() bool { return b.bid.Message.Value > 0 }

// ProposerSlashing returns the JSON that shows a beacon node that one proposer has signed two Gloas blocks.
func ProposerSlashing(first, second *SignedBlock) ([]byte, error) {
	var headers [2]*phase0.SignedBeaconBlockHeader
	for i, b := range []*SignedBlock{first, second} {
		var signed gloas.SignedBeaconBlock
		if err := ssz.UnmarshalSSZ(&signed, b.ssz); err != nil {
			return nil, err
		}
		m := signed.Message
		headers[i] = &phase0.SignedBeaconBlockHeader{Signature: signed.Signature, Message: &phase0.BeaconBlockHeader{
			Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot, BodyRoot: phase0.Root(rootOf(m.Body)),
		}}
	}
	return json.Marshal(&phase0.ProposerSlashing{SignedHeader1: headers[0], SignedHeader2: headers[1]})
}
