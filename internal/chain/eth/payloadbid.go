package eth

import (
	"math"
	"math/big"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// gloasOffer is what a relay keeps of a Gloas block in order to bid it.
type gloasOffer struct {
	BlockNumber, Timestamp uint64
	// Bid names no builder and no execution payment. It has a value if the stake backs it.
	Bid *gloas.ExecutionPayloadBid
}

func newGloasOffer(f *Frame, parentRoot auction.Hash, registration Registration, commitments []deneb.KZGCommitment) *gloasOffer {
	e, value := f.Execution, Gwei(0)
	if f.Trace.Pays(registration.Wallet) {
		value = InGwei(f.Trace.Value)
	}
	return &gloasOffer{BlockNumber: e.BlockNumber, Timestamp: e.Timestamp, Bid: &gloas.ExecutionPayloadBid{
		ParentBlockHash:       e.ParentHash,
		ParentBlockRoot:       phase0.Root(parentRoot),
		BlockHash:             e.BlockHash,
		PrevRandao:            e.PrevRandao,
		FeeRecipient:          bellatrix.ExecutionAddress(registration.FeeRecipient),
		Value:                 phase0.Gwei(value),
		GasLimit:              e.GasLimit,
		Slot:                  phase0.Slot(f.Trace.Slot),
		BlobKZGCommitments:    commitments,
		ExecutionRequestsRoot: phase0.Root(rootOf(f.requests())),
	}}
}

// sealOf keeps the bid's value, so that a debt unlocks only a payload that repays it. It leaves out
// whom the stake pays: a proposer could tell two relays differently, and so make them miss its payload.
func sealOf(bid gloas.ExecutionPayloadBid) auction.Hash {
	bid.BuilderIndex, bid.ExecutionPayment = 0, 0
	if bid.Value > 0 {
		bid.FeeRecipient = bellatrix.ExecutionAddress{}
	}
	return rootOf(&bid)
}

// Gwei is an amount in the beacon chain's unit.
type Gwei = stake.Gwei

// NoCap is the payment cap of a proposer that has set none.
const NoCap Gwei = math.MaxUint64

// InGwei rounds down, so that a bid never promises more than its block pays.
func InGwei(wei auction.Value) Gwei {
	gwei := new(big.Int).Div(wei.Big(), big.NewInt(params.GWei))
	if !gwei.IsUint64() {
		return NoCap
	}
	return Gwei(gwei.Uint64())
}

// Worth returns the amounts that round down to what a Gloas block's bid states. It is zero before Gloas.
func (b *SignedBlock) Worth() (span auction.Span) {
	if b.bid != nil {
		wei := new(big.Int).SetUint64(uint64(max(b.bid.Message.Value, b.bid.Message.ExecutionPayment)))
		wei.Mul(wei, big.NewInt(params.GWei)).FillBytes(span.Least[:])
		wei.Add(wei, big.NewInt(params.GWei-1)).FillBytes(span.Most[:])
	}
	return span
}

// PaymentTerms tell builders how a proposer in Gloas can be paid.
type PaymentTerms struct {
	// MaxExecutionPayment is the most that the proposer counts of what a block itself pays it.
	MaxExecutionPayment Gwei `json:"max_execution_payment,string"`
	// A block that pays Wallet, if there is one, is bid from the network's stake, up to MaxStakeBid.
	Wallet      string `json:"stake_wallet,omitempty"`
	MaxStakeBid Gwei   `json:"max_stake_bid,string"`
}

// OnChainBuilder is the co-op's entry in the beacon state's list of builders.
type OnChainBuilder struct {
	Key *SecretKey
	// PQ signs in its place from Izar on.
	PQ    PQSigner
	Index uint64
}

// SignBid offers a Gloas bid to its proposer. A block that pays the network's wallet is bid from
// the stake. For any other the bid promises what the block itself pays, up to the proposer's cap.
func (b OnChainBuilder) SignBid(network *Network, bid *auction.Bid, paymentCap Gwei) (*SignedBuilderBid, error) {
	return signOffer(network, bid, func(h *Header) (any, error) {
		offer, paid := h.gloasOffer.Bid, InGwei(h.trace.Value)
		switch {
		case h.Fork < Gloas || sealOf(*offer) != bid.Seal || auction.Slot(offer.Slot) != h.trace.Slot:
			return nil, errBrokenSeal
		case offer.Value == 0 && Address(offer.FeeRecipient) == h.trace.Payee():
			offer.ExecutionPayment = phase0.Gwei(min(paid, paymentCap))
		case Gwei(offer.Value) != paid:
			return nil, errBrokenSeal
		}
		offer.BuilderIndex = gloas.BuilderIndex(b.Index)
		signature, err := b.sign(network, h.Fork, h.trace.Slot, rootOf(offer), false)
		if err != nil {
			return nil, err
		}
		return signedBid{offer, signature}.in(h.Fork), nil
	})
}
