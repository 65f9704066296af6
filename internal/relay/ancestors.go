package relay

import (
	"context"
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

type blockRoot struct{ Root auction.Hash }

const askHeader rpc.Procedure[blockRoot, feeds.Header] = "beacon.header"

var errNoHeader = errors.New("its beacon nodes have not given that block's header")

func (r *Relay) lendHeader(_ context.Context, _ roster.RelayID, block blockRoot) (feeds.Header, error) {
	if h, known := r.beacon.KnownHeader(block.Root); known {
		return h, nil
	}
	return feeds.Header{}, errNoHeader
}

func (r *Relay) borrowHeader(ctx context.Context, root auction.Hash) (feeds.Header, error) {
	return askAnyVoter(ctx, r.calls, r.otherVoters(), askHeader, blockRoot{root})
}
