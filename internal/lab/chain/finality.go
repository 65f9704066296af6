package chain

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// deeperThanReorgs is a number of slots that no scripted reorg reaches back.
const deeperThanReorgs = 8

// finalizedAt returns the checkpoint that a head has made final. Short epochs put it further back.
func (p *Plan) finalizedAt(head *block) *block {
	epoch := auction.Slot(p.network.SlotsPerEpoch)
	checkpoint := (head.slot - min(head.slot, max(finalityEpochs*epoch, deeperThanReorgs))) / epoch * epoch
	for head.slot > checkpoint && head.parent != nil {
		head = head.parent
	}
	return head
}

// depositsIn lists the builders' deposits that count from a block on.
func (p *Plan) depositsIn(b *block) []object {
	listed := []object{}
	for _, of := range p.builders() {
		key := keyText(p.keyAt(of, b.slot))
		p.builder.mu.Lock()
		for _, d := range of.deposits {
			if b.parent != nil && b.parent.slot < d.slot && d.slot <= b.slot {
				listed = append(listed, object{"pubkey": key, "amount": text(d.amount)})
			}
		}
		p.builder.mu.Unlock()
	}
	return listed
}
