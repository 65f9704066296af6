// Package payload treats a block's body as a list of content-addressed pieces,
// so that bids which share transactions or blobs share their cost.
package payload

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Limits on one payload, set above what a valid block can reach: the 10 MiB that gossip takes, and 72 blobs.
const (
	MaxBytes  = 20 << 20
	MaxPieces = 1 << 16
)

// Piece is a run of bytes named by its hash. Data is never modified.
type Piece struct {
	Name auction.Hash
	Data []byte
	// Owner is zero, except in a blob that its builder has not shared. It is not stored.
	Owner uint64
}

// Alias is what relays check and send a piece as. One owner's copy never stands for another's, or a quick answer would show it to them.
func (p *Piece) Alias() auction.Hash {
	alias := p.Name
	binary.LittleEndian.PutUint64(alias[:], binary.LittleEndian.Uint64(alias[:])^p.Owner)
	return alias
}

// NewPiece names data.
func NewPiece(data []byte) Piece { return Piece{Name: sha256.Sum256(data), Data: data} }

// AnswersTo reports whether a name is the piece's, or the first half of that and then zeros.
func (p *Piece) AnswersTo(name auction.Hash) bool {
	half := p.Name
	clear(half[len(half)/2:])
	return name == p.Name || name == half
}

// Payload is a whole submission. Package eth decides where it is cut.
type Payload []Piece

// namingTask is enough bytes to be worth another core's waking.
const namingTask = 128 << 10

// NameAll names the pieces that have no name, on several cores. It is for a whole payload that someone waits for.
func (p Payload) NameAll() {
	starts, bytes := []int{0}, 0
	for i := range p {
		if p[i].Name == (auction.Hash{}) {
			bytes += len(p[i].Data)
		}
		if bytes >= namingTask || i == len(p)-1 {
			starts, bytes = append(starts, i+1), 0
		}
	}
	_ = cores.Share(len(starts)-1, func(task int) error { // which cannot fail
		for i := starts[task]; i < starts[task+1]; i++ {
			if p[i].Name == (auction.Hash{}) {
				p[i].Name = sha256.Sum256(p[i].Data)
			}
		}
		return nil
	})
}

// Root commits to the pieces and their order. A delta has the root of the payload that it
// stands for, so whoever checks it has seen that its pieces make that payload.
func (p Payload) Root() auction.Hash {
	if p.IsDelta() {
		return p.deltaRoot()
	}
	return p.RootOfNames()
}

// RootOfNames commits to the pieces as they are, even a delta's.
func (p Payload) RootOfNames() auction.Hash {
	names := newRootHasher()
	for i := range p {
		names.add(p[i].Name)
	}
	return names.root()
}

// rootHasher gathers names, since a write of one costs more than its hashing.
type rootHasher struct {
	hash.Hash
	names []byte
}

func newRootHasher() rootHasher { return rootHasher{sha256.New(), make([]byte, 0, 32*sha256.Size)} }

func (h *rootHasher) add(name auction.Hash) {
	if h.names = append(h.names, name[:]...); len(h.names) == cap(h.names) {
		h.Write(h.names)
		h.names = h.names[:0]
	}
}

func (h *rootHasher) root() auction.Hash {
	h.Write(h.names)
	return auction.Hash(h.Sum(h.names[:0]))
}

// Size returns the number of bytes in all pieces.
func (p Payload) Size() (bytes int) {
	for i := range p {
		bytes += len(p[i].Data)
	}
	return bytes
}
