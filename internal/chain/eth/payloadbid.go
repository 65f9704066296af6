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
)

// gloasOffer is what a relay keeps of a Gloas block in order to bid it.
type gloasOffer struct {
	BlockNumber, Timestamp uint64
	// Bid names no builder and no payment. Its hash tree root is the seal.
	Bid *gloas.ExecutionPayloadBid
}

func newGloasOffer(f *Frame, parentRoot auction.Hash, commitments []deneb.KZGCommitment) *gloasOffer {
	e := f.Execution
	return &gloasOffer{BlockNumber: e.BlockNumber, Timestamp: e.Timestamp, Bid: &gloas.ExecutionPayloadBid{
		ParentBlockHash:       e.ParentHash,
		ParentBlockRoot:       phase0.Root(parentRoot),
		BlockHash:             e.BlockHash,
		PrevRandao:            e.PrevRandao,
		FeeRecipient:          bellatrix.ExecutionAddress(f.Trace.FeeRecipient),
		GasLimit:              e.GasLimit,
		Slot:                  phase0.Slot(f.Trace.Slot),
		BlobKZGCommitments:    commitments,
		ExecutionRequestsRoot: phase0.Root(rootOf(f.Requests)),
	}}
}

// sealOf keeps the bid's value, so that one which commits stake has the seal of no payload.
func sealOf(bid gloas.ExecutionPayloadBid) auction.Hash {
	bid.BuilderIndex, bid.ExecutionPayment = 0, 0
	return rootOf(&bid)
}

// Gwei is an amount in the beacon chain's unit.
type Gwei uint64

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

// OnChainBuilder is the co-op's entry in the beacon state's list of builders.
type OnChainBuilder struct {
	Key   *SecretKey
	Index uint64
}

// SignBid offers a Gloas bid to its proposer. The bid promises what the block itself
// pays, up to the proposer's cap, and never commits the builder's stake.
func (b OnChainBuilder) SignBid(network *Network, bid *auction.Bid, paymentCap Gwei) (*SignedBuilderBid, error) {
	return signOffer(network, bid, func(h *Header) (any, error) {
		offer := h.gloasOffer.Bid
		if h.Fork < Gloas || offer.Value != 0 || rootOf(offer) != bid.Seal ||
			Address(offer.FeeRecipient) != h.trace.FeeRecipient || auction.Slot(offer.Slot) != h.trace.Slot {
			return nil, errBrokenSeal
		}
		offer.BuilderIndex = gloas.BuilderIndex(b.Index)
		offer.ExecutionPayment = phase0.Gwei(min(InGwei(h.trace.Value), paymentCap))
		signature := b.Key.Sign(rootOf(offer), network.BeaconBuilderDomain(h.trace.Slot))
		return &gloas.SignedExecutionPayloadBid{Message: offer, Signature: phase0.BLSSignature(signature)}, nil
	})
}
