package main

import (
	"crypto/rand"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

// writeTable makes the registrations of a relay with which every validator has registered once.
// The signatures are random bytes, since a relay checks only those that it is sent.
func writeTable(dir string) {
	options := new(pebble.Options)
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	table := must(replicated.Open(replicated.Config{
		Name: "registrations", Dir: dir, Roster: must(roster.New(replicatedtest.Members)), Peers: new(replicatedtest.Port), Format: 3, Options: options,
		Key:   func(record []byte) ([]byte, bool) { return record[36:84], true },
		Merge: func(held, _ []byte) []byte { return held },
	}))
	for keys := range slices.Chunk(ethtest.ValidatorKeys(*n), 20_000) {
		records := make([][]byte, len(keys))
		for i, key := range keys {
			r := eth.Registration{Validator: key, GasLimit: ethtest.GasLimit, Timestamp: firstTimestamp}
			must(rand.Read(r.Signature[:]))
			const chosen = 1
			records[i] = append(r.SSZ(), chosen)
		}
		must(0, table.Absorb(records))
	}
	must(0, table.Close())
}
