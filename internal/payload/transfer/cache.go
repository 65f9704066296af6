package transfer

import (
	"container/list"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// What the cache charges itself for its own records, in bytes.
const (
	pieceOverhead    = 200
	entryOverhead    = 1024
	positionOverhead = 8
)

// key is enough of a piece's name to find it. A payload's root still checks the whole names.
type key [16]byte

func keyOf(name auction.Hash) key { return key(name[:]) }

// peerSet has a bit for each of the peers that a slot's cache has dealt with.
type peerSet uint64

const maxPeersPerSlot = 63

// unknownPeer stands for any peer past the limit. It is never taken to have a piece.
const unknownPeer = peerSet(1) << maxPeersPerSlot

// piece is what is known of one piece. Its Data is nil while it is only elsewhere.
type piece struct {
	payload.Piece
	key   key
	slot  *slotCache
	use   *list.Element
	peers peerSet // believed to have it
	// counted is set once some bid's payload has had it.
	counted bool
	// askedBy is the assembly that last asked for it.
	askedBy *assembly
}

func (p *piece) isHere() bool { return p != nil && p.Data != nil }

func (p *piece) isAt(peers peerSet) bool { return p != nil && p.peers&^unknownPeer&peers == peers }

// entry is one bid's payload. It is whole for as long as none of its pieces is evicted.
type entry struct {
	bid    *auction.Bid
	pieces []*piece
	slot   *slotCache
	use    *list.Element
}

func (e *entry) cost() int { return entryOverhead + len(e.bid.Header) + len(e.pieces)*positionOverhead }

// slotCache is the scope of sharing: nothing carries over between slots.
type slotCache struct {
	entries map[auction.Ref]*entry
	pieces  map[key]*piece
	peers   []roster.RelayID
	usedAt  time.Time
}

func (s *slotCache) setOf(peers []roster.RelayID) (set peerSet) {
	for _, id := range peers {
		at := slices.Index(s.peers, id)
		if at < 0 {
			if at = len(s.peers); at < maxPeersPerSlot {
				s.peers = append(s.peers, id)
			}
		}
		set |= 1 << at
	}
	return set
}

// cache holds pieces and payloads up to a limit in bytes, and evicts the least recently used.
type cache struct {
	limit, bytes int
	slots        map[auction.Slot]*slotCache
	byUse        list.List // of *piece and *entry, the least recent first
}

func newCache(limit int) *cache { return &cache{limit: limit, slots: map[auction.Slot]*slotCache{}} }

func (c *cache) slot(slot auction.Slot) *slotCache {
	s := c.slots[slot]
	if s == nil {
		s = &slotCache{entries: map[auction.Ref]*entry{}, pieces: map[key]*piece{}}
		c.slots[slot] = s
	}
	s.usedAt = time.Now()
	return s
}

// piece finds or makes the record of a piece.
func (c *cache) piece(s *slotCache, k key) *piece {
	p := s.pieces[k]
	if p == nil {
		p = &piece{key: k, slot: s}
		s.pieces[k], p.use, c.bytes = p, c.byUse.PushBack(p), c.bytes+pieceOverhead
	}
	c.byUse.MoveToBack(p.use)
	return p
}

// add keeps a piece, whose memory then belongs to the cache.
func (c *cache) add(s *slotCache, added payload.Piece) *piece {
	p := c.piece(s, keyOf(added.Name))
	if p.isHere() && p.Name != added.Name {
		c.evict(p.use) // and with it any payload that has the other piece with this key
		p = c.piece(s, p.key)
	}
	if !p.isHere() {
		p.Piece, p.askedBy, c.bytes = added, nil, c.bytes+cap(added.Data)
	}
	return p
}

// addPayload keeps a whole payload, and returns the bytes of it that none before had.
func (c *cache) addPayload(bid *auction.Bid, whole payload.Payload) (newBytes int) {
	s := c.slot(bid.Key.Slot)
	if earlier := s.entries[bid.Ref()]; earlier != nil {
		c.evict(earlier.use)
	}
	e := &entry{bid: bid, slot: s, pieces: make([]*piece, len(whole))}
	for i := range whole {
		p := c.add(s, whole[i])
		if e.pieces[i] = p; !p.counted {
			p.counted, newBytes = true, newBytes+len(p.Data)
		}
	}
	s.entries[bid.Ref()], e.use, c.bytes = e, c.byUse.PushBack(e), c.bytes+e.cost()
	c.trim()
	return newBytes
}

// payload returns a bid and its payload, or nils.
func (c *cache) payload(ref auction.Ref) (*auction.Bid, payload.Payload) {
	if c.slots[ref.Slot] == nil {
		return nil, nil
	}
	e := c.slot(ref.Slot).entries[ref]
	if e == nil {
		return nil, nil
	}
	whole := make(payload.Payload, len(e.pieces))
	for i, p := range e.pieces {
		if !p.isHere() {
			return nil, nil
		}
		whole[i] = p.Piece
		c.byUse.MoveToBack(p.use)
	}
	c.byUse.MoveToBack(e.use)
	return e.bid, whole
}

func (c *cache) trim() {
	for c.bytes > c.limit {
		c.evict(c.byUse.Front())
	}
}

func (c *cache) evict(use *list.Element) {
	switch evicted := c.byUse.Remove(use).(type) {
	case *piece:
		c.bytes -= pieceOverhead + cap(evicted.Data)
		evicted.Data = nil
		delete(evicted.slot.pieces, evicted.key)
	case *entry:
		c.bytes -= evicted.cost()
		delete(evicted.slot.entries, evicted.bid.Ref())
	}
}

func (c *cache) forget(before auction.Slot, unusedSince time.Time) {
	for slot, s := range c.slots {
		if slot >= before || s.usedAt.After(unusedSince) {
			continue
		}
		for _, e := range s.entries {
			c.evict(e.use)
		}
		for _, p := range s.pieces {
			c.evict(p.use)
		}
		delete(c.slots, slot)
	}
}

func (c *cache) forgetPeer(id roster.RelayID) {
	for _, s := range c.slots {
		if at := slices.Index(s.peers, id); at >= 0 {
			for _, p := range s.pieces {
				p.peers &^= 1 << at
			}
		}
	}
}
