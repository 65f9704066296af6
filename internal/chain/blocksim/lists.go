package blocksim

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// Heze adds two lists of requests, and no method. reth's knows five and refuses a call with more, even if they are
// empty. Nothing tells what a node takes, so its answer decides.

var errRegistrations = errors.New("it cannot read post-quantum key registrations, and this block has some: send a block without them")

// otherHash is how nodes say that a payload does not have its block hash.
var otherHash = []string{"block hash mismatch", "blockhash mismatch", "incorrect blockhash"}

// submit sends a block to a node in a form that it takes.
func (s *Simulator) submit(ctx context.Context, node int, request body) error {
	if request.fiveLists == nil {
		err := s.call(ctx, s.urls[node], request)
		if request.fork >= eth.Heze && (refusesForm(err) || droppedLists(err)) {
			return errRegistrations
		}
		return err
	}
	first, second := *request.fiveLists, request
	seven := s.wantsSeven[node].Load()
	if seven {
		first, second = second, first
	}
	err := s.call(ctx, s.urls[node], first)
	if refusesForm(err) {
		if err = s.call(ctx, s.urls[node], second); !refusesForm(err) {
			s.wantsSeven[node].Store(!seven)
		}
	}
	return err
}

// refusesForm reports whether a node could not read a call.
func refusesForm(err error) bool {
	objection, objected := errors.AsType[*rpcError](err)
	return objected && objection.Code == invalidParams && !objection.isVerdict()
}

// droppedLists reports whether a node has skipped lists that it does not know. The relay has checked the block's
// hash, so a node that finds another has read another block, and its builder is not to blame.
func droppedLists(err error) bool {
	objection, objected := errors.AsType[*rpcError](err)
	return objected && slices.ContainsFunc(otherHash, func(phrase string) bool { return strings.Contains(strings.ToLower(objection.Message), phrase) })
}
