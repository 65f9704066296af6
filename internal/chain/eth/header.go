package eth

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Bid.Header is, in order:
//
//	1 byte          the fork
//	3 bytes         the number of transactions
//	1 byte          the size of the extensions, which is zero before format 4
//	2 bytes         the number of blobs
//	332 bytes       the builder's signed trace
//	0 or 52 bytes   its extension
//	0 or 20 bytes   the block's coinbase, from Gloas on, except in bids that v0.6.0 stored
//	32 bytes each   the aliases of the blobs' pieces
//	the rest        the offer in SSZ: a BuilderBid, or from Gloas on a gloasOffer
const (
	headerTxCountAt   = 1
	headerExtendedAt  = headerTxCountAt + 3
	headerBlobCountAt = headerExtendedAt + 1
	headerTraceAt     = headerBlobCountAt + 2
	headerExtensionAt = headerTraceAt + SignedTraceSize
)

var (
	errTruncatedHeader = errors.New("bid header is truncated")
	errBrokenSeal      = errors.New("bid header does not match its seal")
)

// newOffer gathers what a proposer copies from a bid into its block, as a
// BuilderBid with no value and no relay key. Its hash tree root is the seal.
func newOffer(header *deneb.ExecutionPayloadHeader, commitments []deneb.KZGCommitment, requests *electra.ExecutionRequests) *builderapi.BuilderBid {
	return &builderapi.BuilderBid{Header: header, BlobKZGCommitments: commitments, ExecutionRequests: requests, Value: new(uint256.Int)}
}

// bidID names the payload too. One signed trace may come with good blob proofs and with bad, and
// both may be stored before that is known, so no receipt or request for one must stand for the other.
func bidID(trace SignedTrace, root auction.Hash) auction.Hash {
	id := trace.ID()
	return sha256.Sum256(append(id[:], root[:]...))
}

// newBid summarises a payload whose block hash has been checked.
func newBid(attributes *Attributes, registration Registration, p payload.Payload, b *submission.Body, frame *Frame, transactionsRoot auction.Hash) (*auction.Bid, error) {
	header := binary.LittleEndian.AppendUint32([]byte{byte(frame.Fork)}, uint32(len(b.Transactions)))
	header = binary.LittleEndian.AppendUint16(header, uint16(len(b.Blobs)))
	extension := frame.Trace.extension()
	if frame.Fork >= Gloas {
		extension = append(extension, frame.Execution.FeeRecipient[:]...)
	}
	header = append(frame.Trace.Append(header), extension...)
	header[headerExtendedAt] = byte(len(extension))
	commitments := make([]deneb.KZGCommitment, len(b.Blobs))
	for i, blob := range b.Blobs {
		alias := blob.Alias()
		header = append(header, alias[:]...)
		commitments[i] = deneb.KZGCommitment(submission.BlobPiece(blob.Data).Commitment())
	}
	var offer any
	var seal auction.Hash
	if frame.Fork >= Gloas {
		o := newGloasOffer(frame, attributes.ParentRoot, registration, commitments)
		offer, seal = o, sealOf(*o.Bid)
	} else {
		offer = newOffer(frame.header(transactionsRoot), commitments, frame.Requests.Electra())
		seal = rootOf(offer)
	}
	encoded, err := ssz.MarshalSSZ(offer)
	if err != nil {
		return nil, submission.Malformed("submission", err)
	}
	root := p.Root()
	return &auction.Bid{
		ID:     bidID(frame.Trace, root),
		Key:    attributes.Opening().Key,
		Rank:   frame.Trace.Rank(),
		Root:   root,
		Seal:   seal,
		Header: submission.Rope{header, encoded}.Bytes(),
	}, nil
}

// cutHeader finds the parts of a Bid.Header that vary in size.
func cutHeader(header []byte) (blobNames, offer []byte, err error) {
	if len(header) < headerExtensionAt {
		return nil, nil, errTruncatedHeader
	}
	blobNamesAt := headerExtensionAt + int(header[headerExtendedAt])
	offerAt := blobNamesAt + len(auction.Hash{})*int(binary.LittleEndian.Uint16(header[headerBlobCountAt:]))
	if len(header) < offerAt {
		return nil, nil, errTruncatedHeader
	}
	return header[blobNamesAt:offerAt], header[offerAt:], nil
}

// BlobNames returns the aliases of a bid's blobs' pieces. A truncated header has none.
func BlobNames(bid *auction.Bid) (names []auction.Hash) {
	packed, _, _ := cutHeader(bid.Header)
	for name := range slices.Chunk(packed, len(auction.Hash{})) {
		names = append(names, auction.Hash(name))
	}
	return names
}

// RequestBytes returns the execution requests, which end a header. From Gloas on it has none.
func RequestBytes(bid *auction.Bid) []byte {
	const offsetAt = 8 // in a BuilderBid
	_, offer, _ := cutHeader(bid.Header)
	if len(offer) < offsetAt+offsetSize || Fork(bid.Header[0]) >= Gloas {
		return nil
	}
	return offer[min(int(binary.LittleEndian.Uint32(offer[offsetAt:])), len(offer)):]
}

// Header is a parsed Bid.Header.
type Header struct {
	Fork        Fork
	BlockNumber uint64
	NumTx       int

	trace    SignedTrace
	coinbase Address
	// Only the offer of the header's fork is set.
	offer      builderapi.BuilderBid
	gloasOffer gloasOffer
}

