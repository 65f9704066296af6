package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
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
func (p *process) code(b *bid) (coded payload.Payload, work time.Duration) {
	w, slot := p.world, b.Key.Slot
	if p.carrier.coders[b.builder] == nil {
		p.carrier.coders[b.builder] = new(delta.Coder)
	}
	if coder := p.carrier.coders[b.builder]; b.wholeBody {
		coded = coder.Code(slot, b.pieces())
	} else {
		coded = coder.CodeAndBundle(slot, b.pieces(), func(name auction.Hash) bool {
			return p.carrier.Complete(slot, b.Rank.Builder, payload.Payload{{Name: name}}) == nil
		})
	}
	d, isDelta := coded.Delta()
	if isDelta {
		w.count("bid: sent as a delta")
	}
	return coded, perMegabyte(w.costs.codedMegabyte, d.ListBytes) + perMegabyte(w.costs.bundledMegabyte, d.CutBytes)
}

// expanding returns how long it takes to expand and hash a payload, if it is a delta.
func (c *costs) expanding(p payload.Payload) time.Duration {
	d, _ := p.Delta()
	return perMegabyte(c.expandedMegabyte, d.ListBytes) + perMegabyte(c.cutMegabyte, d.CutBytes)
}

const distinctTransactions = 4 << 20

var noise = sync.OnceValue(func() []byte {
	data := make([]byte, distinctTransactions+payload.RunBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	return data
})

// transactionOf gives real bytes to one that is small enough to be bundled.
func transactionOf(slot auction.Slot, tx traffic.Tx) payload.Piece {
	if tx.Size > payload.RunBytes/2 {
		return pieceOf('t', slot, int(tx.ID), int(tx.Size))
	}
	return payload.NewPiece(noise()[tx.ID%distinctTransactions:][:tx.Size])
}
