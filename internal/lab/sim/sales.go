package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/records/sales"
)

// keptSale is on the disk if its writer lived until syncedAt.
type keptSale struct {
	message.Sale
	writer   *process
	syncedAt time.Duration
}

func (p *process) keepSale(sale message.Sale) {
	if now := p.world.now; p.disk.soundSince(now) {
		p.disk.sales = append(p.disk.sales[max(len(p.disk.sales)+1-sales.MaxKept, 0):], keptSale{sale, p, now + max(3*ms, p.disk.saleTime)})
	}
}

func (p *process) recallSales() {
	given := map[message.Sale]bool{}
	for _, s := range p.disk.sales {
		hasRow := slices.ContainsFunc(p.world.ledger.byBlock[s.BlockHash], func(b *bid) bool { return b.recorder != nil })
		if s.writer.killedAt >= s.syncedAt && !hasRow && !given[s.Sale] {
			given[s.Sale] = true
			p.stepAfter(0, node.Kept{Sale: s.Sale})
		}
	}
}
