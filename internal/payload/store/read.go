package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Record is a stored bid without its payload.
type Record struct {
	Bid        *auction.Bid
	ReceivedAt time.Time
}

func (e *entry) record() Record { return Record{&e.Bid, time.Unix(0, e.ReceivedAt)} }

// Get reads a bid and verifies its payload. It drops one that is corrupt.
func (s *Store) Get(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	e, err := s.index.get(ref)
	if err != nil {
		return nil, nil, err
	}
	p, err := s.readPayload(e)
	if errors.Is(err, ErrCorrupt) {
		s.drop(e, err)
	}
	if err != nil {
		return nil, nil, err
	}
	return &e.Bid, p, nil
}

func (s *Store) readPayload(e *entry) (payload.Payload, error) {
	slot, at := e.Bid.Key.Slot, e.Place
	manifest, err := s.packs.read(slot, at.Pack, extent{at.Manifest, at.End - at.Manifest})
	if err != nil {
		return nil, err
	}
	extents, ok := parseManifest(manifest[0])
	if !ok {
		return nil, fmt.Errorf("%w: its manifest does not parse", ErrCorrupt)
	}
	p, err := s.readPieces(slot, at.Pack, extents)
	if err == nil && p.Root() != e.Bid.Root {
		return nil, fmt.Errorf("%w: its pieces do not match its root", ErrCorrupt)
	}
	return p, err
}

// readPieces names each piece by the bytes that it read.
func (s *Store) readPieces(slot auction.Slot, pack uint64, extents []extent) (payload.Payload, error) {
	parts, err := s.packs.read(slot, pack, extents...)
	pieces := make(payload.Payload, len(parts))
	for i, data := range parts {
		pieces[i] = payload.NewPiece(data)
	}
	return pieces, err
}

// drop forgets a corrupt bid, so that repair sees it as missing.
func (s *Store) drop(e *entry, cause error) {
	ref := e.Bid.Ref()
	s.packs.retire(func(p *pack) bool { return p.id == e.Place.Pack })
	if now, err := s.index.get(ref); err != nil || now.Place != e.Place {
		return // deleted or replaced while it was being read
	}
	s.log.Error("dropping a corrupt bid", "slot", ref.Slot, "block_hash", ref.BlockHash, "error", cause)
	if s.watch(s.index.delete(ref)) == nil {
		s.damaged.Raise()
	}
}

// Pieces returns those of the named pieces that it can find at no cost: the
// ones lately written for the slot. Each is named by the bytes that were read.
func (s *Store) Pieces(slot auction.Slot, names []auction.Hash) []payload.Piece {
	pack, extents := s.packs.locate(slot, names)
	if len(extents) == 0 {
		return nil
	}
	pieces, _ := s.readPieces(slot, pack, extents) // unreadable is as good as absent
	return pieces
}

// Record looks a bid up without reading its payload.
func (s *Store) Record(ref auction.Ref) (Record, error) {
	e, err := s.index.get(ref)
	if err != nil {
		return Record{}, err
	}
	return e.record(), nil
}

// Find returns the bids for a block, without reading their payloads.
func (s *Store) Find(slot auction.Slot, blockHash auction.Hash) (bids []*auction.Bid, err error) {
	entries, err := s.index.list(blockPrefix(slot, blockHash))
	for _, e := range entries {
		bids = append(bids, &e.Bid)
	}
	return bids, err
}

// Bids returns a slot's bids in order of block hash, without reading their payloads.
func (s *Store) Bids(slot auction.Slot) (records []Record, err error) {
	entries, err := s.index.list(slotPrefix(slot))
	for _, e := range entries {
		records = append(records, e.record())
	}
	return records, err
}

// Refs lists the bids of slots first to last, newest slot first. Once it has
// enough, it stops at the end of a slot. The list is complete from slot floor up.
func (s *Store) Refs(first, last auction.Slot, enough int) (refs []auction.Ref, floor auction.Slot, err error) {
	floor = first
	if first > last {
		return nil, floor, nil
	}
	err = s.index.descend(first, last, func(ref auction.Ref) bool {
		if n := len(refs); n >= max(enough, 1) && ref.Slot != refs[n-1].Slot {
			floor = ref.Slot + 1
			return false
		}
		refs = append(refs, ref)
		return true
	})
	return refs, floor, err
}
