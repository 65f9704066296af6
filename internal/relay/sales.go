package relay

import (
	"context"
	"path/filepath"

	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
	"github.com/tollgate-relay/tollgate/internal/records/sales"
)

func (r *Relay) sales() sales.Folder {
	return sales.Folder(filepath.Join(r.setup.Relay.DataDir, "sales"))
}

func (r *Relay) keepSale(e delivery.Keep) {
	err := r.faults.disk()
	if err == nil {
		err = r.sales().Keep(e.KeptSale)
	}
	if err != nil {
		r.log.Warn("could not store a claim", "slot", e.Key.Slot, "error", err)
	}
	r.driver.step(node.SaleSynced{Keep: e, Synced: err == nil})
}

// recallSales takes back the sales of earlier runs that are still owed a row.
func (r *Relay) recallSales(ctx context.Context) {
	if err := r.sales().Prepare(); err != nil {
		r.log.Warn("could not make room for claims; the first sale tries again", "error", err)
	}
	for _, sale := range r.sales().All() {
		if !r.ledger.Settled(sale.Key.Slot, sale.BlockHash) {
			r.driver.step(node.Kept{Sale: sale})
		}
	}
	r.recallSignedBlocks(ctx)
}

// recordDelivery is called both where the proposer asked and where the block was published, so that the row outlives either relay.
func (r *Relay) recordDelivery(e delivery.Delivered) {
	r.log.Info("block published", "slot", e.Bid.Key.Slot, "block", e.Bid.Rank.BlockHash.String(), "wei", e.Value.String(), "inferred", !e.Sure)
	sale := ledger.Sale{Bid: e.Bid, Root: e.Root, Value: e.Value, Sure: e.Sure, TraceOnly: e.TraceOnly}
	r.ledger.Paid(sale)
	if err := r.ledger.Sold(sale); err != nil {
		r.log.Warn("could not record a delivered block yet", "slot", e.Bid.Key.Slot, "error", err)
	}
}
