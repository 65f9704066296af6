package eth

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Address is an execution-layer account.
type Address [20]byte

func (a Address) String() string { return "0x" + hex.EncodeToString(a[:]) }

// SignedTrace is what a builder signs about its block: enough to rank the bid
// without its payload.
type SignedTrace struct {
	Slot         auction.Slot
	Parent       auction.Hash
	BlockHash    auction.Hash
	Builder      auction.PublicKey
	Proposer     auction.PublicKey
	FeeRecipient Address
	GasLimit     uint64
	GasUsed      uint64
	Value        auction.Value
	Signature    Signature
	// ParentRoot is set in the common layout of Gloas, whose signature covers it.
	ParentRoot auction.Hash
	// Wallet is set by the relay for a trustless-full bid, whose block pays that in place of FeeRecipient.
	// It is not signed, and is not in the payload.
	Wallet Address
}

// ParseSignedTrace reads what Append wrote.
func ParseSignedTrace(b []byte) (SignedTrace, error) {
	if len(b) != SignedTraceSize {
		return SignedTrace{}, auction.Refuse(auction.Malformed, "a signed trace has %d bytes, not %d", SignedTraceSize, len(b))
	}
	return decodeTrace(b[:submission.TraceSize], b[submission.TraceSize:]), nil
}

// TraceFromPrefix reads the trace from the fixed part of an SSZ submission.
func TraceFromPrefix(b []byte) (SignedTrace, error) {
	signed, err := submission.ReadSigned(b)
	if err != nil {
		return SignedTrace{}, err
	}
	return TraceOf(signed), nil
}

// BareTrace reads only the BidTrace, with which every SSZ submission starts, dehydrated or not.
func BareTrace(b []byte) (SignedTrace, error) {
	if len(b) < submission.TraceSize {
		return SignedTrace{}, auction.Refuse(auction.Malformed, "submission is truncated at %d bytes", len(b))
	}
	return decodeTrace(b, new(Signature)[:]), nil
}

// TraceOf decodes a submission's message.
func TraceOf(signed submission.Signed) SignedTrace {
	t := decodeTrace(signed.Trace[:submission.TraceSize], signed.Trace[submission.TraceSize:])
	t.ParentRoot = signed.ParentRoot
	return t
}

// Encoded undoes TraceOf.
func (t SignedTrace) Encoded() (signed submission.Signed) {
	t.Append(signed.Trace[:0])
	signed.ParentRoot = t.ParentRoot
	return signed
}

func decodeTrace(message, signature []byte) SignedTrace {
	t := SignedTrace{
		Slot:         auction.Slot(binary.LittleEndian.Uint64(message)),
		Parent:       auction.Hash(message[8:]),
		BlockHash:    auction.Hash(message[40:]),
		Builder:      auction.PublicKey(message[72:]),
		Proposer:     auction.PublicKey(message[120:]),
		FeeRecipient: Address(message[168:]),
		GasLimit:     binary.LittleEndian.Uint64(message[188:]),
		GasUsed:      binary.LittleEndian.Uint64(message[196:]),
		Value:        auction.Value(message[204:]),
		Signature:    Signature(signature),
	}
	slices.Reverse(t.Value[:]) // SSZ is little-endian
	return t
}

// Append adds the SSZ bid trace and then the signature to dst.
func (t SignedTrace) Append(dst []byte) []byte {
	slices.Reverse(t.Value[:])
	dst = binary.LittleEndian.AppendUint64(dst, uint64(t.Slot))
	dst = append(dst, t.Parent[:]...)
	dst = append(dst, t.BlockHash[:]...)
	dst = append(dst, t.Builder[:]...)
	dst = append(dst, t.Proposer[:]...)
	dst = append(dst, t.FeeRecipient[:]...)
	dst = binary.LittleEndian.AppendUint64(dst, t.GasLimit)
	dst = binary.LittleEndian.AppendUint64(dst, t.GasUsed)
	dst = append(dst, t.Value[:]...)
	return append(dst, t.Signature[:]...)
}

