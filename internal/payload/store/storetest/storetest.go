// Package storetest makes bids and stores for tests of the code that keeps and moves payloads.
package storetest

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// Dir is where Open puts a store.
const Dir = "/data/store"

// Open opens a store that is closed when the test ends. Its files are in memory unless options say otherwise.
func Open(t testing.TB, options store.Options) *store.Store {
	t.Helper()
	if options.FS == nil {
		options.FS = vfs.NewMem()
	}
	s, err := store.Open(Dir, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// Block is a bid with its payload. It is not a valid Ethereum block.
type Block struct {
	Bid     *auction.Bid
	Payload payload.Payload
}

// Ref names the bid.
func (b Block) Ref() auction.Ref { return b.Bid.Ref() }

// Builder makes blocks of random pieces. It is not safe for concurrent use.
type Builder struct {
	key    auction.PublicKey
	random *rand.ChaCha8
}

// NewBuilder returns a builder whose blocks depend only on seed.
func NewBuilder(seed uint64) *Builder {
	var key auction.PublicKey
	binary.BigEndian.PutUint64(key[:], seed)
	return &Builder{key: key, random: rand.NewChaCha8([32]byte(key[:]))}
}

func (b *Builder) bytes(n int) []byte {
	data := make([]byte, n)
	_, _ = b.random.Read(data) // never fails
	return data
}

// Pieces returns new pieces of one size.
func (b *Builder) Pieces(count, size int) payload.Payload {
	pieces := make(payload.Payload, count)
	for i := range pieces {
		pieces[i] = payload.NewPiece(b.bytes(size))
	}
	return pieces
}

// Replace returns a copy of pieces in which count of them, chosen at random, are new.
func (b *Builder) Replace(pieces payload.Payload, count int) payload.Payload {
	pieces = slices.Clone(pieces)
	for _, i := range rand.New(b.random).Perm(len(pieces))[:count] {
		pieces[i] = payload.NewPiece(b.bytes(len(pieces[i].Data)))
	}
	return pieces
}

// Block returns a new bid, whose payload is one small new piece followed by the given ones.
func (b *Builder) Block(slot auction.Slot, pieces ...payload.Payload) Block {
	p := slices.Concat(b.Pieces(1, 600), slices.Concat(pieces...))
	root := p.Root()
	return Block{Payload: p, Bid: &auction.Bid{
		ID:     sha256.Sum256(root[:]),
		Key:    auction.Key{Slot: slot},
		Rank:   auction.Rank{BlockHash: p[0].Name, Builder: b.key},
		Root:   root,
		Header: b.bytes(1600),
	}}
}

// Pool makes one builder's blocks, whose access lists are for a random third of the same transactions.
type Pool struct {
	*Builder
	Transactions int
	// List is ethtest.AccessListOf, which this package may not import.
	List  func(size int, names []uint64, inOrder bool) []byte
	coder delta.Coder
}

// Plain returns a block with a new list.
func (p *Pool) Plain(slot auction.Slot) Block {
	var names []uint64
	for _, name := range rand.New(p.random).Perm(3 * p.Transactions)[:p.Transactions] {
		names = append(names, uint64(name))
	}
	var runs payload.Payload
	for run := range slices.Chunk(p.List(450*p.Transactions, names, true), payload.RunBytes) {
		runs = append(runs, payload.NewPiece(run))
	}
	return p.Block(slot, runs, p.Pieces(2, 100))
}

// Delta returns the next block that its builder would send as a delta, in both forms.
func (p *Pool) Delta(slot auction.Slot) (plain, coded Block) {
	for !coded.Payload.IsDelta() {
		plain = p.Plain(slot)
		coded = Block{plain.Bid, p.coder.Code(slot, plain.Payload)}
	}
	return plain, coded
}
