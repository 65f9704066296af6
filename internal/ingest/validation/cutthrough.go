package validation

import (
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
)

// cutThrough passes one upload's pieces on as they arrive. With no holders it does nothing.
type cutThrough struct {
	blobs    *Blobs
	slot     auction.Slot
	holders  placement.Placement
	stream   *transfer.Stream
	blobSize int
	// blobsLeft keeps a payload of nothing but blobs from costing more checks than a valid one could.
	blobsLeft int
	seen      map[auction.Hash]bool
	checks    sync.WaitGroup
}

func (p *Pipeline) newCutThrough(slot auction.Slot, fork eth.Fork, holders placement.Placement) *cutThrough {
	if holders == nil {
		return &cutThrough{}
	}
	return &cutThrough{
		blobs: p.Blobs, slot: slot, holders: holders, stream: p.Payloads.Ahead(slot, holders),
		blobSize: fork.BlobPieceSize(), blobsLeft: p.Network.MaxBlobs(slot), seen: map[auction.Hash]bool{},
	}
}

func (c *cutThrough) take(piece payload.Piece) {
	if c.holders == nil || c.seen[piece.Name] {
		return
	}
	c.seen[piece.Name] = true
	if len(piece.Data) != c.blobSize || c.blobsLeft == 0 || !c.blobs.validator.IsNewBlob(c.slot, piece) {
		c.stream.Write(piece)
		return
	}
	c.blobsLeft--
	// The bid's own validation reports a bad blob, and says which it is.
	c.checks.Go(func() { _ = c.blobs.Check(c.slot, piece, c.holders) })
}

// finish passes on the pieces that the upload skipped, and any that still wait for their chunk to fill.
func (c *cutThrough) finish(whole payload.Payload) {
	if c.holders == nil {
		return
	}
	for _, piece := range whole {
		c.take(piece)
	}
	if c.stream.Pending() >= transfer.SmallChunk {
		c.stream.Flush()
	}
}

func (c *cutThrough) wait() { c.checks.Wait() }
