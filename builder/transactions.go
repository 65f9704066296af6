package builder

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// ErrNoTransactions means that the relay takes no transactions ahead from this builder, as a
// rule because the builder is not listed. They then go with its bids.
var ErrNoTransactions = errors.New("the relay takes no transactions ahead from this builder")

// SendTransactions offers transactions that bids for the slot may carry, and returns at once. Call it with the
// best of the pool before bidding starts, and with new ones a few times a second. A relay takes 8 MiB for a slot.
// Each is as a block has it, and must not change afterwards. No other builder can use or read them.
//
// One that the relay does not take goes with its bid.
func (c *Client) SendTransactions(slot Slot, transactions [][]byte) error {
	if !c.terms.Transactions {
		return ErrNoTransactions
	}
	var batch []Piece
	offer := stream.TransactionsOffer{Slot: slot}
	for _, transaction := range transactions {
		piece, size := payload.NewPiece(transaction), stream.AheadBytes(transaction)
		if size > stream.MaxAheadBytes || c.uploads.sent.has(slot, piece.Name) {
			continue
		}
		if offer.Bytes+size > stream.MaxAheadBytes {
			if err := c.offerTransactions(offer, batch); err != nil {
				return err
			}
			batch, offer.Bytes = nil, 0
		}
		batch, offer.Bytes = append(batch, piece), offer.Bytes+size
	}
	if batch == nil {
		return nil
	}
	return c.offerTransactions(offer, batch)
}

func (c *Client) offerTransactions(offer stream.TransactionsOffer, batch []Piece) error {
	return c.sendAhead(offer.Record(), offer.Slot, batch, func(Answer, error) {})
}
