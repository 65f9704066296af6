package delta

import (
	"encoding/binary"
	"maps"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// Bundling starts once a sender has had poolBlocks of transactions in a slot, and still has leastNew and half a block that are new.
	// Until then they may be a pool's, which relays keep once for all builders if each is a piece.
	poolBlocks, leastNew = 3, 128
	// A bundler remembers a piece until about keptBlocks of new ones have followed its last use.
	keptBlocks = 3
	maxBundled = payload.RunBytes / 2
)

// bundler puts a flood of new transactions in sources, as each relay's work on a piece of their size is mostly overhead.
type bundler struct {
	// recent has the pieces of the last few payloads, and count is how many have been new in the slot.
	recent map[uint64]memo
	count  int
}

// memo is what is known of a piece. Its bundle is nil if it went by itself.
type memo struct {
	bundle         *bundle
	member, usedAt int
}

type bundle struct {
	payload.Piece
	members []member
}

type member struct {
	name   auction.Hash
	offset int
}

func shortName(piece *payload.Piece) uint64 { return binary.LittleEndian.Uint64(piece.Name[4:]) }

// floods counts a payload's new pieces, and reports whether to bundle them, and whether any old one is in a bundle.
func (b *bundler) floods(pieces payload.Payload, sent func(auction.Hash) bool) (flood, bundled bool) {
	if b.recent == nil {
		b.recent = make(map[uint64]memo, len(pieces))
	}
	if kept := keptBlocks * len(pieces); len(b.recent) > 2*kept {
		maps.DeleteFunc(b.recent, func(_ uint64, m memo) bool { return m.usedAt < b.count-kept })
	}
	fresh := 0
	for i := range pieces {
		m, known := b.recent[shortName(&pieces[i])]
		if bundled = bundled || m.bundle != nil; !known && sent(pieces[i].Name) {
			b.recent[shortName(&pieces[i])] = memo{}
		} else if !known {
			fresh++
		}
	}
	flood = b.count >= poolBlocks*len(pieces) && fresh >= max(leastNew, len(pieces)/2)
	b.count += fresh
	return flood, bundled
}

// bundle moves pieces from a delta's rest to its sources, if that is worthwhile.
func (b *bundler) bundle(d payload.Delta, sent func(auction.Hash) bool) payload.Delta {
	pieces := d.Rest[1:]
	if len(pieces) < leastNew {
		return d
	}
	flood, bundled := b.floods(pieces, sent)
	memos := b.place(pieces, flood)
	if !flood && !bundled {
		return d
	}
	var cuts payload.CutWriter
	coded, places := d, map[*bundle]int{}
	coded.Rest = d.Rest[:1:1]
	for i, m := range memos {
		if m.bundle == nil || m.bundle.members[m.member].name != pieces[i].Name {
			cuts.Pass()
			coded.Rest = append(coded.Rest, pieces[i])
			continue
		}
		place, listed := places[m.bundle]
		if !listed {
			place = len(coded.Sources) * payload.RunBytes
			places[m.bundle], coded.Sources = place, append(coded.Sources, m.bundle.Piece)
		}
		cuts.Add(place+m.bundle.members[m.member].offset, len(pieces[i].Data))
	}
	if coded.CutBytes, coded.Cuts = cuts.Bytes, cuts.Pieces(); cuts.Bytes > 0 && coded.WithinLimits() {
		return coded
	}
	for i := range pieces { // too little of the bundles is left
		b.recent[shortName(&pieces[i])] = memo{usedAt: b.count}
	}
	return d
}

// place returns each piece's memo. In a flood it makes bundles of the new ones.
func (b *bundler) place(pieces payload.Payload, flood bool) []memo {
	var made []*bundle
	memos := make([]memo, len(pieces))
	for i := range pieces {
		piece := &pieces[i]
		m, known := b.recent[shortName(piece)]
		if flood && !known && len(piece.Data) > 0 && len(piece.Data) <= maxBundled {
			if len(made) == 0 || len(made[len(made)-1].Data)+len(piece.Data) > payload.RunBytes {
				made = append(made, &bundle{Piece: payload.Piece{Data: make([]byte, 0, payload.RunBytes)}})
			}
			m.bundle = made[len(made)-1]
			m.member, m.bundle.members = len(m.bundle.members), append(m.bundle.members, member{piece.Name, len(m.bundle.Data)})
			m.bundle.Data = append(m.bundle.Data, piece.Data...)
		}
		m.usedAt = b.count
		memos[i], b.recent[shortName(piece)] = m, m
	}
	for _, bundle := range made {
		bundle.Piece = payload.NewPiece(bundle.Data)
	}
	return memos
}
