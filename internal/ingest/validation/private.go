package validation

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// privacy gives an owner to each blob of one upload that no builder has shared. Such a blob is then checked and
// sent to its holders as if it were new, so the time that its bid takes does not show whether a rival has it.
type privacy struct {
	*Pipeline
	slot     auction.Slot
	blobSize int
	owner    uint64
	// owners keeps a blob's first, as it may be shared during the upload.
	owners map[auction.Hash]uint64
}

func (p *Pipeline) newPrivacy(offer *ingest.Offer, fork eth.Fork) *privacy {
	return &privacy{p, offer.Trace.Slot, fork.BlobPieceSize(), p.ownerOf(offer), map[auction.Hash]uint64{}}
}

// ownerOf goes by the address too unless the sender has logged in, since anyone can replay a signed trace.
func (p *Pipeline) ownerOf(offer *ingest.Offer) uint64 {
	name := offer.Trace.Builder[:]
	if !offer.Authenticated {
		name = append(name, offer.Sender...)
	}
	digest := sha256.Sum256(name)
	return binary.LittleEndian.Uint64(digest[:]) | 1
}

func (p *privacy) own(piece payload.Piece) payload.Piece {
	if len(piece.Data) != p.blobSize {
		return piece
	}
	owner, decided := p.owners[piece.Name]
	if !decided && (piece.Owner == p.owner || !p.isShared(piece.Name)) {
		owner = p.owner
	}
	piece.Owner, p.owners[piece.Name] = owner, owner
	return piece
}

func (p *privacy) ownAll(pieces payload.Payload) payload.Payload {
	pieces = slices.Clone(pieces)
	for i, piece := range pieces {
		pieces[i] = p.own(piece)
	}
	return pieces
}

// isShared relies on this: only a shared blob is ever checked under its own name, here or at a peer.
func (p *privacy) isShared(name auction.Hash) (shared bool) {
	if !p.Blobs.isNew(p.slot, name) {
		return true
	}
	p.Payloads.Use(func(c *courier.Courier) { shared = c.IsPublic(p.slot, name) })
	return shared
}
