package preferences

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// One auth serves for a slot's cap and for its bid, and signs no cap. So a first cap that follows a request
// for the bid may be a replay. The request has an entry of its own, since as a rival it could beat a cap that came before it.

// clockSlack is how far two relays may differ on network time.
const clockSlack = 100 * time.Millisecond

func closingName(proposer auction.PublicKey) auction.PublicKey {
	proposer[keySize-1] ^= 1
	return proposer
}

// ClosePaymentCap stores on a quorum that a proposer asked for its bid at a network time.
func (t *Table) ClosePaymentCap(ctx context.Context, slot auction.Slot, proposer auction.PublicKey, asked time.Time) error {
	return t.offer(ctx, paymentCap, slot, newEntry(closingName(proposer), eth.Address{}, millis(asked)))
}

// SetPaymentCap stores on a quorum the most that a slot's proposer counts of a promised payment, unless another cap came first.
func (t *Table) SetPaymentCap(ctx context.Context, slot auction.Slot, proposer auction.PublicKey, limit eth.Gwei, arrived time.Time) error {
	name := closingName(proposer)
	isLate := func() bool {
		_, asked, closed := t.get(paymentCap, slot, name[:])
		return closed && asked < millis(arrived.Add(-clockSlack))
	}
	// Earlier caps, which are nearly all, go by this copy unless it would refuse them.
	if _, sent := t.PaymentCap(slot, proposer); !sent && (slot <= t.now()+1 || isLate()) {
		if err := t.ConfirmSlots(ctx, []auction.Slot{slot}, 0); err != nil {
			return err
		}
		if _, sent := t.PaymentCap(slot, proposer); !sent && isLate() {
			return auction.Refuse(auction.TooLate, "the bid for slot %d has been asked for already, so it takes no cap", slot)
		}
	}
	return t.offer(ctx, paymentCap, slot, newEntry(proposer, eth.Address{}, uint64(limit)))
}

// PaymentCap returns the cap that a proposer has sent, if it has.
func (t *Table) PaymentCap(slot auction.Slot, proposer auction.PublicKey) (_ eth.Gwei, sent bool) {
	_, limit, sent := t.get(paymentCap, slot, proposer[:])
	return eth.Gwei(limit), sent
}
