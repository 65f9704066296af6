package eth

import (
	"encoding/json"
	"errors"

	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/tollgate-relay/tollgate/internal/chain/izar"
)

// TakesStake reports whether a Gloas block's bid is paid from its builder's stake.
func (b *SignedBlock) TakesStake() bool { return b.bid.Message.Value > 0 }

// ProposerSlashing returns the JSON that shows a beacon node that one proposer has signed two Gloas blocks.
func ProposerSlashing(first, second *SignedBlock) ([]byte, error) {
	if first.Fork != second.Fork {
		return nil, errors.New("the blocks were read in different forks")
	} else if first.Fork >= Izar {
		return json.Marshal(&izar.ProposerSlashing{First: first.pqHeader(), Second: second.pqHeader()})
	}
	return json.Marshal(&phase0.ProposerSlashing{SignedHeader1: first.signedHeader(), SignedHeader2: second.signedHeader()})
}

func (b *SignedBlock) signedHeader() *phase0.SignedBeaconBlockHeader {
	return &phase0.SignedBeaconBlockHeader{Message: b.header, Signature: phase0.BLSSignature(b.signature)}
}

func (b *SignedBlock) pqHeader() *izar.SignedHeader {
	return &izar.SignedHeader{Message: b.header, Signature: izar.Signature(b.signature)}
}
