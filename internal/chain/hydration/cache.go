package hydration

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// UnknownKey refuses a bid that names an item which the cache lacks.
const UnknownKey auction.Code = "unknown_key"

// Cache holds what one builder has sent. Keys can be made to collide, so no other may share it. It is safe for concurrent use.
//
// Each item that a bid brings or names goes into the young generation. When that is full, or a
// later slot begins, it becomes the old one. So only an item that has long been unused is lost.
//
// Nothing signs an item. So a key that has come with two stands for neither, until its mark has aged out.
type Cache struct {
	generationBytes int

	mu sync.Mutex
	// slot is the last bid's, and begun has the latest that have aged the cache.
	slot       auction.Slot
	begun      []auction.Slot
	young, old map[name]entry
	youngBytes int
}

type entry struct {
	payload.Piece
	disputed bool
}

// name has two whole words, which a map hashes in one step.
type name struct{ kind, key uint64 }

// NewCache returns a cache that holds about so many bytes at most.
func NewCache(limit int) *Cache {
	return &Cache{generationBytes: limit / 2, young: map[name]entry{}}
}

// Feed keeps a bid's new items, whatever becomes of the bid, and says why it cannot be made whole.
func (c *Cache) Feed(b *Bid) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteSlot(b.Trace.Slot)
	for kind := range kinds {
		for _, item := range b.lists[kind].fresh {
			n := name{uint64(kind), kind.Key(item.Data)}
			if held, known := c.get(n); !known {
				c.put(n, entry{Piece: item})
			} else if !held.disputed && !bytes.Equal(held.Data, item.Data) {
				c.put(n, entry{disputed: true})
			}
		}
	}
	return c.resolve(b, func(Kind, payload.Piece) {})
}

// noteSlot ages the cache once for each slot that begins. No trace has been checked, so any may name a far slot or an old one.
func (c *Cache) noteSlot(slot auction.Slot) {
	const remembered = 64
	if slot > c.slot && !slices.Contains(c.begun, slot) {
		c.begun = append(c.begun[max(0, len(c.begun)-remembered):], slot)
		c.age()
	}
	c.slot = slot
}

// Pieces makes a bid that has been fed whole. Until then the bid holds only its keys, so many may wait in little memory.
func (c *Cache) Pieces(b *Bid) (payload.Payload, error) {
	var items [kinds]payload.Payload
	accounts := make(submission.Rope, 1, 1+len(b.lists[Account].keys)) // after room for the list's prefix
	items[Transaction] = make(payload.Payload, 0, len(b.lists[Transaction].keys))
	c.mu.Lock()
	err := c.resolve(b, func(kind Kind, item payload.Piece) {
		if kind == Account {
			accounts = append(accounts, item.Data)
		} else {
			items[kind] = append(items[kind], item)
		}
	})
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	frame := *b.frame
	frame.Withdrawals = items[Withdrawals][0].Data
	pieces := payload.Payload{payload.NewPiece(frame.Frame())}
	if b.fork >= eth.Gloas {
		accounts[0] = listPrefix(accounts.Size())
		runs, err := submission.CutAccessList(accounts.Bytes())
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			pieces = append(pieces, payload.NewPiece(run))
		}
	}
	return submission.Checked(slices.Concat(pieces, items[Transaction], items[Blob]), len(items[Blob]))
}

// listPrefix starts an RLP list whose items take so many bytes.
func listPrefix(size int) []byte {
	const shortList, longestShort = 0xc0, 55
	if size <= longestShort {
		return []byte{shortList + byte(size)}
	}
	digits := bytes.TrimLeft(binary.BigEndian.AppendUint32(nil, uint32(size)), "\x00")
	return append([]byte{shortList + longestShort + byte(len(digits))}, digits...)
}

// resolve gives found each of a block's items in order.
func (c *Cache) resolve(b *Bid, found func(Kind, payload.Piece)) error {
	size := 0
	for kind := range kinds {
		fresh := b.lists[kind].fresh
		for i, key := range b.lists[kind].keys {
			var item payload.Piece
			switch {
			case key != nextNew:
				held, known := c.get(name{uint64(kind), key})
				if item = held.Piece; held.disputed {
					item, known = b.ownBlob(kind, key)
				}
				if !known {
					return auction.Refuse(UnknownKey, "hydration: unknown %s at index %d: forget what you have sent, and send this bid in full", kind, i)
				}
			case len(fresh) == 0:
				return auction.Refuse(auction.Malformed, "hydration: %s at index %d has no new item left", kind, i)
			default:
				item, fresh = fresh[0], fresh[1:]
			}
			// Naming one item many times can make a small bid a large block.
			if size += len(item.Data); size > payload.MaxBytes {
				return submission.ErrTooManyPieces
			}
			found(kind, item)
		}
	}
	return nil
}

func (c *Cache) get(n name) (item entry, known bool) {
	if item, known = c.young[n]; !known {
		if item, known = c.old[n]; known && !item.disputed {
			c.put(n, item)
		}
	}
	return item, known
}

func (c *Cache) put(n name, item entry) {
	if replaced, known := c.young[n]; known {
		c.youngBytes -= len(replaced.Data) + itemOverhead
	}
	size := len(item.Data) + itemOverhead
	if c.youngBytes+size > c.generationBytes {
		c.age()
	}
	c.young[n], c.youngBytes = item, c.youngBytes+size
}

func (c *Cache) age() { c.old, c.young, c.youngBytes = c.young, map[name]entry{}, 0 }
