package main

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// inPebble keeps payloads as values. It has only the write path, which is what is measured.
type inPebble struct {
	db    *pebble.DB
	write writer

	mu    sync.Mutex
	slot  auction.Slot
	packs uint64
	known map[auction.Hash]uint64
}

// writer adds a payload's new pieces to a batch, and returns its manifest.
type writer func(*inPebble, *pebble.Batch, payload.Payload) []byte

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openInPebble(dir string, write writer, separateValues bool) (*inPebble, error) {
	options := &pebble.Options{
		Logger:                quiet{pebble.DefaultLogger},
		FormatMajorVersion:    pebble.FormatValueSeparation,
		MemTableSize:          16 << 20,
		L0StopWritesThreshold: 1000,

		MemTableStopWritesThreshold: 4,
	}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: separateValues, MinimumSize: 4096, MaxBlobReferenceDepth: 100, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 1}
	}
	db, err := pebble.Open(dir, options)
	return &inPebble{db: db, write: write, known: map[auction.Hash]uint64{}}, err
}

func (l *inPebble) Close() error { return l.db.Close() }

// Put enters the log in order under the lock, so that a batch's sync covers the pieces that it relies on.
func (l *inPebble) Put(bid *auction.Bid, p payload.Payload, _ time.Time) error {
	if p.Root() != bid.Root {
		return errors.New("the payload does not belong to the bid")
	}
	batch := l.db.NewBatch()
	defer batch.Close()
	l.mu.Lock()
	if l.slot != bid.Key.Slot {
		l.slot = bid.Key.Slot
		clear(l.known)
	}
	_ = batch.Set(l.key('m', bid.ID[:]), l.write(l, batch, p), nil)
	_ = batch.Set(l.key('b', bid.ID[:]), bid.Header, nil)
	err := l.db.ApplyNoSyncWait(batch, pebble.Sync)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	return batch.SyncWait()
}

func (l *inPebble) key(kind byte, name []byte) []byte {
	return append(append(binary.BigEndian.AppendUint64(nil, uint64(l.slot)), kind), name...)
}

func keyPerPiece(l *inPebble, batch *pebble.Batch, p payload.Payload) (manifest []byte) {
	for _, piece := range p {
		if _, known := l.known[piece.Name]; !known {
			l.known[piece.Name] = 0
			_ = batch.Set(l.key('p', piece.Name[:]), piece.Data, nil)
		}
		manifest = append(manifest, piece.Name[:]...)
	}
	return manifest
}

func packPerBid(l *inPebble, batch *pebble.Batch, p payload.Payload) (manifest []byte) {
	l.packs++
	var fresh [][]byte
	size := 0
	for _, piece := range p {
		place, known := l.known[piece.Name]
		if !known {
			place = l.packs<<24 | uint64(size)
			l.known[piece.Name], fresh, size = place, append(fresh, piece.Data), size+len(piece.Data)
		}
		manifest = binary.AppendUvarint(binary.AppendUvarint(manifest, place), uint64(len(piece.Data)))
	}
	key := l.key('p', binary.BigEndian.AppendUint64(nil, l.packs))
	op := batch.SetDeferred(len(key), size)
	copy(op.Key, key)
	pack := op.Value[:0]
	for _, data := range fresh {
		pack = append(pack, data...)
	}
	_ = op.Finish()
	return manifest
}
