package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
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

// Blob implements ingest.Backend.
func (r *Relay) Blob(_ context.Context, builder auction.PublicKey, slot auction.Slot, blob payload.Piece) {
	if err := r.validator.CheckAhead(slot, blob); err != nil {
		r.log.Warn("a builder sent an invalid blob", "builder", builder.String(), "slot", slot, "error", err)
	}
}

// handOutBlob gives a blob that is new to a slot to one of the region's voters,
// which checks its proofs and meanwhile shares it with every other voter. A slot's
// first bid would otherwise spend longer on its blobs than on crossing an ocean.
func (r *Relay) handOutBlob(slot auction.Slot, position int, blob payload.Piece) (valid bool) {
	// Relays that get the same blobs at once ask the same voters, which check each once.
	route := r.everyVoter(slot).Turned(position)
	if len(route) == 0 {
		return false
	}
	for _, voter := range route[0] {
		if voter != r.setup.Self.ID && r.vouches(voter, slot, blob) {
			r.courier.Shared(slot, blob.Name)
			return true
		}
		// A relay that has just started tries the next voter, as its own check would wait a second.
		if kzg.Ready() {
			break
		}
	}
	r.courier.Share(slot, blob, route)
	return false
}

// blobRequest is followed by the blob's piece.
type blobRequest struct{ Slot auction.Slot }

func (r *Relay) vouches(voter roster.RelayID, slot auction.Slot, blob payload.Piece) bool {
	ctx, cancel := context.WithTimeout(context.Background(), neighbourPatience)
	defer cancel()
	_, err := r.calls.Call(ctx, voter, adoptBlobMethod, append(codec.Marshal(&blobRequest{slot}), blob.Data...))
	return err == nil
}

func (r *Relay) adoptBlob(_ context.Context, _ roster.RelayID, encoded []byte) ([]byte, error) {
	if !kzg.Ready() {
		return nil, errors.New("still loading the library that checks blobs")
	}
	var request blobRequest
	data, err := codec.UnmarshalFirst(encoded, &request)
	if err != nil {
		return nil, err
	}
	slot, blob := request.Slot, payload.NewPiece(data)
	if route := r.everyVoter(slot); len(route) > 0 {
		r.courier.Share(slot, blob, route.Turned(max(slices.Index(route[0], r.setup.Self.ID), 0)))
	}
	return nil, r.validator.CheckBlob(slot, blob)
}

func (r *Relay) everyVoter(slot auction.Slot) (route transfer.Route) {
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { route = l.Holders(now, slot) })
	return route
}
