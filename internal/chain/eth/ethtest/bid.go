package ethtest

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Bid is a builder's intent, apart from the block's body.
type Bid struct {
	Network      *eth.Network
	Attributes   *eth.Attributes
	Builder      *eth.SecretKey
	FeeRecipient eth.Address
	GasLimit     uint64
	Value        auction.Value
	// Common chooses the layout of helix and ultra sound, from Gloas on.
	Common bool
	// Wallet, if set, is paid in place of FeeRecipient, as in a trustless-full bid.
	Wallet eth.Address
	// Nonce gives another block hash to an otherwise equal bid. So do Builder and Value.
	Nonce uint64
	// ExtraData, if set, replaces the usual.
	ExtraData string
	// Requests may be nil.
	Requests *eth.Requests
	// Payment, if set, ends the block in place of a transfer of Value to FeeRecipient.
	Payment payload.Piece
	// AccessListBytes is about how long the access list is, from Gloas on.
	AccessListBytes int
	// Executed names the transactions that the access list follows from. If it is nil, the payment does everything.
	Executed iter.Seq[uint64]
	// InOrder has them run in that order, and not in one of their own.
	InOrder bool
	// Accesses, if set, is the access list without the payment's credit.
	Accesses []byte
}

// NewBid returns a bid that pays the address of the proposer's Registration.
func NewBid(network *eth.Network, attributes *eth.Attributes, builder *eth.SecretKey, value auction.Value) Bid {
	feeRecipient := FeeRecipient(int(attributes.ProposerIndex))
	return Bid{Network: network, Attributes: attributes, Builder: builder, FeeRecipient: feeRecipient, GasLimit: GasLimit, Value: value}
}

// WithList gives the bid the access list of some transactions that are numbered in a row.
func (b Bid) WithList(first, count int) Bid {
	b.AccessListBytes, b.Executed = 450*count, func(yield func(uint64) bool) {
		for name := first; name < first+count && yield(uint64(name)); {
			name++
		}
	}
	return b
}

// Signed is a signed bid without its body, in about 1.5 KB.
type Signed struct {
	Trace          eth.SignedTrace
	Frame, Payment payload.Piece
	// accessList makes the list again. It is nil before Gloas.
	accessList func() submission.Rope
}

// Sign builds and signs the block whose body has the given digest.
func (b Bid) Sign(digest Digest) Signed {
	a := b.Attributes
	frame := eth.Frame{Fork: must(b.Network.ForkAt(a.Slot)), SlotNumber: uint64(a.Slot), Execution: b.execution(digest), Requests: b.Requests}
	if frame.Requests == nil {
		frame.Requests = &eth.Requests{}
	}
	if b.Payment.Data == nil {
		b.Payment = Payment(cmp.Or(b.Wallet, b.FeeRecipient), b.Value, func(tx *types.DynamicFeeTx) { tx.Nonce = uint64(a.Slot) })
	}
	var list func() submission.Rope
	var listHash auction.Hash
	if frame.Fork >= eth.Gloas {
		list = func() submission.Rope { return b.accessList(digest.Transactions + 1) }
		listHash = auction.Hash(crypto.Keccak256Hash(list()...))
	}
	blockHash := frame.BlockHash(digest.Root(b.Payment), a.ParentRoot, listHash)
	frame.Execution.BlockHash = phase0.Hash32(blockHash)
	frame.Trace = b.Trace(frame.Execution)
	return Signed{Trace: frame.Trace, Frame: payload.NewPiece(must(frame.SSZ())), Payment: b.Payment, accessList: list}
}

// Trace signs the bid for a finished block.
func (b Bid) Trace(block *deneb.ExecutionPayload) eth.SignedTrace {
	var root auction.Hash
	if b.Common && b.Network.InGloas(b.Attributes.Slot) {
		root = b.Attributes.ParentRoot
	}
	return eth.SignedTrace{
		Slot:         b.Attributes.Slot,
		Parent:       b.Attributes.ParentHash,
		BlockHash:    auction.Hash(block.BlockHash),
		Proposer:     b.Attributes.Proposer,
		FeeRecipient: b.FeeRecipient,
		GasLimit:     block.GasLimit,
		GasUsed:      block.GasUsed,
		Value:        b.Value,
		ParentRoot:   root,
		Wallet:       b.Wallet,
	}.Signed(b.Network, b.Builder)
}

