package main

import (
	"bytes"
	"fmt"
	"log"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// storedEvery is about how often a relay stores a bid of the busiest builder.
const storedEvery = 100 * time.Millisecond

var seriesCoders = []coder{
	{"Keys, as relays do", keyed},
	{"Merge, with the last list", mergedWithLast},
	{"zstd default, stream", stream(zstd.SpeedDefault)},
	{"zstd better, stream", stream(zstd.SpeedBetterCompression)},
}

func mergedWithLast(last []byte) (encoder, decoder) {
	encode, decode := merged(last)
	return func(list []byte) []byte { return encode(list) }, func(d []byte, size int) []byte {
		list := decode(d, size)
		encode, decode = merged(list)
		return list
	}
}

// storedLists returns a slot's lists of the busiest builder, and the first that is in the burst.
func storedLists(workload string) (lists [][]byte, burst int) {
	settings := must(scenario.Load(workload)).Traffic
	bids := must(traffic.NewSource(settings, []traffic.Relay{{Region: "a"}, {Region: "b"}, {Region: "c"}}, 1, 1)).Bids(1)
	counts, busiest := map[int]int{}, 0
	for _, bid := range bids {
		if counts[bid.Builder]++; counts[bid.Builder] > counts[busiest] {
			busiest = bid.Builder
		}
	}
	from, _ := settings.BurstSpan()
	next := bids[0].Due
	for _, bid := range bids {
		if bid.Builder != busiest || bid.Due < next {
			continue
		}
		var names []uint64
		for _, tx := range bid.Txs {
			names = append(names, uint64(tx.ID))
		}
		lists, next = append(lists, ethtest.AccessListOf(settings.AccessListBytes, names, settings.Pool.Exists())), bid.Due+storedEvery
		if bid.Due < from {
			burst = len(lists)
		}
	}
	return lists, burst
}

// reportWorkload codes each of a slot's lists after those before it.
func reportWorkload(workload string) {
	lists, burst := storedLists(workload)
	fmt.Printf("\n| `%s`, %d lists | Before the burst | In it | Encode, ms | Decode, ms |\n|---|---|---|---|---|\n", workload, len(lists))
	for _, c := range seriesCoders {
		encode, decode := c.start(lists[0])
		fmt.Printf("| %s |", c.name)
		var encoding, decoding []time.Duration
		for _, phase := range [][][]byte{lists[1:burst], lists[burst:]} {
			sent, whole := 0, 0
			encoding, decoding = nil, nil
			for _, list := range phase {
				start := time.Now()
				coded := encode(list)
				middle := time.Now()
				sent, whole = sent+len(coded), whole+len(list)
				again := decode(coded, len(list))
				encoding, decoding = append(encoding, middle.Sub(start)), append(decoding, time.Since(middle))
				if !bytes.Equal(again, list) {
					log.Fatalf("%s changed a list", c.name)
				}
			}
			fmt.Printf(" %d%% |", 100*sent/whole)
		}
		fmt.Printf(" %.1f | %.1f |\n", median(encoding), median(decoding))
	}
}
