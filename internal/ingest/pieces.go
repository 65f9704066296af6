package ingest

import (
	"container/list"
	"slices"
	"sync"
	"unique"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// What the cache spends on a piece beyond its bytes, and on each of its senders.
const (
	pieceOverhead  = 256
	senderOverhead = 16
)

// builderID stands for an authenticated builder's key in a word.
type builderID = unique.Handle[auction.PublicKey]

// pieceCache holds the pieces that builders have streamed lately. Equal pieces
// share their bytes, but a builder may skip only what it has sent itself:
// anything else would let it borrow, or test for, another's transactions.
// The exception is a blob sent ahead, which its sender has chosen to share.
type pieceCache struct {
	capacity int

	mu     sync.Mutex
	used   int
	byName map[auction.Hash]*list.Element
	recent list.List // of *cachedPiece, the last used in front
}

type cachedPiece struct {
	payload.Piece
	slot    auction.Slot
	senders []builderID
	// aheadOf is the slot, if any, for which a builder sent the piece ahead of its bids.
	aheadOf *auction.Slot
}

func (p *cachedPiece) cost() int {
	return cap(p.Data) + pieceOverhead + senderOverhead*len(p.senders)
}

func newPieceCache(capacity int) *pieceCache {
	return &pieceCache{capacity: capacity, byName: make(map[auction.Hash]*list.Element)}
}

// complete keeps the pieces of an upload that have data, fills in those that
// were skipped, and returns the positions that it could not fill.
func (c *pieceCache) complete(builder builderID, slot auction.Slot, pieces payload.Payload) (missing []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range pieces {
		piece := &pieces[i]
		if piece.Data != nil {
			c.add(builder, *piece)
		}
		if piece.Data = c.use(builder, slot, piece.Name); piece.Data == nil {
			missing = append(missing, i)
		}
	}
	c.evict(slot)
	return missing
}

// share lets listed builders skip a blob that one of them has sent ahead.
func (c *pieceCache) share(blob stream.BlobOffer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if element := c.byName[blob.Name]; element != nil {
		pieceIn(element).aheadOf = &blob.Slot
	}
}

// lend counts a shared blob as sent by builder, and reports whether there is one.
func (c *pieceCache) lend(builder builderID, blob stream.BlobOffer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	element := c.byName[blob.Name]
	if element == nil || pieceIn(element).aheadOf == nil || *pieceIn(element).aheadOf != blob.Slot {
		return false
	}
	c.add(builder, pieceIn(element).Piece)
	return true
}

func (c *pieceCache) add(builder builderID, piece payload.Piece) {
	element := c.byName[piece.Name]
	if element == nil {
		element = c.recent.PushFront(&cachedPiece{Piece: piece})
		c.byName[piece.Name] = element
		c.used += pieceIn(element).cost()
	}
	if cached := pieceIn(element); !slices.Contains(cached.senders, builder) {
		cached.senders = append(cached.senders, builder)
		c.used += senderOverhead
	}
}

// use returns the bytes of a piece that the builder has sent, or nil.
func (c *pieceCache) use(builder builderID, slot auction.Slot, name auction.Hash) []byte {
	element := c.byName[name]
	if element == nil || !slices.Contains(pieceIn(element).senders, builder) {
		return nil
	}
	c.recent.MoveToFront(element)
	cached := pieceIn(element)
	cached.slot = max(cached.slot, slot)
	return cached.Data
}

func (c *pieceCache) evict(current auction.Slot) {
	for element := c.recent.Back(); element != nil; element = c.recent.Back() {
		oldest := pieceIn(element)
		if c.used <= c.capacity && !isStale(oldest.slot, current) {
			return
		}
		c.recent.Remove(element)
		delete(c.byName, oldest.Name)
		c.used -= oldest.cost()
	}
}

func pieceIn(element *list.Element) *cachedPiece {
	piece, _ := element.Value.(*cachedPiece)
	return piece
}
