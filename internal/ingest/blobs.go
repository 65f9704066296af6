package ingest

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

const (
	// maxBlobsPerBuilder bounds the new blobs that one builder sends ahead for a slot. A block has room for a third of it.
	maxBlobsPerBuilder = 64
	// maxBlobs bounds those of all builders.
	maxBlobs = 256
	// maxBlobUploads leaves most of the link to a bid when many blobs are offered at once.
	maxBlobUploads = 2
)

// offerBlob starts to take a blob ahead of the bids that will carry it.
func (s *session) offerBlob(ctx context.Context, record stream.Record) error {
	offer, err := stream.ParseBlobOffer(record.Body)
	if err != nil {
		return auction.Refuse(auction.Malformed, "%v", err)
	}
	if err := s.mayOfferAhead("blobs", offer.Slot); err != nil {
		return err
	}
	// Answering here puts the answer before any ask for a bid that follows, whose upload can then skip the blob.
	if s.lend(offer) {
		s.answer(record.ID, stream.Taken, nil)
		return nil
	}
	return s.takeAhead(record.ID, func() error { return s.takeBlob(ctx, record.ID, offer) })
}

func (s *session) lend(offer stream.BlobOffer) (lent bool) {
	s.api.backend.UsePieces(func(table *courier.Table) { lent = table.Lend(offer.Slot, s.builder, offer.Name) })
	return lent
}

// tellShared spares a bid's upload the blobs that others have sent ahead, with no round trip for offers of its own.
func (s *session) tellShared(id uint64, slot auction.Slot) {
	var names []auction.Hash
	if s.listed {
		s.api.backend.UsePieces(func(table *courier.Table) { names = table.Lendable(slot, s.builder) })
	}
	if len(names) > 0 {
		s.send(stream.SharedRecord(id, names[max(len(names)-maxBlobs, 0):]))
	}
}

// takeBlob asks for a blob unless another builder has sent it ahead. Most blobs are
// public, so every builder offers them at once, and each copy would take 2 ms of the link.
func (s *session) takeBlob(ctx context.Context, id uint64, offer stream.BlobOffer) error {
	for {
		ours := false
		_, err, _ := s.api.blobUploads.Do(string(offer.Bytes()), func() (any, error) {
			if ours = true; s.lend(offer) {
				return nil, nil
			}
			return nil, s.fetchBlob(ctx, id, offer)
		})
		if ours {
			return err
		}
	}
}

func (s *session) fetchBlob(ctx context.Context, id uint64, offer stream.BlobOffer) error {
	fork, err := s.api.backend.Network().ForkAt(offer.Slot)
	if err != nil {
		return err
	}
	if err := s.api.claimForSlot(s.api.buildersBlobs, s.source, offer.Slot).Grow(1); err != nil {
		return err
	}
	if err := s.api.claimForSlot(s.api.allBlobs, "", offer.Slot).Grow(1); err != nil {
		return auction.Refuse(auction.Overloaded, "the relay has taken its %d blobs for slot %d", maxBlobs, offer.Slot)
	}
	pieces, err := s.inTurn(ctx, s.api.blobsUploading, func(ctx context.Context) (payload.Payload, error) { return s.fetch(ctx, id, offer.Slot, nil) })
	if err != nil {
		return err
	}
	if len(pieces) != 1 || pieces[0].Name != offer.Name || len(pieces[0].Data) != fork.BlobPieceSize() {
		return auction.Refuse(auction.BadPayload, "the upload must be the one piece that was offered, of %d bytes in %s", fork.BlobPieceSize(), fork)
	}
	s.api.backend.UsePieces(func(table *courier.Table) { table.Publish(offer.Slot, pieces[0]) })
	go s.api.backend.Blob(offer.Slot, s.builder, pieces[0])
	return nil
}
