// Package blocksim has an execution node run a builder's block, which is the
// only proof that the block is valid and pays what the bid claims.
package blocksim

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/outbound"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// idleConnections are kept to each node.
	idleConnections = 16
	// patience is how long a block waits for one node before it is sent to the next.
	patience = 500 * time.Millisecond
	// timeout covers all the nodes.
	timeout = 2 * time.Second
)

// Block is what a node needs to judge a bid.
type Block struct {
	Bid                *auction.Bid
	GasUsed            uint64
	Fork               eth.Fork
	Upgrade            Upgrade
	Payload            payload.Payload
	ParentRoot         auction.Hash
	RegisteredGasLimit uint64
	// Wallet, if set, must be paid in place of the trace's fee recipient.
	Wallet eth.Address
	// Listed is set if a listed builder signed the bid, and Believed if its value is taken on its sender's credit.
	Listed, Believed bool
	// Network is the block of addresses that it came from.
	Network uint64
	// MustRun is set if the bid needs a verdict even once it is beaten, since it may have been sold.
	MustRun bool
	// Started, if set, is called as a Queue runs the block, and Passed if its region's own simulator has passed it.
	Started, Passed func()
}

// Simulator is a set of nodes that simulate blocks. It is safe for concurrent use.
type Simulator struct {
	urls      []string
	standings []standing
	upgrades  []atomic.Pointer[upgraded]
	// forms has the fork whose lists of requests each node last took, after it refused another's.
	forms  []atomic.Uint32
	http   *http.Client
	logger *slog.Logger
}

// New returns a simulator that uses the first node that works.
func New(logger *slog.Logger, urls ...string) *Simulator {
	return &Simulator{
		urls: urls, logger: logger, forms: make([]atomic.Uint32, len(urls)),
		http: outbound.NewClient(idleConnections), standings: make([]standing, len(urls)), upgrades: make([]atomic.Pointer[upgraded], len(urls)),
	}
}

// Validate returns nil only if a node ran the block and found it good. Only a
// recognised verdict is refused as SimulationFailed, since builders give up the
// slot at every relay when they read that. Anything else is Unavailable.
func (s *Simulator) Validate(ctx context.Context, block Block) error {
	return s.validate(ctx, block, func() {})
}

func (s *Simulator) validate(ctx context.Context, block Block, stepAside func()) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := encodeRequest(block)
	if err != nil {
		return err
	}
	verdict, err := s.consult(ctx, block.Fork, request, stepAside)
	switch {
	case err != nil:
		return auction.Refuse(auction.Unavailable, "no verdict from the block simulator: %v", err)
	case verdict != nil:
		return auction.Refuse(auction.SimulationFailed, "simulation failed: %s", verdict.Message).Because(auction.CauseOfVerdict(verdict.Message))
	}
	return nil
}

// judge returns a node's verdict against a block, or nil if it is good. It fails if the node gave neither.
func (s *Simulator) judge(ctx context.Context, node int, request body) (verdict *rpcError, err error) {
	if err = s.checkUpgrade(ctx, node, request.fork, request.upgrade); err == nil {
		err = s.submit(ctx, node, request)
	}
	objection, objected := errors.AsType[*rpcError](err)
	switch {
	case err == nil || objected && objection.isVerdict():
		return objection, nil
	case objected && objection.Code == methodNotFound:
		err = lacksMethod(request.fork)
		s.logger.Warn("a simulator gave no verdict", "simulator", node+1, "error", err)
	case objected:
		s.logger.Warn("a simulator's error is no known verdict on the block", "simulator", node+1, "code", objection.Code, "message", objection.Message)
	case !errors.Is(ctx.Err(), context.Canceled):
		s.logger.Warn("a simulator gave no verdict", "simulator", node+1, "error", err)
	}
	return nil, err
}
