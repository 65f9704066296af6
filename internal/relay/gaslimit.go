package relay

import (
	"context"
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

type (
	parentOf struct {
		Slot auction.Slot
		Hash auction.Hash
	}
	lentGasLimit struct{ Limit uint64 }
)

const askGasLimit rpc.Procedure[parentOf, lentGasLimit] = "beacon.gas_limit"

var errNoGasLimit = errors.New("its beacon nodes have not given the parent block")

func (r *Relay) lendGasLimit(_ context.Context, _ roster.RelayID, parent parentOf) (lentGasLimit, error) {
	if limit := r.auctions.ParentGasLimit(auction.Key{Slot: parent.Slot, Parent: parent.Hash}); limit != 0 {
		return lentGasLimit{limit}, nil
	}
	return lentGasLimit{}, errNoGasLimit
}

func (r *Relay) borrowGasLimit(ctx context.Context, key auction.Key) uint64 {
	return askForGasLimit(ctx, r.calls, r.otherVoters(), key)
}

// askForGasLimit returns zero if no voter has the parent's gas limit.
func askForGasLimit(ctx context.Context, peers rpc.Peers, voters []roster.RelayID, key auction.Key) uint64 {
	lent, _ := askAnyVoter(ctx, peers, voters, askGasLimit, parentOf{key.Slot, key.Parent})
	return lent.Limit
}
