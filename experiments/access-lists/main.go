// Command access-lists measures how much of a block access list must travel again after some of its
// transactions are replaced, for each way of cutting it. See README.md.
package main

import (
	"bytes"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tollgate-relay/tollgate/experiments/access-lists/cut"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

// nameBytes is what a manifest spends on each piece, new or not.
const nameBytes = 16

var designs = []struct {
	name string
	cut  func([]byte) [][]byte
}{
	{"Runs of 16 KiB", func(list []byte) [][]byte { return slices.Collect(slices.Chunk(list, 16<<10)) }},
	{"One piece, Snappy", func(list []byte) [][]byte { return [][]byte{s2.EncodeSnappy(nil, list)} }},
	{"Each account", func(list []byte) [][]byte { return cut.ByAccount(list, 1, false) }},
	{"Each account, indices apart", func(list []byte) [][]byte { return cut.ByAccount(list, 1, true) }},
	{"Eight accounts, indices apart", func(list []byte) [][]byte { return cut.ByAccount(list, 8, true) }},
	{"Each transaction", cut.ByTransaction},
}

var shares = []float64{0.02, 0.06, 0.1, 0.3, 0.6, 1}

// source gives its nth list, and the same with a share of the transactions replaced.
type source func(n int, share float64) (before, after []byte)

func main() {
	if files := os.Args[1:]; len(files) > 0 {
		report("Mainnet", len(files), func(n int, share float64) (before, after []byte) {
			list, err := os.ReadFile(files[n])
			if err != nil {
				log.Fatal(err)
			}
			records := cut.Parse(list)
			slices.SortFunc(records, cut.Compare)
			return cut.Encode(records), cut.Encode(replace(records, share, rand.New(rand.NewPCG(uint64(n), 1))))
		})
	}
	for _, size := range []int{90_000, 500_000} {
		report(fmt.Sprint("The load, ", size/1000, " KB"), 40, func(n int, share float64) (before, after []byte) {
			names := make([]uint64, 250)
			for i := range names {
				names[i] = uint64(n*1000 + i)
			}
			next := slices.Clone(names)
			for i := range int(share * 250) {
				next[i] += 500
			}
			return ethtest.AccessList(size, slices.Values(names)), ethtest.AccessList(size, slices.Values(next))
		})
	}
}

func report(title string, count int, lists source) {
	fmt.Printf("\n| %s | Pieces | Cut, ms |", title)
	for _, share := range shares {
		fmt.Printf(" %.0f%% |", 100*share)
	}
	for _, design := range designs {
		var pieces int
		var took time.Duration
		var row string
		for _, share := range shares {
			sent, whole := 0, 0
			for n := range count {
				before, after := lists(n, share)
				known := map[string]bool{}
				for _, piece := range design.cut(before) {
					known[string(piece)] = true
				}
				start := time.Now()
				next := design.cut(after)
				took, pieces, whole = took+time.Since(start), pieces+len(next), whole+len(after)
				for _, piece := range next {
					if sent += nameBytes; !known[string(piece)] {
						sent += len(piece)
					}
				}
			}
			row += fmt.Sprintf(" %d%% |", 100*sent/whole)
		}
		runs := count * len(shares)
		fmt.Printf("\n| %s | %d | %.2f |%s", design.name, pieces/runs, took.Seconds()*1000/float64(runs), row)
	}
	var took time.Duration
	var size int
	for n := range count {
		list, _ := lists(n, 0)
		pieces, start := cut.ByTransaction(list), time.Now()
		if !bytes.Equal(cut.JoinTransactions(pieces), list) {
			log.Fatalf("list %d does not join again", n)
		}
		took, size = took+time.Since(start), size+len(list)
	}
	fmt.Printf("\n\nLists average %d bytes, and joining one from its transactions takes %s.\n", size/count, took/time.Duration(count))
}
