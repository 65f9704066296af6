package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	adoptBlobMethod rpc.Method = "blob/check"
	// neighbourPatience is about the time in which this relay could check several blobs itself.
	neighbourPatience = 90 * time.Millisecond
)

// handOutBlob gives a blob that is new to a slot to one of the region's voters,
// which checks its proofs and meanwhile shares it with every other voter. A slot's
// first bid would otherwise spend longer on its blobs than on crossing an ocean.
func (r *Relay) handOutBlob(slot auction.Slot, position int, blob payload.Piece) (valid bool) {
	// Relays that get the same blobs at once ask the same voters, which check each once.
	route := r.everyVoter(slot).Turned(position)
	if len(route) == 0 {
		return false
	}
	if voter := route[0][0]; voter != r.setup.Self.ID {
		ctx, cancel := context.WithTimeout(context.Background(), neighbourPatience)
		defer cancel()
		_, err := r.calls.Call(ctx, voter, adoptBlobMethod, append(binary.BigEndian.AppendUint64(nil, uint64(slot)), blob.Data...))
		if err == nil {
			r.courier.Shared(slot, blob.Name)
			return true
		}
	}
	r.courier.Share(slot, blob, route)
	return false
}

func (r *Relay) adoptBlob(_ context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
	const slotSize = 8
	if len(request) < slotSize {
		return nil, errors.New("the request has no slot")
	}
	slot, blob := auction.Slot(binary.BigEndian.Uint64(request)), payload.NewPiece(request[slotSize:])
	if route := r.everyVoter(slot); len(route) > 0 {
		r.courier.Share(slot, blob, route.Turned(max(slices.Index(route[0], r.setup.Self.ID), 0)))
	}
	return nil, r.validator.CheckBlob(slot, blob)
}

func (r *Relay) everyVoter(slot auction.Slot) (route transfer.Route) {
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { route = l.Holders(now, slot) })
	return route
}
