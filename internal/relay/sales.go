package relay

import (
	"context"
	"path/filepath"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/records/sales"
)

func (r *Relay) sales() sales.Folder {
	return sales.Folder(filepath.Join(r.setup.Relay.DataDir, "sales"))
}

func (r *Relay) keepSale(e delivery.Keep) {
	if r.level() < level.Mended {
		return
	} else if err := r.sales().Keep(e.Sale); err != nil {
		r.log.Warn("could not store a claim", "slot", e.Sale.Key.Slot, "error", err)
	}
}

func (r *Relay) recallSales(context.Context) {
	for _, sale := range r.sales().All() {
		if id, _ := r.ledger.DeliveredID(sale.Key.Slot, sale.BlockHash); id == (auction.Hash{}) { // the voters are asked too
			r.driver.step(node.Kept{Sale: sale})
		}
	}
}
