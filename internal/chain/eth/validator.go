package eth

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Validator makes every check of a submission that needs no chain state. It
// remembers transactions and blobs by name, so a bid costs only its new pieces.
// It is safe for concurrent use.
type Validator struct {
	// BlobPatience, if set before use, bounds the wait for a blob's check. The bid is then refused as auction.Unavailable.
	BlobPatience time.Duration
	// VerifyBlob is kzg.Verify, unless a test replaces it before use.
	VerifyBlob func(context.Context, Fork, auction.PublicKey, submission.BlobPiece) error

	network      *Network
	transactions *transactionChecker
	blobs        *blobChecker
	unknownType  atomic.Pointer[UnknownType]
	// lists has the hashes that a HeadStart has begun, by the root of each access list's runs.
	lists *memo[func() auction.Hash]
}

// NewValidator returns a Validator for one network.
func NewValidator(network *Network) *Validator {
	v := &Validator{VerifyBlob: kzg.Verify, network: network, transactions: newTransactionChecker(), lists: newMemo[func() auction.Hash](rememberedLists)}
	v.blobs = newBlobChecker(v.verifyBlob)
	return v
}

func (v *Validator) verifyBlob(fork Fork, builder auction.PublicKey, piece submission.BlobPiece) error {
	ctx := context.Background()
	if v.BlobPatience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, v.BlobPatience)
		defer cancel()
	}
	return v.VerifyBlob(ctx, fork, builder, piece)
}

// Validate checks that p is the block that trace describes, and that it suits
// the auction and the proposer. A trace passes with one piece list only.
//
// The caller checks the trace's signature, and vouches that each piece's name
// is the hash of its data.
func (v *Validator) Validate(trace SignedTrace, p payload.Payload, attributes *Attributes, registration Registration) (*auction.Bid, error) {
	bid, unproven, err := v.Summarise(trace, p, attributes, registration)
	if err == nil {
		err = v.CheckBlobs(trace.Slot, trace.Builder, unproven, nil)
	}
	if err != nil {
		return nil, err
	}
	return bid, nil
}

// Summarise makes all of Validate's checks but the slowest. The bid is valid once the blobs that it returns pass CheckBlobs.
func (v *Validator) Summarise(trace SignedTrace, p payload.Payload, attributes *Attributes, registration Registration) (bid *auction.Bid, unproven NewBlobs, err error) {
	fork, err := v.network.ForkAt(trace.Slot)
	if err != nil {
		return nil, nil, err
	}
	if err := trace.Suits(attributes, registration); err != nil {
		return nil, nil, err
	}
	b, err := submission.Sort(fork, p)
	if err != nil {
		return nil, nil, err
	}
	frame, err := checkFrame(fork, b, trace, attributes)
	if err != nil {
		return nil, nil, err
	}
	if err := v.network.checkBidType(trace, registration.Wallet, *frame, b); err != nil {
		return nil, nil, err
	}
	if limit := v.network.MaxBlobs(trace.Slot); len(b.Blobs) > limit {
		return nil, nil, auction.Refuse(auction.BadPayload, "block has %d blobs, over the limit of %d", len(b.Blobs), limit)
	}
	digest, err := v.digest(fork, trace.Slot, p, b)
	if err = v.checkTypes(fork, &trace, digest, err); err != nil {
		return nil, nil, err
	}
	frame.Trace = trace // which has the wallet
	// The bid is made while its list is still being hashed.
	bid, unmade := newBid(attributes, registration, p, b, frame, digest.sszRoot)
	if hash := frame.BlockHash(digest.trieRoot, attributes.ParentRoot, digest.accessList()); hash != trace.BlockHash {
		return nil, nil, auction.Refuse(auction.BadPayload, "block hash %s does not match the payload, which hashes to %s", trace.BlockHash, hash).Because(auction.OtherHash)
	}
	if unproven, err = v.blobs.match(trace.Slot, b.Blobs, digest.versionedHashes); err != nil {
		return nil, nil, err
	}
	return bid, unproven, unmade
}

// CheckBlobs verifies the proofs of a bid's new blobs, all at once. elsewhere may be nil.
func (v *Validator) CheckBlobs(slot auction.Slot, builder auction.PublicKey, blobs NewBlobs, elsewhere BlobHelper) error {
	fork, err := v.network.ForkAt(slot)
	if err != nil {
		return err
	}
	return v.blobs.prove(fork, slot, builder, blobs, elsewhere)
}

// MaxBlobs is the network's.
func (v *Validator) MaxBlobs(slot auction.Slot) int { return v.network.MaxBlobs(slot) }

// IsNewBlob reports whether a blob's piece has yet to be checked in a slot.
func (v *Validator) IsNewBlob(slot auction.Slot, blob payload.Piece) bool {
	return v.blobs.isNew(slot, blob)
}

// CheckBlob verifies the proofs in one blob's piece, for another relay's bid.
func (v *Validator) CheckBlob(slot auction.Slot, builder auction.PublicKey, blob payload.Piece) error {
	fork, err := v.network.ForkAt(slot)
	if err != nil {
		return err
	}
	if len(blob.Data) != fork.BlobPieceSize() {
		return auction.Refuse(auction.BadPayload, "the blob's piece has %d bytes, not %d", len(blob.Data), fork.BlobPieceSize())
	}
	return v.blobs.verifyOnce(fork, slot, builder, blob)
}

// CheckAhead treats a blob's piece of the right size as Validate would, before any bid carries it.
func (v *Validator) CheckAhead(slot auction.Slot, builder auction.PublicKey, blob payload.Piece, elsewhere BlobHelper) error {
	fork, err := v.network.ForkAt(slot)
	if err != nil {
		return err
	}
	return v.blobs.checkNew(fork, slot, builder, blob, elsewhere)
}