// ParseHeader reads a bid's header, and checks that it is that bid's.
func ParseHeader(bid *auction.Bid) (*Header, error) {
	_, offer, err := cutHeader(bid.Header)
	if err != nil {
		return nil, err
	}
	trace := bid.Header[headerTraceAt:headerExtensionAt]
	h := &Header{
		Fork:  Fork(bid.Header[0]),
		NumTx: int(binary.LittleEndian.Uint32(bid.Header[headerTxCountAt:]) % (1 << 24)),
		trace: decodeTrace(trace[:submission.TraceSize], trace[submission.TraceSize:]),
	}
	extension := bid.Header[headerExtensionAt:][:bid.Header[headerExtendedAt]]
	if at := len(extension) - len(h.coinbase); at == 0 || at == extensionSize {
		extension, h.coinbase = extension[:at], Address(extension[at:])
	}
	switch len(extension) {
	case 0:
	case extensionSize:
		h.trace.ParentRoot, h.trace.Wallet = auction.Hash(extension), Address(extension[len(auction.Hash{}):])
	default:
		return nil, fmt.Errorf("bid header has an unknown extension of %d bytes", len(extension))
	}
	var blockHash phase0.Hash32
	err = guarded(func() (err error) {
		blockHash, err = h.readOffer(offer)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("bid header: %w", err)
	}
	// A bid that was stored in format 1 or 2 is named by its trace alone.
	named := bid.ID == bidID(h.trace, bid.Root) || bid.ID == h.trace.ID()
	if !named || h.trace.Key() != bid.Key.Bare() || h.trace.Rank() != bid.Rank || auction.Hash(blockHash) != h.trace.BlockHash {
		return nil, errors.New("bid header belongs to another bid")
	}
	return h, nil
}

func (h *Header) readOffer(encoded []byte) (blockHash phase0.Hash32, err error) {
	if o := &h.gloasOffer; h.Fork >= Gloas {
		if err := ssz.UnmarshalSSZ(o, encoded); err != nil {
			return blockHash, err
		}
		h.BlockNumber = o.BlockNumber
		return o.Bid.BlockHash, nil
	}
	if err := ssz.UnmarshalSSZ(&h.offer, encoded); err != nil {
		return blockHash, err
	}
	block := h.offer.Header
	h.BlockNumber, h.coinbase = block.BlockNumber, Address(block.FeeRecipient)
	return block.BlockHash, nil
}

// Trace returns what the builder signed.
func (h *Header) Trace() SignedTrace { return h.trace }

// Coinbase returns the block's own fee recipient, or zero for a Gloas bid that was stored at level 6.
func (h *Header) Coinbase() Address { return h.coinbase }

// ProposerFeeRecipient returns whom the bid pays in the end. A trace may name the network's wallet instead.
func (h *Header) ProposerFeeRecipient() Address {
	if h.Fork >= Gloas {
		return Address(h.gloasOffer.Bid.FeeRecipient)
	}
	return h.trace.FeeRecipient
}

// SignedBuilderBid is the answer to getHeader, or from Gloas on to getExecutionPayloadBid. It is safe for concurrent use.
type SignedBuilderBid struct {
	Fork  Fork
	Trace SignedTrace
	// ParentRoot and FeeRecipient are set from Gloas on, and Staked if the bid commits stake.
	ParentRoot   auction.Hash
	FeeRecipient Address
	Staked       bool

	ssz  []byte
	json func() []byte
}

// SignBid offers a bid from before Gloas to its proposer, under the relay's key.
func SignBid(network *Network, key *SecretKey, bid *auction.Bid) (*SignedBuilderBid, error) {
	return signOffer(network, bid, func(h *Header) (any, error) {
		if h.Fork >= Gloas || rootOf(&h.offer) != bid.Seal {
			return nil, errBrokenSeal
		}
		h.offer.Value.SetBytes32(h.trace.Value[:])
		h.offer.Pubkey = phase0.BLSPubKey(key.Public())
		signature := key.Sign(rootOf(&h.offer), network.BuilderDomain())
		return &builderapi.SignedBuilderBid{Message: &h.offer, Signature: phase0.BLSSignature(signature)}, nil
	})
}

// signOffer verifies the builder's signature meanwhile: the relay vouches for nothing on a peer's word alone.
func signOffer(network *Network, bid *auction.Bid, sign func(*Header) (signed any, err error)) (*SignedBuilderBid, error) {
	h, err := ParseHeader(bid)
	if err != nil {
		return nil, err
	}
	// A fork may have been moved since the bid was taken, or its relay's nodes may have missed one. Its payload would be invalid.
	if fork, err := network.ForkAt(bid.Key.Slot); err != nil || fork != h.Fork {
		return nil, auction.Refuse(auction.Unavailable, "the best bid was built for %s, which this relay's beacon nodes do not have slot %d in", h.Fork, bid.Key.Slot)
	}
	builderChecked := make(chan error, 1)
	go func() { builderChecked <- h.trace.Verify(network) }()

	signed, err := sign(h)
	if err != nil {
		return nil, err
	}
	answer := h.Unsigned()
	answer.ssz, err = ssz.MarshalSSZ(signed)
	if err := errors.Join(<-builderChecked, err); err != nil {
		return nil, err
	}
	answer.json = sync.OnceValue(func() []byte {
		text, _ := marshalVersioned(h.Fork, signed) // what SSZ can encode, JSON can
		return text
	})
	return answer, nil
}

// SSZ returns the SSZ response body. The caller must not change it.
func (b *SignedBuilderBid) SSZ() []byte { return b.ssz }

// JSON returns the JSON response body, {"version":…,"data":…}. The caller must not change it.
func (b *SignedBuilderBid) JSON() []byte { return b.json() }