func (b Bid) accessList(paymentIndex int) submission.Rope {
	var names []uint64
	if b.Executed != nil {
		names = slices.AppendSeq(make([]uint64, 0, paymentIndex), b.Executed)
	}
	names = append(names, binary.BigEndian.Uint64(b.Payment.Name[:]))
	list := b.Accesses
	if list == nil {
		list = AccessListOf(b.AccessListBytes, names, b.InOrder)
	}
	return withCredit(list, cmp.Or(b.Wallet, b.FeeRecipient), paymentIndex, b.Value)
}

// Withdrawals returns those of the bid's attributes, as a block has them.
func (b Bid) Withdrawals() []*capella.Withdrawal {
	withdrawals := make([]*capella.Withdrawal, len(b.Attributes.Withdrawals))
	for i, w := range b.Attributes.Withdrawals {
		withdrawals[i] = &capella.Withdrawal{
			Index:          capella.WithdrawalIndex(w.Index),
			ValidatorIndex: phase0.ValidatorIndex(w.Validator),
			Address:        bellatrix.ExecutionAddress(w.Address),
			Amount:         phase0.Gwei(w.Amount),
		}
	}
	return withdrawals
}

func (b Bid) execution(digest Digest) *deneb.ExecutionPayload {
	a, builder := b.Attributes, b.Builder.Public()
	return &deneb.ExecutionPayload{
		ParentHash:    phase0.Hash32(a.ParentHash),
		FeeRecipient:  bellatrix.ExecutionAddress(builder[:]),
		StateRoot:     phase0.Root(Hash(string(b.Value[:]), b.Nonce)),
		PrevRandao:    a.PrevRandao,
		BlockNumber:   a.ParentNumber + 1,
		GasLimit:      b.GasLimit,
		GasUsed:       GasLimit / 2,
		Timestamp:     a.Timestamp,
		ExtraData:     []byte(cmp.Or(b.ExtraData, "ethtest")),
		BaseFeePerGas: uint256.NewInt(BaseFee),
		Withdrawals:   b.Withdrawals(),
		BlobGasUsed:   uint64(digest.Blobs) * params.BlobTxBlobGasPerBlob,
	}
}

// Payload lists the bid's pieces, given the body that it was signed for.
// eth.JoinSSZ and eth.JoinJSON turn them into a request body.
func (s Signed) Payload(body Body) payload.Payload {
	pieces := make(payload.Payload, 0, 3+len(body.Transactions)+2*len(body.Blobs))
	pieces = append(pieces, s.Frame)
	if s.accessList != nil {
		for _, run := range must(submission.CutAccessList(s.accessList().Bytes())) {
			pieces = append(pieces, payload.Piece{Data: run})
		}
		pieces.NameAll()
	}
	pieces = append(append(pieces, body.allTransactions()...), s.Payment)
	for _, blob := range body.Blobs {
		pieces = append(pieces, blob.Piece)
	}
	return pieces
}

// Submission is a whole signed bid.
type Submission struct {
	Fork    eth.Fork
	Trace   eth.SignedTrace
	Payload payload.Payload
}

// Submit digests, signs and assembles the bid in one step.
func (b Bid) Submit(body Body) Submission {
	signed := b.Sign(body.Digest())
	return Submission{Fork: must(b.Network.ForkAt(b.Attributes.Slot)), Trace: signed.Trace, Payload: signed.Payload(body)}
}

// SSZ returns the body of a request to the standard endpoint.
func (s Submission) SSZ() []byte { return eth.JoinSSZ(s.Fork, s.Payload) }

// JSON returns the body of a request to the standard endpoint.
func (s Submission) JSON() []byte { return must(eth.JoinJSON(s.Fork, s.Payload)) }
