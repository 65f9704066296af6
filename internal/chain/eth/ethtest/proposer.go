package ethtest

import (
	"encoding/json"
	"errors"
	"fmt"

	apielectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	dynssz "github.com/pk910/dynamic-ssz"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var ssz = dynssz.GetGlobalDynSsz()

// Header is a relay's answer to getHeader, as a proposer sees it.
type Header struct{ *builderapi.SignedBuilderBid }

// ParseHeader decodes the body of a getHeader response.
func ParseHeader(body []byte, isSSZ bool) (Header, error) {
	bid := new(builderapi.SignedBuilderBid)
	return Header{bid}, DecodeReply(body, isSSZ, bid)
}

// DecodeReply decodes the body of a response whose JSON form is {"version":…,"data":…}.
func DecodeReply(body []byte, isSSZ bool, into any) error {
	if !isSSZ {
		var versioned struct {
			Version eth.Fork        `json:"version"`
			Data    json.RawMessage `json:"data"`
		}
		err := json.Unmarshal(body, &versioned)
		if err == nil {
			err = json.Unmarshal(versioned.Data, into)
		}
		if err == nil {
			body, err = ssz.MarshalSSZ(into) // which leaves no field nil
		}
		if err != nil {
			return err
		}
	}
	return ssz.UnmarshalSSZ(into, body)
}

// BlockHash returns the execution block hash on offer.
func (h Header) BlockHash() auction.Hash { return auction.Hash(h.Message.Header.BlockHash) }

// ParentHash returns the execution block that the offer builds on.
func (h Header) ParentHash() auction.Hash { return auction.Hash(h.Message.Header.ParentHash) }

// Value returns what the proposer is promised.
func (h Header) Value() auction.Value { return h.Message.Value.Bytes32() }

const emptyTransactionsRoot = "0x7ffe241ea60187fdb0187bfa22de35d1f9bed7ab061d9401fd47e34a54fbede1"

// Check makes the checks of mev-boost, and the timestamp check of Commit-Boost and Vouch.
func (h Header) Check(network *eth.Network, relay auction.PublicKey, key auction.Key) error {
	root, err := ssz.HashTreeRoot(h.Message)
	switch block := h.Message.Header; {
	case err != nil:
		return err
	case auction.PublicKey(h.Message.Pubkey) != relay:
		return fmt.Errorf("header is signed by %s, not by the relay", h.Message.Pubkey)
	case !eth.VerifyOnce(relay, root, network.BuilderDomain(), eth.Signature(h.Signature)):
		return errors.New("header has an invalid signature")
	case h.ParentHash() != key.Parent:
		return fmt.Errorf("header builds on %s, not on %s", h.ParentHash(), key.Parent)
	case h.BlockHash() == auction.Hash{}, h.Message.Value.IsZero(), block.TransactionsRoot.String() == emptyTransactionsRoot:
		return errors.New("header has no block hash, no value or no transactions")
	case block.Timestamp != uint64(network.SlotStart(key.Slot).Unix()):
		return fmt.Errorf("header's timestamp %d is not the start of slot %d", block.Timestamp, key.Slot)
	}
	return nil
}

// SignedBlock is a signed blinded block. Tests may change it and call Sign again.
type SignedBlock struct {
	*apielectra.SignedBlindedBeaconBlock
}

// SignBlock wraps the header in a block, and signs that with the key of Validator(ProposerIndex).
func (h Header) SignBlock(network *eth.Network, attributes *eth.Attributes) SignedBlock {
	block := SignedBlock{&apielectra.SignedBlindedBeaconBlock{Message: &apielectra.BlindedBeaconBlock{
		Slot:          phase0.Slot(attributes.Slot),
		ProposerIndex: phase0.ValidatorIndex(attributes.ProposerIndex),
		ParentRoot:    phase0.Root(attributes.ParentRoot),
		Body: &apielectra.BlindedBeaconBlockBody{
			ETH1Data:               &phase0.ETH1Data{BlockHash: make([]byte, 32)},
			ProposerSlashings:      []*phase0.ProposerSlashing{},
			AttesterSlashings:      []*electra.AttesterSlashing{},
			Attestations:           []*electra.Attestation{},
			Deposits:               []*phase0.Deposit{},
			VoluntaryExits:         []*phase0.SignedVoluntaryExit{},
			SyncAggregate:          &altair.SyncAggregate{SyncCommitteeBits: make([]byte, 64)},
			ExecutionPayloadHeader: h.Message.Header,
			BLSToExecutionChanges:  []*capella.SignedBLSToExecutionChange{},
			BlobKZGCommitments:     h.Message.BlobKZGCommitments,
			ExecutionRequests:      h.Message.ExecutionRequests,
		},
	}}}
	block.Sign(network, Validator(int(attributes.ProposerIndex)))
	return block
}

// Sign replaces the block's signature.
func (b SignedBlock) Sign(network *eth.Network, key *eth.SecretKey) {
	b.Signature = phase0.BLSSignature(key.Sign(b.Root(), network.ProposerDomain(auction.Slot(b.Message.Slot))))
}

// Root returns the beacon block root.
func (b SignedBlock) Root() auction.Hash { return must(b.Message.HashTreeRoot()) }

// SSZ returns the body of a request to the blinded blocks endpoints.
func (b SignedBlock) SSZ() []byte { return must(b.MarshalSSZ()) }

// JSON returns the body of a request to the blinded blocks endpoints.
func (b SignedBlock) JSON() []byte { return must(b.MarshalJSON()) }
