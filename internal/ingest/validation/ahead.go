package validation

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const shareBlob rpc.Procedure[blobRequest, struct{}] = "blob/share"

// Ahead has a voter do for a public blob, before any bid has it, all that such a bid would wait for. Every
// relay of the region asks the same one. If that has no time, the blob waits for a bid.
func (b *Blobs) Ahead(slot auction.Slot, builder auction.PublicKey, blob payload.Piece) {
	holders, voters := b.region(slot)
	if holders == nil || len(voters) == 0 || b.backlog.swamped() {
		return
	}
	// The region's other voters will want it too: for their own builders, for other regions' bids, or as spare holders.
	request := blobRequest{slot, builder, blob.Name, slices.Concat(placement.Placement{union(holders[0], voters)}, holders[1:])}
	if voter := voters[int(blob.Name[0])%len(voters)]; b.ask(voter, request) {
		_, _ = b.hearShared(context.Background(), voter, request)
	}
}

func (b *Blobs) takeAhead(ctx context.Context, from roster.RelayID, request blobRequest) error {
	if b.backlog.swamped() && b.isNew(request.Slot, request.Name) {
		return errNotNow
	}
	neighbours := request.Route[0]
	taken, first := b.payloads.TakeAhead(request.Slot, request.Name, len(neighbours), b.validator.MaxBlobs(request.Slot))
	if !taken {
		return errNotNow
	}
	blob, err := b.payloads.Await(ctx, request.Slot, request.Name, from, false)
	if err != nil {
		return err
	}
	// It is worth sending after its asker has given up, but no faster than blobs can be checked.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), behindAfter)
	defer cancel()
	err = b.checkInTurn(ctx, request, blob, func() {
		b.payloads.Use(func(c *courier.Courier) {
			c.Placed(request.Slot, []roster.RelayID{from}, blob.Name)
			c.ForwardThrough(request.Slot, b.self, request.Route, blob)
		})
	})
	if err == nil && first {
		for _, voter := range neighbours {
			go b.share(voter, request)
		}
	}
	return err
}

// share tells a voter that a blob is public and valid, and has gone along its route, so that its builders need not upload it.
func (b *Blobs) share(voter roster.RelayID, request blobRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), neighbourPatience)
	defer cancel()
	if voter == b.self {
		_, _ = b.hearShared(ctx, voter, request)
	} else {
		_, _ = shareBlob.Call(ctx, b.peers, voter, request) // one that does not hear loses only time
	}
}

func (b *Blobs) hearShared(_ context.Context, from roster.RelayID, blob blobRequest) (struct{}, error) {
	b.validator.Learn(blob.Slot, blob.Name)
	b.payloads.Use(func(c *courier.Courier) {
		c.Placed(blob.Slot, append(blob.Route.Relays(), from), blob.Name)
		c.Share(blob.Slot, blob.Name)
	})
	return struct{}{}, nil
}

// TransactionsAhead checks transactions before any bid has them, and sends them to the slot's holders if their builder has earned that.
func (p *Pipeline) TransactionsAhead(slot auction.Slot, builder auction.PublicKey, transactions payload.Payload) {
	if p.Validator.CheckTransactions(slot, transactions) == nil {
		holders, _ := p.Blobs.region(slot)
		p.Payloads.Use(func(c *courier.Courier) { c.ForwardAhead(slot, builder, holders, transactions) })
	}
}
