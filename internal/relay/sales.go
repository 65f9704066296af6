package relay

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
	"github.com/tollgate-relay/tollgate/internal/records/sales"
)

func (r *Relay) sales() sales.Folder {
	return sales.Folder(filepath.Join(r.setup.Relay.DataDir, "sales"))
}

func (r *Relay) keepSale(e delivery.Keep) {
	if e.NoLonger {
		r.sales().Drop(e.Sale)
	} else if err := r.sales().Keep(e.Sale); err != nil {
		r.log.Warn("could not store a claim", "slot", e.Sale.Key.Slot, "error", err)
	}
}

// keepForgotten comes before this run's first checkpoint, which would hide the loss of the last.
func (r *Relay) keepForgotten(found datadir.Contents) (err error) {
	if found.Checkpoint != nil || len(found.Records) == 0 {
		return nil
	}
	var last auction.Slot
	for _, record := range found.Records {
		last = max(last, record.Recovery.Slot)
	}
	for _, sale := range delivery.Forgotten(last) {
		err = errors.Join(err, r.sales().Keep(sale))
	}
	return err
}

func (r *Relay) recall(e delivery.Recall) {
	r.beacon.Recall(e.Slot, func(blockHash auction.Hash) { r.driver.step(node.Recalled{Slot: e.Slot, BlockHash: blockHash}) })
}

func (r *Relay) recordPerhaps(e delivery.PerhapsDelivered) {
	if err := r.ledger.Suppose(e.Bid, e.Contested); err != nil {
		r.log.Warn("could not record a delivered block yet", "slot", e.Bid.Key.Slot, "error", err)
	}
}

func (r *Relay) recallSales(context.Context) {
	for _, sale := range r.sales().All() {
		if id, _ := r.ledger.DeliveredID(sale.Key.Slot, sale.BlockHash); id == (auction.Hash{}) { // the voters are asked too
			r.driver.step(node.Kept{Sale: sale})
		}
	}
}
