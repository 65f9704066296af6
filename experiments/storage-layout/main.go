// Command storage-layout compares the store with two layouts that keep payloads inside Pebble.
//
//	go run ./experiments/storage-layout -layout store -traffic shared
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

type layout interface {
	Put(*auction.Bid, payload.Payload, time.Time) error
	Close() error
}

var layouts = map[string]func(dir string) (layout, error){
	"store":          func(dir string) (layout, error) { return store.Open(dir, store.Options{}) },
	"key-per-piece":  func(dir string) (layout, error) { return openInPebble(dir, keyPerPiece, false) },
	"pack-per-bid":   func(dir string) (layout, error) { return openInPebble(dir, packPerBid, false) },
	"pack-separated": func(dir string) (layout, error) { return openInPebble(dir, packPerBid, true) },
}

// traffic is a slot's burst at one holder.
type traffic struct{ bids, perSecond, txs, newTxs, blobs int }

var traffics = map[string]traffic{
	"shared":  {bids: 100, perSecond: 200, txs: 500, newTxs: 100, blobs: 9},
	"kestrel": {bids: 100, perSecond: 200, txs: 500, newTxs: 440, blobs: 9},
	"unique":  {bids: 100, perSecond: 200, txs: 3000, newTxs: 3000},
	"large":   {bids: 10, perSecond: 20, txs: 20_000, newTxs: 20_000},
}

func main() {
	layoutName := flag.String("layout", "store", "store, key-per-piece, pack-per-bid or pack-separated")
	trafficName := flag.String("traffic", "shared", "shared, kestrel, unique or large")
	slots := flag.Int("slots", 6, "bursts, each followed by a second's rest")
	busy := flag.Int("busy", 0, "goroutines that compete for the cores, as a relay's other work does in a burst")
	flag.Parse()
	if layouts[*layoutName] == nil || traffics[*trafficName].bids == 0 || *slots < 1 {
		flag.Usage()
		os.Exit(2)
	}
	for range *busy {
		go compete()
	}
	fmt.Printf("%-15s %-7s ", *layoutName, *trafficName)
	if err := measure(layouts[*layoutName], traffics[*trafficName].blocks(), traffics[*trafficName].perSecond, *slots); err != nil {
		log.Fatal(err)
	}
}

// compete works for about 200 µs at a time, and then goes to the back of the queue.
func compete() {
	for data := make([]byte, 300_000); ; runtime.Gosched() {
		data[0] = sha256.Sum256(data)[0]
	}
}

func (t traffic) blocks() (blocks []storetest.Block) {
	builder := storetest.NewBuilder(1)
	txs, blobs := builder.Pieces(t.txs, 500), builder.Pieces(t.blobs, 137_000)
	for range t.bids {
		txs = builder.Replace(txs, t.newTxs)
		blocks = append(blocks, builder.Block(0, txs, blobs))
	}
	return blocks
}

// measure stores the same blocks in each slot, which is fair as no layout shares between slots.
func measure(open func(string) (layout, error), blocks []storetest.Block, perSecond, slots int) error {
	dir, err := os.MkdirTemp("", "storage-layout")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	db, err := open(dir)
	if err != nil {
		return err
	}
	var latencies []time.Duration
	cpuBefore, writtenBefore := usage()
	for slot := range auction.Slot(slots) {
		latencies = append(latencies, burst(db, slot, blocks, time.Second/time.Duration(perSecond))...)
		time.Sleep(time.Second)
	}
	if err := db.Close(); err != nil {
		return err
	}
	cpu, written := usage()
	slices.Sort(latencies)
	n := len(latencies)
	fmt.Printf("p50 %6.2f ms  p90 %6.2f ms  p99 %6.2f ms  cpu %5.2f ms/bid  written %5d KB/bid  kept %5d KB/bid\n",
		ms(latencies[n/2]), ms(latencies[n*9/10]), ms(latencies[n*99/100]), ms(cpu-cpuBefore)/float64(n), (written-writtenBefore)/int64(n)/1000, sizeOf(dir)/int64(n)/1000)
	return nil
}

// burst is open loop. Each latency is that of the call, without the timer's lateness.
func burst(db layout, slot auction.Slot, blocks []storetest.Block, gap time.Duration) []time.Duration {
	latencies, start := make([]time.Duration, len(blocks)), time.Now()
	var puts sync.WaitGroup
	for i, b := range blocks {
		bid, due := *b.Bid, start.Add(time.Duration(i)*gap)
		bid.Key.Slot = slot
		time.Sleep(time.Until(due))
		puts.Go(func() {
			called := time.Now()
			if err := db.Put(&bid, b.Payload, due); err != nil {
				log.Print(err)
			}
			latencies[i] = time.Since(called)
		})
	}
	puts.Wait()
	return latencies
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // cannot fail with these arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

func sizeOf(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}
