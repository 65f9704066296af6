package ethtest

import (
	"errors"
	"fmt"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Envelope is a payload as a beacon node receives it from Gloas on. Like Published,
// it is decoded and hashed by the libraries alone.
type Envelope struct {
	// Signed is the signed envelope, in its fork's container.
	Signed    any
	KZGProofs []deneb.KZGProof
	Blobs     []deneb.Blob
	// PQSignature is set from Izar on.
	PQSignature *izar.Signature

	message   *EnvelopeMessage
	signature phase0.BLSSignature
	// These are in their fork's containers, for hashing.
	ownMessage, ownRequests any
}

// ParseEnvelope decodes the SSZ body of a request to publish an envelope with its blobs.
func ParseEnvelope(fork eth.Fork, encoded []byte) (*Envelope, error) {
	if fork >= eth.Izar {
		return parseIzarEnvelope(encoded)
	} else if fork >= eth.Heze {
		return parseHezeEnvelope(encoded)
	}
	var contents apigloas.SignedExecutionPayloadEnvelopeContents
	if err := contents.UnmarshalSSZ(encoded); err != nil {
		return nil, err
	}
	signed := contents.SignedExecutionPayloadEnvelope
	m := signed.Message
	return &Envelope{
		Signed: signed, KZGProofs: contents.KZGProofs, Blobs: contents.Blobs, signature: signed.Signature, ownMessage: m, ownRequests: m.ExecutionRequests,
		message: &EnvelopeMessage{m.Payload, izar.FromGloas(m.ExecutionRequests), m.BuilderIndex, m.BeaconBlockRoot, m.ParentBeaconBlockRoot},
	}, nil
}

// Message returns what the builder signed.
func (e *Envelope) Message() *EnvelopeMessage { return e.message }

// Root returns the message's.
func (e *Envelope) Root() (auction.Hash, error) { return ssz.HashTreeRoot(e.ownMessage) }

// Check makes the checks of verify_execution_payload_envelope, and counts the blobs and proofs. It does not verify the proofs.
func (e *Envelope) Check(network *eth.Network, block BeaconBlock, a *eth.Attributes, builder auction.PublicKey) error {
	message, bid := e.Message(), block.Bid().Message
	root, rootErr := e.Root()
	requestsRoot, requestsErr := ssz.HashTreeRoot(e.ownRequests)
	switch p, blobs := message.Payload, len(bid.BlobKZGCommitments); {
	case rootErr != nil || requestsErr != nil:
		return errors.Join(rootErr, requestsErr)
	case message.BuilderIndex != bid.BuilderIndex || !verify(builder, root, network.BeaconBuilderDomain(a.Slot), e.signature, e.PQSignature):
		return errors.New("envelope is not signed by the bid's builder")
	case auction.Hash(message.BeaconBlockRoot) != block.Root() || message.ParentBeaconBlockRoot != block.Message.ParentRoot:
		return errors.New("envelope is for another block")
	case p.BlockHash != bid.BlockHash || p.GasLimit != bid.GasLimit || p.PrevRandao != bid.PrevRandao || requestsRoot != bid.ExecutionRequestsRoot:
		return errors.New("envelope does not match the bid")
	case p.SlotNumber != uint64(a.Slot) || auction.Hash(p.ParentHash) != a.ParentHash || p.Timestamp != a.Timestamp:
		return errors.New("payload has the wrong slot, parent or timestamp")
	case len(e.Blobs) != blobs || len(e.KZGProofs) != blobs*cellsPerBlob:
		return fmt.Errorf("bid has %d commitments, and envelope %d blobs and %d proofs", blobs, len(e.Blobs), len(e.KZGProofs))
	}
	return checkExecution(message.executableData(), bid.BlobKZGCommitments, message.ExecutionRequests, a)
}

// Block returns the payload as go-ethereum reads it.
func (m *EnvelopeMessage) Block(commitments []deneb.KZGCommitment) (*types.Block, error) {
	return toBlock(m.executableData(), commitments, m.ExecutionRequests, auction.Hash(m.ParentBeaconBlockRoot))
}

func (m *EnvelopeMessage) executableData() engine.ExecutableData {
	p := m.Payload
	data := executableData(&deneb.ExecutionPayload{
		ParentHash: p.ParentHash, FeeRecipient: p.FeeRecipient, StateRoot: p.StateRoot, ReceiptsRoot: p.ReceiptsRoot, LogsBloom: p.LogsBloom,
		PrevRandao: p.PrevRandao, BlockNumber: p.BlockNumber, GasLimit: p.GasLimit, GasUsed: p.GasUsed, Timestamp: p.Timestamp,
		ExtraData: p.ExtraData, BaseFeePerGas: p.BaseFeePerGas, BlockHash: p.BlockHash, Transactions: p.Transactions,
		Withdrawals: p.Withdrawals, BlobGasUsed: p.BlobGasUsed, ExcessBlobGas: p.ExcessBlobGas,
	})
	data.BlockAccessList, data.SlotNumber = p.BlockAccessList, &p.SlotNumber
	return data
}
