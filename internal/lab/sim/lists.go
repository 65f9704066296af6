package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
)

// One seed in listsEvery gives its bids small access lists, which have most of their transactions in common.
const listsEvery, smallList, commonTransactions = 4 * gloasEvery, 24_000, 30

// accessList describes a bid's. Its bytes are real, so that the real coder runs.
type accessList struct {
	bytes, common int
	inOrder       bool
}

func (b *bid) listRuns() (runs payload.Payload) {
	if b.list.bytes == 0 {
		return nil
	}
	var names []uint64
	for name := range b.list.common {
		names = append(names, uint64(name))
	}
	for _, tx := range b.transactions {
		names = append(names, uint64(b.Key.Slot)<<32|uint64(tx.ID))
	}
	for run := range slices.Chunk(ethtest.AccessListOf(b.list.bytes, names, b.list.inOrder), payload.RunBytes) {
		runs = append(runs, payload.NewPiece(run))
	}
	return runs
}

// code returns the form in which a bid goes on from this relay, and how long its builder or the relay takes to make that.
func (p *process) code(b *bid) (payload.Payload, time.Duration) {
	if b.list.bytes == 0 {
		return b.pieces(), 0
	}
	if p.carrier.coders[b.builder] == nil {
		p.carrier.coders[b.builder] = new(delta.Coder)
	}
	coded := p.carrier.coders[b.builder].Code(b.Key.Slot, b.pieces())
	if coded.IsDelta() {
		p.world.count("bid: sent as a delta")
	}
	return coded, perMegabyte(p.world.costs.codedMegabyte, codedBytes(coded))
}

// codedBytes returns the size of a delta's list, or 0 for any other payload.
func codedBytes(p payload.Payload) int {
	d, _ := p.Delta()
	return d.ListBytes
}
