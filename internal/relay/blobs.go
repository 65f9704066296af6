package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
	"github.com/tollgate-relay/tollgate/internal/transport/rpc"
)

const (
	checkBlobMethod rpc.Method = "blob/check"
	// neighbourPatience is about the time in which this relay could check several blobs itself.
	neighbourPatience = 90 * time.Millisecond
)

// shareBlobChecks spreads the proofs of a bid with many new blobs over the
// region's voters. A slot's first bid would otherwise spend longer on them than
// on crossing an ocean.
func (r *Relay) shareBlobChecks(calls *rpc.Endpoint) {
	calls.Handle(checkBlobMethod, func(_ context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
		const slotSize = 8
		if len(request) < slotSize {
			return nil, errors.New("the request has no slot")
		}
		return nil, r.validator.CheckBlob(auction.Slot(binary.BigEndian.Uint64(request)), payload.NewPiece(request[slotSize:]))
	})
	r.validator.AskElsewhere = func(slot auction.Slot, position int, blob payload.Piece) (valid bool) {
		members := r.home().Members()
		// Relays that get the same blobs at once ask the same voters, which check each once.
		voters := members.Voters(members.RegionOf(r.setup.Self.ID))
		voter := voters[position%len(voters)]
		if voter == r.setup.Self.ID {
			return false
		}
		ctx, cancel := context.WithTimeout(context.Background(), neighbourPatience)
		defer cancel()
		_, err := calls.Call(ctx, voter, checkBlobMethod, append(binary.BigEndian.AppendUint64(nil, uint64(slot)), blob.Data...))
		return err == nil
	}
}
