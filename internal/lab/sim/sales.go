package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/delivery"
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

func (p *process) keepSale(e delivery.Keep) {
	if sale := e.Sale; e.NoLonger {
		p.disk.sales = slices.DeleteFunc(p.disk.sales, func(s keptSale) bool { return s.Sale == sale })
	} else if now := p.world.now; p.disk.soundSince(now) {
		p.disk.sales = append(p.disk.sales[max(len(p.disk.sales)+1-sales.MaxKept, 0):], keptSale{sale, p, now + max(3*ms, p.disk.saleTime)})
	}
}

func (p *process) keepForgotten() {
	if p.checkpoint == nil {
		for _, sale := range delivery.Forgotten(p.disk.slot) {
			p.disk.sales = append(p.disk.sales, keptSale{Sale: sale, writer: p})
		}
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

func (p *process) recall(e delivery.Recall) {
	w := p.world
	if signed := w.ledger.released[turnOf(w.chain.head[e.Slot])]; signed != nil && !p.feed.stalled.active() && p.hasImported(signed) {
		p.stepAfter(3*ms, node.Recalled{Slot: e.Slot, BlockHash: signed.BlockHash})
	}
}

func (p *process) recordPerhaps(e delivery.PerhapsDelivered) {
	b := p.world.ledger.find(e.Bid)
	p.world.logf("%v records that %v was perhaps sold", p, b)
	if signed := p.world.ledger.released[turnOf(b.Key)]; signed == nil || signed.BlockHash != b.Rank.BlockHash || !signed.broadcast && !signed.swallowed || signed.invalid {
		p.world.violate(Recorded, "%v supposes that %v was sold, which was not published", p, b)
	}
	p.disk.perhapsSold = append(p.disk.perhapsSold, b)
}