// Learn notes that a peer has checked some blobs' proofs, so they need no check here.
func (v *Validator) Learn(slot auction.Slot, blobs ...auction.Hash) {
	for _, name := range blobs {
		v.blobs.valid.put(name, slot, slot)
	}
}

// ValidBlobs names the blobs' pieces that are not new in a slot.
func (v *Validator) ValidBlobs(slot auction.Slot) []auction.Hash { return v.blobs.valid.names(slot) }

// Forget drops what was remembered for earlier slots.
func (v *Validator) Forget(before auction.Slot) {
	v.transactions.known.forget(before)
	v.blobs.valid.forget(before)
}

// Suits makes the checks of Validate that need no payload.
func (t SignedTrace) Suits(attributes *Attributes, registration Registration) error {
	switch {
	case t.Key() != attributes.Key():
		return auction.Refuse(auction.WrongAttributes, "bid is for slot %d and parent %s, not slot %d and parent %s",
			t.Slot, t.Parent, attributes.Slot, attributes.ParentHash)
	case t.Proposer != attributes.Proposer:
		return auction.Refuse(auction.WrongProposer, "proposer_pubkey is %s, but the slot's proposer is %s", t.Proposer, attributes.Proposer)
	case registration.Validator != t.Proposer:
		return auction.Refuse(auction.Unregistered, "proposer %s is not registered", t.Proposer)
	case t.Wallet != Address{} && t.Wallet != registration.Wallet:
		return auction.Refuse(auction.Unavailable, "the network's wallet changed while the bid waited")
	case t.FeeRecipient != registration.FeeRecipient && !t.asSigned().Pays(registration.Wallet):
		return auction.Refuse(auction.WrongFeeRecipient, "fee recipient is %s, but the proposer registered %s", t.FeeRecipient, registration.FeeRecipient)
	case t.Value == auction.Value{}:
		return auction.Refuse(auction.BadPayload, "bid has zero value")
	case t.GasUsed > t.GasLimit:
		return auction.Refuse(auction.BadPayload, "gas_used %d is over gas_limit %d", t.GasUsed, t.GasLimit)
	}
	return nil
}

func checkFrame(fork Fork, b *submission.Body, trace SignedTrace, attributes *Attributes) (*Frame, error) {
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return nil, err
	}
	if err := frame.matchesTrace(trace); err != nil {
		return nil, err
	}
	if err := frame.matchesAttributes(attributes); err != nil {
		return nil, err
	}
	if len(b.Transactions) == 0 {
		return nil, auction.Refuse(auction.BadPayload, "block has no transactions")
	}
	if frame.Execution.BlobGasUsed%params.BlobTxBlobGasPerBlob != 0 {
		return nil, auction.Refuse(auction.BadPayload, "blob_gas_used %d is not a whole number of blobs", frame.Execution.BlobGasUsed)
	}
	return frame, nil
}

func (f *Frame) matchesTrace(trace SignedTrace) error {
	differs := func(field string, inPayload, inTrace any) error {
		return auction.Refuse(auction.BadPayload, "%s is %v in the payload but %v in the trace", field, inPayload, inTrace)
	}
	switch e := f.Execution; {
	case f.Trace != trace.asSigned():
		return auction.Refuse(auction.BadPayload, "payload carries another signed trace than the bid's")
	case auction.Hash(e.BlockHash) != trace.BlockHash:
		return differs("block hash", auction.Hash(e.BlockHash), trace.BlockHash)
	case auction.Hash(e.ParentHash) != trace.Parent:
		return differs("parent hash", auction.Hash(e.ParentHash), trace.Parent)
	case e.GasLimit != trace.GasLimit:
		return differs("gas_limit", e.GasLimit, trace.GasLimit)
	case e.GasUsed != trace.GasUsed:
		return differs("gas_used", e.GasUsed, trace.GasUsed)
	}
	return nil
}

func (f *Frame) matchesAttributes(a *Attributes) error {
	incorrect := func(field string, got, want any) error {
		return auction.Refuse(auction.WrongAttributes, "incorrect %s: got %v, want %v", field, got, want)
	}
	switch e := f.Execution; {
	case f.Trace.ParentRoot != auction.Hash{} && f.Trace.ParentRoot != a.ParentRoot:
		return auction.Refuse(auction.WrongAttributes, "unknown parent beacon block root %s: the block must be built on it", f.Trace.ParentRoot)
	case e.Timestamp != a.Timestamp:
		return incorrect("timestamp", e.Timestamp, a.Timestamp)
	case e.PrevRandao != a.PrevRandao:
		return incorrect("prev_randao", auction.Hash(e.PrevRandao), a.PrevRandao)
	case f.Fork >= Gloas && f.SlotNumber != uint64(a.Slot):
		return incorrect("slot_number", f.SlotNumber, a.Slot)
	case f.Fork < Gloas && e.BlockNumber != a.ParentNumber+1:
		return incorrect("block_number", e.BlockNumber, a.ParentNumber+1)
	case !slices.EqualFunc(e.Withdrawals, a.Withdrawals, sameWithdrawal):
		return auction.Refuse(auction.WrongAttributes, "incorrect withdrawals: they differ from the payload attributes")
	}
	return nil
}

func sameWithdrawal(got *capella.Withdrawal, want Withdrawal) bool {
	return want == Withdrawal{uint64(got.Index), uint64(got.ValidatorIndex), Address(got.Address), uint64(got.Amount)}
}
