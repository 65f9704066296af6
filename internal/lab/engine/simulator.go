package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"

	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
)

const maxCallSize = 64 << 20

// Simulator returns a JSON-RPC server that runs bids' blocks on this chain, and keeps none of them.
func (e *Engine) Simulator() (http.Handler, error) {
	server := rpc.NewServer()
	server.SetHTTPBodyLimit(maxCallSize)
	return withoutBlobs(server), server.RegisterName("flashbots", flashbots{e})
}

// withoutBlobs empties the lists that a Submission has no field for. The server
// would scan them three times, which takes as long as running a small block.
func withoutBlobs(server http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), maxCallSize)+bytes.MinRead))
		if _, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, maxCallSize)); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		call := body.Bytes()
		for _, opening := range []string{`"proofs":[`, `"blobs":[`} {
			if _, items, found := bytes.Cut(call, []byte(opening)); found {
				start := len(call) - len(items)
				call = append(call[:start], items[max(bytes.IndexByte(items, ']'), 0):]...)
			}
		}
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(call)), int64(len(call))
		server.ServeHTTP(w, r)
	}
}

type flashbots struct{ engine *Engine }

// Submission is the part of a simulator's call that it checks. Blobs' proofs are left to the relay.
type Submission struct {
	Message struct {
		BlockHash common.Hash          `json:"block_hash"`
		Recipient common.Address       `json:"proposer_fee_recipient"`
		Value     math.HexOrDecimal256 `json:"value"`
	} `json:"message"`
	Payload *gloas.ExecutionPayload `json:"execution_payload"`
	Bundle  struct {
		Commitments []deneb.KZGCommitment `json:"commitments"`
	} `json:"blobs_bundle"`
	Requests   gloas.ExecutionRequests `json:"execution_requests"`
	GasTarget  uint64                  `json:"registered_gas_limit,string"`
	BeaconRoot common.Hash             `json:"parent_beacon_block_root"`
}

// ValidateBuilderSubmissionV6 answers null for a good block.
func (f flashbots) ValidateBuilderSubmissionV6(ctx context.Context, bid Submission) error {
	if bid.Payload == nil || common.Hash(bid.Payload.BlockHash) != bid.Message.BlockHash {
		return errors.New("incorrect BlockHash")
	}
	message := ethtest.EnvelopeMessage{Payload: bid.Payload, ExecutionRequests: izar.FromGloas(&bid.Requests), ParentBeaconBlockRoot: [32]byte(bid.BeaconRoot)}
	block, err := message.Block(bid.Bundle.Commitments)
	if err != nil {
		return err
	}
	parent, before, err := f.engine.after(block.ParentHash())
	if err != nil {
		return err
	}
	if block.GasLimit() != core.CalcGasLimit(parent.GasLimit, bid.GasTarget) {
		return errors.New("incorrect gas limit set")
	}
	if err := f.engine.run(ctx, parent, block); err != nil {
		return err
	}
	gain := gainOf(bid.Message.Recipient, before.GetBalance(bid.Message.Recipient).ToBig(), block)
	if value := (*big.Int)(&bid.Message.Value); gain.Cmp(value) < 0 {
		return fmt.Errorf("could not verify proposer payment: the recipient gains %s wei of %s", gain, value)
	}
	return before.Error()
}

func (e *Engine) run(ctx context.Context, parent *types.Header, block *types.Block) error {
	if err := e.chain.Engine().VerifyHeader(e.chain, block.Header()); err != nil {
		return err
	}
	if err := e.chain.Validator().ValidateBody(block); err != nil && !errors.Is(err, core.ErrKnownBlock) {
		return err
	}
	_, err := e.chain.ProcessBlock(ctx, parent.Root, block, core.ExecuteConfig{})
	return err
}

// gainOf reads from a checked access list what a block's transactions gave an account. Withdrawals come after them.
func gainOf(address common.Address, before *big.Int, block *types.Block) *big.Int {
	after := before
	for _, account := range *block.AccessList() {
		for _, change := range account.BalanceChanges {
			if account.Address == address && int(change.BlockAccessIndex) <= len(block.Transactions()) {
				after = change.PostBalance.ToBig()
			}
		}
	}
	return new(big.Int).Sub(after, before)
}
