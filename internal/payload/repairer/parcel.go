package repairer

import (
	"errors"
	"iter"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

const (
	// A parcel ends with the bid that takes it past fullParcel. The audit's next look finds the bids that were left out.
	fullParcel = 24 << 20
	maxParcel  = fullParcel + 2*payload.MaxBytes
	// pieceWeight is the memory that a bid takes for each of its pieces.
	pieceWeight = 56
)

// parcel is an order's bids, with each distinct piece once.
type parcel struct {
	Pieces [][]byte
	Bids   []parcelBid
}

type parcelBid struct {
	Bid        auction.Bid
	ReceivedAt int64 // Unix nanoseconds
	// Pieces are places among the parcel's.
	Pieces []uint32
}

// wrap returns nothing if there are no bids.
func wrap(copies iter.Seq[store.Copy]) []byte {
	var p parcel
	places, size, weight := map[auction.Hash]uint32{}, 0, 0
	for c := range copies {
		b := parcelBid{Bid: *c.Bid, ReceivedAt: c.ReceivedAt.UnixNano(), Pieces: make([]uint32, len(c.Payload))}
		for i, piece := range c.Payload {
			at, known := places[piece.Name]
			if !known {
				at = uint32(len(p.Pieces))
				places[piece.Name], p.Pieces, size = at, append(p.Pieces, piece.Data), size+len(piece.Data)+4
			}
			b.Pieces[i] = at
		}
		p.Bids, size, weight = append(p.Bids, b), size+len(b.Bid.Header)+3*len(b.Pieces)+512, weight+len(b.Pieces)*pieceWeight
		if max(size, weight) >= fullParcel {
			break
		}
	}
	if len(p.Bids) == 0 {
		return nil
	}
	return codec.Append(make([]byte, 0, size), &p)
}

var errParcel = errors.New("the parcel is malformed")

// unwrap names each piece by its bytes. The store checks them against the bids' roots.
func unwrap(data []byte) (copies []store.Copy, err error) {
	var p parcel
	if codec.Unmarshal(data, &p) != nil || len(p.Bids) == 0 || len(p.Bids) > repair.MaxOrdered {
		return nil, errParcel
	}
	pieces := make(payload.Payload, len(p.Pieces))
	for i, data := range p.Pieces {
		pieces[i] = payload.NewPiece(data)
	}
	for _, b := range p.Bids {
		c := store.Copy{Record: store.Record{Bid: &b.Bid, ReceivedAt: time.Unix(0, b.ReceivedAt)}, Payload: make(payload.Payload, len(b.Pieces))}
		for i, at := range b.Pieces {
			if int(at) >= len(pieces) {
				return nil, errParcel
			}
			c.Payload[i] = pieces[at]
		}
		copies = append(copies, c)
	}
	return copies, nil
}
