package ingest

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// These bound the transactions that one builder, and all together, send ahead for a slot. The first is twice a full block's pool.
const maxAheadPerBuilder, maxAhead = 8 << 20, 48 << 20

// offerTransactions starts to take transactions ahead of the bids that may carry them.
func (s *session) offerTransactions(ctx context.Context, record stream.Record) error {
	offer, err := stream.ParseTransactionsOffer(record.Body)
	if err != nil {
		return err
	}
	if err := s.mayOfferAhead("transactions", offer.Slot); err != nil {
		return err
	}
	if err := s.api.claimForSlot(s.api.buildersTransactions, s.source, offer.Slot).Grow(max(offer.Bytes, stream.AheadBytes(nil))); err != nil {
		return err
	}
	if s.api.claimForSlot(s.api.allTransactions, "", offer.Slot).Grow(offer.Bytes) != nil {
		return auction.Refuse(auction.Overloaded, "the relay takes no more transactions ahead for slot %d", offer.Slot)
	}
	return s.takeAhead(record.ID, func() error { return s.takeTransactions(ctx, record.ID, offer) })
}

// takeTransactions asks for them all, whatever the relay has: a rival's must make no difference to the answer.
func (s *session) takeTransactions(ctx context.Context, id uint64, offer stream.TransactionsOffer) error {
	pieces, err := s.inTurn(ctx, s.api.transactionsUploading, func(ctx context.Context) (payload.Payload, error) {
		return s.ask(ctx, offer.Slot, stream.Record{Kind: stream.KindAsk, ID: id}, nil)
	})
	if err != nil {
		return err
	}
	pieces = slices.DeleteFunc(pieces, func(piece payload.Piece) bool { return piece.Data == nil }) // a bid has brought it meanwhile
	for _, piece := range pieces {
		offer.Bytes -= stream.AheadBytes(piece.Data)
	}
	if offer.Bytes < 0 {
		return auction.Refuse(auction.BadPayload, "the upload is larger than its offer")
	}
	s.complete(offer.Slot, pieces)
	go s.api.backend.Transactions(offer.Slot, s.builder, pieces)
	return nil
}
