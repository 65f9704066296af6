package load

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// blobOffer is a blob that a streaming builder sends ahead of its bids.
type blobOffer struct {
	due   time.Duration
	link  *link
	piece payload.Piece
}

// opening is when a block usually becomes the head, counted from the start of the next slot.
func opening(slotDuration time.Duration) time.Duration { return -slotDuration * 5 / 6 }

// scheduleBlobs has each honest builder offer a blob as soon as it knows of it, on every stream that will bid with it.
func scheduleBlobs(offers []*offer, slotDuration time.Duration) (blobs []blobOffer) {
	type onLink struct {
		link *link
		blob int
	}
	scheduled := map[onLink]bool{}
	for _, o := range offers {
		for _, l := range o.links {
			for _, blob := range o.Blobs {
				if o.Conduct == traffic.Honest && !scheduled[onLink{l, blob}] {
					scheduled[onLink{l, blob}] = true
					blobs = append(blobs, blobOffer{due: min(max(o.KnownAt(blob), opening(slotDuration)), o.Due), link: l, piece: o.draft.Blob(blob)})
				}
			}
		}
	}
	slices.SortStableFunc(blobs, func(a, b blobOffer) int { return cmp.Compare(a.due, b.due) })
	return blobs
}

// sendBlobs ignores the answers, since a blob that is not taken goes with its bid.
func (b *bidding) sendBlobs(ctx context.Context) {
	for _, blob := range b.blobs {
		if !wait.Until(ctx, b.start.Add(blob.due)) {
			return
		}
		if client := blob.link.state.Load().client; client != nil {
			_ = client.SendBlob(b.slot, blob.piece, func(builder.Answer, error) {})
		}
	}
}
