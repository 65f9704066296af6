package ingest

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Limits on one request, after decompression.
const (
	maxBidBytes = payload.MaxBytes
	// Hex doubles a payload, and names and white space come on top.
	maxJSONBidBytes = 2*maxBidBytes + 2<<20
)

const (
	// maxReadBacksPerSender bounds what one address has under way. Its further requests wait.
	maxReadBacksPerSender = 32
	handshakeTimeout      = 10 * time.Second
)

// Limits bounds what all clients together, and any one of them, can take. A
// zero field gets its default.
type Limits struct {
	// BidsInFlight bounds the bids that await an answer: 32,768.
	BidsInFlight int
	// BidsInFlightPerSender bounds one builder's streams together, or the
	// whole-body bids of one address: 8,192.
	BidsInFlightPerSender int
	// BytesPerSlot bounds what is uploaded for one Offer.Source: 4 GiB.
	BytesPerSlot int64
	// BodyMemory bounds the whole-body bids held at once: 128 MiB.
	// Saved bids on their way back get half as much again.
	BodyMemory int
	// PieceCacheBytes bounds the pieces that streams may skip: 96 MiB.
	PieceCacheBytes int
}

func (l Limits) withDefaults() Limits {
	return Limits{
		BidsInFlight:          cmp.Or(l.BidsInFlight, 1<<15),
		BidsInFlightPerSender: cmp.Or(l.BidsInFlightPerSender, 1<<13),
		BytesPerSlot:          cmp.Or(l.BytesPerSlot, 4<<30),
		BodyMemory:            cmp.Or(l.BodyMemory, 128<<20),
		PieceCacheBytes:       cmp.Or(l.PieceCacheBytes, 96<<20),
	}
}