// extensionSize is the length of an extension that is not empty.
const extensionSize = len(auction.Hash{}) + len(Address{})

// extension encodes what Append leaves out. It is empty if that is zero, so older bids keep their names.
func (t SignedTrace) extension() []byte {
	if t.ParentRoot == (auction.Hash{}) && t.Wallet == (Address{}) {
		return nil
	}
	return slices.Concat(t.ParentRoot[:], t.Wallet[:])
}

// ID names the bid. It covers the signature and the wallet, so neither a forgery nor a replay as another type can take a real bid's name.
func (t SignedTrace) ID() auction.Hash {
	return sha256.Sum256(append(t.Append(make([]byte, 0, SignedTraceSize+extensionSize)), t.extension()...))
}

// Key returns the auction that the bid is for.
func (t SignedTrace) Key() auction.Key { return auction.Key{Slot: t.Slot, Parent: t.Parent} }

// Rank returns the bid's place in its auction.
func (t SignedTrace) Rank() auction.Rank {
	return auction.Rank{Value: t.Value, BlockHash: t.BlockHash, Builder: t.Builder}
}

// Signed returns the trace with key as its builder and signer.
func (t SignedTrace) Signed(network *Network, key *SecretKey) SignedTrace {
	t.Builder = key.Public()
	t.Signature = key.Sign(rootOf(t.message()), network.BuilderDomain())
	return t
}

// Verify checks the builder's signature.
func (t SignedTrace) Verify(network *Network) error {
	if !VerifyOnce(t.Builder, rootOf(t.message()), network.BuilderDomain(), t.Signature) {
		return auction.Refuse(auction.BadSignature, "invalid builder signature")
	}
	return nil
}

// VerifyTraces returns what Verify would for each, at about half the cost while all are valid. It uses one core.
func VerifyTraces(network *Network, traces []SignedTrace) []error {
	verdicts := make([]error, len(traces))
	if len(traces) > 1 {
		batch := bls.NewBatch()
		for _, t := range traces {
			batch.Add(t.Builder, rootOf(t.message()), network.BuilderDomain(), t.Signature)
		}
		if batch.AllValid() {
			return verdicts
		}
	}
	for i, t := range traces {
		verdicts[i] = t.Verify(network)
	}
	return verdicts
}

// message returns what the signature is on.
func (t SignedTrace) message() any {
	if t.ParentRoot == (auction.Hash{}) {
		return t.bidTrace()
	}
	return &builderapi.GloasBidTrace{Trace: t.bidTrace(), ParentRoot: phase0.Root(t.ParentRoot)}
}

func (t SignedTrace) bidTrace() *builderapi.BidTrace {
	return &builderapi.BidTrace{
		Slot:         uint64(t.Slot),
		ParentHash:   phase0.Hash32(t.Parent),
		BlockHash:    phase0.Hash32(t.BlockHash),
		Builder:      phase0.BLSPubKey(t.Builder),
		Proposer:     phase0.BLSPubKey(t.Proposer),
		FeeRecipient: bellatrix.ExecutionAddress(t.FeeRecipient),
		GasLimit:     t.GasLimit,
		GasUsed:      t.GasUsed,
		Value:        new(uint256.Int).SetBytes32(t.Value[:]),
	}
}

func unsignedTrace(message *builderapi.BidTrace, parentRoot phase0.Root) SignedTrace {
	return SignedTrace{
		Slot:         auction.Slot(message.Slot),
		Parent:       auction.Hash(message.ParentHash),
		BlockHash:    auction.Hash(message.BlockHash),
		Builder:      auction.PublicKey(message.Builder),
		Proposer:     auction.PublicKey(message.Proposer),
		FeeRecipient: Address(message.FeeRecipient),
		GasLimit:     message.GasLimit,
		GasUsed:      message.GasUsed,
		Value:        message.Value.Bytes32(),
		ParentRoot:   auction.Hash(parentRoot),
	}
}
