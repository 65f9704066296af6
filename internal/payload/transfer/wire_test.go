package transfer

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// FuzzMessages gives a courier any two messages, while it holds a bid that they may refer to.
func FuzzMessages(f *testing.F) {
	builder := storetest.NewBuilder(1)
	txs := builder.Pieces(4, 10)
	held, shipped := builder.Block(7, txs), builder.Block(7, builder.Replace(txs, 1))
	held.Bid.Header, shipped.Bid.Header = nil, nil

	sender := newCache(defaultCacheBytes)
	earlier := sender.add(held.Bid, held.Payload)
	earlier.heldBy(1)
	e := sender.add(shipped.Bid, shipped.Payload)
	first := bytes.Join(sender.describe(e, 1, false, &shipment{Bid: e.bid}), nil)
	repeat := bytes.Join(sender.describe(e, 1, false, &shipment{Bid: e.bid}), nil)
	var w manifestWriter
	w.carry(shipped.Payload[0].Data)
	f.Add(first, message{Want: &want{Ref: held.Ref(), Positions: positions{0xff}}}.encode())
	f.Add(repeat, bytes.Join(w.parts(message{Supply: &supply{Ref: shipped.Ref(), Positions: positions{1}, Manifest: w.manifest()}}), nil))
	f.Add(first, bytes.Join(w.parts(message{Bundle: &bundle{Slot: 7, Route: Route{{holder, gate}}, Manifest: w.manifest()}}), nil))

	f.Fuzz(func(t *testing.T, a, b []byte) {
		inWorld(t, func(t *testing.T, w *world) {
			w.fate = lose
			r := w.start(holder)
			r.Add(held.Bid, held.Payload)
			r.handle(gate, a)
			r.handle(gate, b)
			w.run(time.Minute)
			for slot := range r.cache.slots {
				assert.Empty(t, r.cache.slots[slot].incomplete)
			}
		})
	})
}
