package transfer

import (
	"bytes"
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// What the cache charges itself for its own records, in bytes.
const (
	pieceOverhead    = 160
	entryOverhead    = 1024
	positionOverhead = 8
	hintOverhead     = 48
)

// peerSet has a bit for each of the peers that a slot's cache has dealt with.
type peerSet uint64

const maxPeersPerSlot = 64

// piece is shared by all the entries of a slot that contain it.
type piece struct {
	payload.Piece
	users int
	peers peerSet // believed to have it
	// counted is set once a bid's payload has had it. It may have come ahead of any.
	counted bool
}

// entry is one bid's payload, whole or still being assembled.
type entry struct {
	bid    *auction.Bid
	slot   *slotCache
	pieces []*piece // nil where one is missing
	peers  peerSet  // believed to have it all
	serial uint64   // counts up as entries are made
	usedAt time.Time
	age    *list.Element
	// assembly is nil once the payload is whole and its senders have been announced.
	assembly *assembly
}

func (e *entry) payload() payload.Payload {
	p := make(payload.Payload, len(e.pieces))
	for i, piece := range e.pieces {
		p[i] = piece.Piece
	}
	return p
}

// countNew returns the bytes of a whole payload that no bid counted before it has.
func (e *entry) countNew() (bytes int) {
	for _, p := range e.pieces {
		if !p.counted {
			p.counted, bytes = true, bytes+len(p.Data)
		}
	}
	return bytes
}

func (e *entry) isWhole() bool { return e.assembly == nil || e.assembly.verified }

func (e *entry) overhead() int {
	return entryOverhead + len(e.bid.Header) + len(e.pieces)*positionOverhead
}

// heldBy records that peers have the whole payload.
func (e *entry) heldBy(peers peerSet) {
	e.peers |= peers
	for _, p := range e.pieces {
		p.peers |= peers
	}
}

// slotCache is the scope of sharing: nothing carries over between slots.
type slotCache struct {
	entries    map[auction.Ref]*entry
	pieces     map[auction.Hash]*piece
	incomplete []*entry // those with an assembly, oldest first
	peers      []roster.RelayID
}

// peer returns a peer's bit. Peers past the limit get none, and so are sent everything.
func (s *slotCache) peer(id roster.RelayID) peerSet {
	i := slices.Index(s.peers, id)
	if i < 0 {
		if i = len(s.peers); i == maxPeersPerSlot {
			return 0
		}
		s.peers = append(s.peers, id)
	}
	return 1 << i
}

// cache holds payloads up to a limit in bytes, and evicts the least recently used.
type cache struct {
	limit, bytes int
	slots        map[auction.Slot]*slotCache
	common       map[auction.Slot]map[auction.Hash]bool
	byAge        list.List // of *entry, oldest first
	serial       uint64
	// evictedThrough is the highest slot that has lost an entry.
	evictedThrough auction.Slot
}

func newCache(limit int) *cache {
	return &cache{limit: limit, slots: map[auction.Slot]*slotCache{}, common: map[auction.Slot]map[auction.Hash]bool{}}
}

func (c *cache) find(ref auction.Ref) *entry {
	if s := c.slots[ref.Slot]; s != nil {
		return s.entries[ref]
	}
	return nil
}

// whole returns an entry that is ready for use, or nil.
func (c *cache) whole(ref auction.Ref) *entry {
	e := c.find(ref)
	if e == nil || !e.isWhole() {
		return nil
	}
	c.touch(e)
	return e
}

func (c *cache) touch(e *entry) {
	e.usedAt = time.Now()
	c.byAge.MoveToBack(e.age)
}

// open returns a bid's entry, or makes one with every piece missing. It
// returns nil if the bid is cached with another payload.
func (c *cache) open(bid *auction.Bid, pieces int) (e *entry, isNew bool) {
	if e = c.find(bid.Ref()); e != nil {
		if e.bid.Root != bid.Root || len(e.pieces) != pieces {
			return nil, false
		}
		c.touch(e)
		return e, false
	}
	s := c.slots[bid.Key.Slot]
	if s == nil {
		s = &slotCache{entries: map[auction.Ref]*entry{}, pieces: map[auction.Hash]*piece{}}
		c.slots[bid.Key.Slot] = s
	}
	c.serial++
	e = &entry{bid: bid, slot: s, pieces: make([]*piece, pieces), serial: c.serial, usedAt: time.Now()}
	e.age = c.byAge.PushBack(e)
	s.entries[bid.Ref()] = e
	c.bytes += e.overhead()
	return e, true
}

// add caches a payload that is known to be right.
func (c *cache) add(bid *auction.Bid, p payload.Payload) *entry {
	e, isNew := c.open(bid, len(p))
	if e == nil || !isNew && e.isWhole() {
		return e
	}
	for i := range p {
		c.set(e, i, p[i])
	}
	if e.assembly != nil {
		e.assembly.verified = true
	}
	c.trim(e)
	return e
}

// set puts a piece at a position.
func (c *cache) set(e *entry, position int, p payload.Piece) {
	shared := e.slot.pieces[p.Name]
	if shared == nil {
		shared = &piece{Piece: payload.Piece{Name: p.Name, Data: bytes.Clone(p.Data)}}
		e.slot.pieces[p.Name] = shared
		c.bytes += shared.cost()
	}
	shared.users++
	c.release(e.slot, e.pieces[position])
	e.pieces[position] = shared
}

func (p *piece) cost() int { return cap(p.Data) + pieceOverhead }

func (c *cache) release(s *slotCache, p *piece) {
	if p == nil {
		return
	}
	if p.users--; p.users == 0 {
		delete(s.pieces, p.Name)
		c.bytes -= p.cost()
	}
}

// trim evicts until the cache is within its limit, sparing the entry in use.
func (c *cache) trim(inUse *entry) {
	c.touch(inUse)
	for c.bytes > c.limit && c.byAge.Len() > 1 {
		oldest, _ := c.byAge.Front().Value.(*entry)
		c.remove(oldest)
	}
}

func (c *cache) remove(e *entry) {
	c.endAssembly(e)
	for _, p := range e.pieces {
		c.release(e.slot, p)
	}
	c.bytes -= e.overhead()
	c.byAge.Remove(e.age)
	ref := e.bid.Ref()
	c.evictedThrough = max(c.evictedThrough, ref.Slot)
	if delete(e.slot.entries, ref); len(e.slot.entries) == 0 {
		delete(c.slots, ref.Slot)
	}
}

func (c *cache) beginAssembly(e *entry) {
	e.assembly = &assembly{hints: make([]hint, len(e.pieces))}
	e.slot.incomplete = append(e.slot.incomplete, e)
	c.bytes += len(e.pieces) * hintOverhead
}

func (c *cache) endAssembly(e *entry) {
	if e.assembly == nil {
		return
	}
	if e.assembly.timer != nil {
		e.assembly.timer.Stop()
	}
	e.assembly = nil
	e.slot.incomplete = slices.DeleteFunc(e.slot.incomplete, func(other *entry) bool { return other == e })
	c.bytes -= len(e.pieces) * hintOverhead
}

func (c *cache) forget(before auction.Slot, unusedSince time.Time) {
	maps.DeleteFunc(c.common, func(slot auction.Slot, _ map[auction.Hash]bool) bool { return slot < before })
	for slot, s := range c.slots {
		if slot >= before {
			continue
		}
		for _, e := range s.entries {
			if e.assembly == nil && e.usedAt.Before(unusedSince) {
				c.remove(e)
			}
		}
	}
}

func (c *cache) forgetPeer(id roster.RelayID) {
	for _, s := range c.slots {
		if !slices.Contains(s.peers, id) {
			continue
		}
		peer := s.peer(id)
		for _, e := range s.entries {
			e.peers &^= peer
		}
		for _, p := range s.pieces {
			p.peers &^= peer
		}
	}
}
