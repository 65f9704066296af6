package repairer

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// BenchmarkRestore times the repair of 300 bids of 1.5 MB that only one of
// three relays holds, with real files and UDP on loopback.
func BenchmarkRestore(b *testing.B) {
	for _, c := range []struct {
		name               string
		txs, newTxs, blobs int
	}{{"shared", 500, 25, 9}, {"unique", 3000, 3000, 0}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				disks, builder := realDisks(b), storetest.NewBuilder(1)
				txs, blobs := builder.Pieces(c.txs, 500), builder.Pieces(c.blobs, 137_000)
				for i := range auction.Slot(300) {
					txs = builder.Replace(txs, c.newTxs)
					block := builder.Block(i/100, txs, blobs)
					require.NoError(b, disks[0].Put(block.Bid, block.Payload, noon))
				}
				b.StartTimer()
				repairOverUDP(b, disks)
				first, _, _ := disks[1].Refs(0, 100, 300)
				second, _, _ := disks[2].Refs(0, 100, 300)
				require.GreaterOrEqual(b, len(first)+len(second), 300)
			}
		})
	}
}

func realDisks(b *testing.B) (disks [3]*store.Store) {
	for i := range disks {
		disk, err := store.Open(b.TempDir(), store.Options{})
		require.NoError(b, err)
		b.Cleanup(func() { assert.NoError(b, disk.Close()) })
		disks[i] = disk
	}
	return disks
}

func repairOverUDP(b *testing.B, disks [3]*store.Store) {
	members := threeVoters(b)
	var links []*transport.Transport
	var peers []transport.Peer
	for _, id := range members.AllVoters() {
		key := transport.GenerateKey()
		link, err := transport.Listen(transport.Config{Self: id, Region: roster.Region(id), PrivateKey: key, Listen: "127.0.0.1:0"})
		require.NoError(b, err)
		links = append(links, link)
		peers = append(peers, transport.Peer{ID: id, Region: roster.Region(id), Address: link.Addr().String(), Key: transport.PublicKey(key), Warm: true})
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var repairers []*Repairer
	for id, link := range links {
		link.SetPeers(peers)
		r := New(Config{Self: roster.RelayID(id), Term: repair.Term{Roster: members}, Network: link, Store: disks[id], Closed: lastClosed})
		repairers = append(repairers, r)
		running.Go(func() { assert.NoError(b, link.Run(ctx)) })
		running.Go(func() { r.Run(ctx) })
	}
	for _, r := range repairers {
		for r.Pending() > 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
