package transfer

import (
	"bytes"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
)

// shortCircuit hands whatever is sent straight to the last handler set.
type shortCircuit struct {
	receive func(roster.RelayID, []byte)
	bytes   int
}

func (w *shortCircuit) Handle(_ transport.Channel, handler func(roster.RelayID, []byte)) {
	w.receive = handler
}

func (w *shortCircuit) SendBulkThen(_ roster.RelayID, _ transport.Channel, parts [][]byte, _ transport.Urgency, _ func()) {
	msg := bytes.Join(parts, nil)
	w.bytes += len(msg)
	w.receive(neighbour, msg)
}

// BenchmarkSend times a 1.5 MB bid from Add at one relay to Arrived at a far one.
func BenchmarkSend(b *testing.B) {
	for _, c := range []struct {
		name               string
		txs, newTxs, blobs int
	}{{"shared", 500, 25, 9}, {"unique", 3000, 3000, 0}} {
		b.Run(c.name, func(b *testing.B) {
			link, arrived, builder := &shortCircuit{}, make(chan bool), storetest.NewBuilder(1)
			from := New(link, nil, neighbour, nil, TableBytes)
			New(link, nil, holder, func(roster.RelayID, *auction.Bid, []byte, int) { arrived <- true }, TableBytes)
			txs, blobs := builder.Pieces(c.txs, 500), builder.Pieces(c.blobs, blobSize)
			for b.Loop() {
				b.StopTimer()
				txs = builder.Replace(txs, c.newTxs)
				block := builder.Block(7, txs, blobs)
				b.StartTimer()
				from.Add(block.Bid, block.Payload)
				from.Send(placement.At(holder), block.Ref(), nil, transport.Urgent, nil)
				<-arrived
			}
			b.ReportMetric(float64(link.bytes)/float64(b.N), "sent-B/op")
		})
	}
}
