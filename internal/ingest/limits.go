package ingest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Limits bounds what all clients together, and any one of them, can take. A
// zero field gets its default.
type Limits struct {
	// BidsInFlightPerSender bounds the streamed bids that await an answer, for a
	// listed builder or for the others at one address: 8,192.
	BidsInFlightPerSender int
	// BytesPerSlot bounds what is uploaded for one builder, or one address in its name: 4 GiB.
	BytesPerSlot int
	// BodyMemory bounds the whole bodies and strangers' uploads being read: 64 MiB.
	// Saved bids on their way back get as much again, and the pieces that strangers may skip half.
	BodyMemory int
	// Subscribers bounds the top-bid websockets: 1,024.
	Subscribers int
}

func (l Limits) withDefaults() Limits {
	return Limits{
		BidsInFlightPerSender: cmp.Or(l.BidsInFlightPerSender, 1<<13),
		BytesPerSlot:          cmp.Or(l.BytesPerSlot, 4<<30),
		BodyMemory:            cmp.Or(l.BodyMemory, 64<<20),
		Subscribers:           cmp.Or(l.Subscribers, 1<<10),
	}
}

// limiters are the Limits, and the fixed ones, at work.
type limiters struct {
	// Keys are free, so listed builders have a share that strangers cannot touch.
	listed, strangers share

	uploaded, bidMemory, savedBidMemory, subscribers, buildersBlobs, allBlobs          *web.Limiter
	buildersTransactions, allTransactions                                              *web.Limiter
	readingBack, readingArchive, askingVerdicts, blobsUploading, transactionsUploading *web.Queue
}

// share is what one class of builders has for its streams.
type share struct {
	streams, bidsInFlight *web.Limiter
	// backlog is how many bytes of answers may lie unread before a builder is cut off.
	backlog int
}

func newLimiters(mux *web.Mux, l Limits) limiters {
	newShare := func(streams, streamsPerKey, backlog int) share {
		return share{
			streams:      mux.Report("streams", &web.Limiter{What: "streams", Total: streams, PerKey: streamsPerKey}),
			bidsInFlight: mux.Report("bids_in_flight", &web.Limiter{What: "bids in flight", Total: 4 * l.BidsInFlightPerSender, PerKey: l.BidsInFlightPerSender}),
			backlog:      backlog,
		}
	}
	return limiters{
		listed:         newShare(3072, 512, 1<<20),
		strangers:      newShare(mux.StrangersStreams(), 0, 256<<10),
		uploaded:       &web.Limiter{What: "bytes uploaded for a slot", PerKey: l.BytesPerSlot},
		bidMemory:      mux.Report("bid_memory", &web.Limiter{What: "bytes of bids being read", Total: l.BodyMemory, Unproved: l.BodyMemory * 13 / 16}),
		savedBidMemory: mux.Report("saved_bid_memory", &web.Limiter{What: "bytes of saved bids being sent", Total: l.BodyMemory, PerKey: l.BodyMemory * 3 / 4}),
		subscribers:    mux.Report("subscribers", &web.Limiter{What: "top-bid subscribers", Total: l.Subscribers}),
		buildersBlobs:  mux.Report("blobs_ahead", &web.Limiter{What: "blobs sent ahead", PerKey: maxBlobsPerBuilder}),
		allBlobs:       mux.Report("blobs_ahead", &web.Limiter{PerKey: maxBlobs}),
		readingBack:    &web.Queue{What: "read-backs", Width: 32, Patience: web.Patience},
		readingArchive: &web.Queue{What: "read-backs from the archive", Width: 32, Patience: web.Patience},
		askingVerdicts: &web.Queue{What: "look-ups of verdicts", Width: 32, Patience: web.Patience},
		blobsUploading: mux.ReportQueue("blobs_ahead", &web.Queue{What: "blobs", Width: maxBlobUploads, Patience: web.Patience}),

		buildersTransactions:  mux.Report("transactions_ahead", &web.Limiter{What: "bytes of transactions sent ahead", PerKey: maxAheadPerBuilder}),
		allTransactions:       mux.Report("transactions_ahead", &web.Limiter{PerKey: maxAhead}),
		transactionsUploading: mux.ReportQueue("transactions_ahead", &web.Queue{What: "transactions", Width: maxBlobUploads, Patience: web.Patience}),
	}
}

// allowance names what a source may use of a limiter in one slot.
type allowance struct {
	of     *web.Limiter
	source string
	slot   auction.Slot
}

// claimForSlot returns a source's one claim for a slot, so that asking again keeps no memory.
// It ends once bidding for the slot must be over.
func (a *API) claimForSlot(l *web.Limiter, source string, slot auction.Slot) *web.Claim {
	name := allowance{l, source, slot}
	a.allowancesMu.Lock()
	defer a.allowancesMu.Unlock()
	claim := a.allowances[name]
	if claim == nil {
		claim = l.Claim(fmt.Sprint(source, " ", slot), nil)
		a.allowances[name] = claim
		time.AfterFunc(2*a.backend.Network().SlotDuration, func() {
			a.allowancesMu.Lock()
			defer a.allowancesMu.Unlock()
			delete(a.allowances, name)
			// An upload may still be under way, and a claim that has ended would refuse it.
			_ = claim.Renew(web.Stranger, 0)
			time.AfterFunc(web.BodyTimeout, claim.Release)
		})
	}
	return claim
}

// isStale reports whether bidding for slot must be over, given that there is
// bidding for current. Two slots' auctions can overlap.
func isStale(slot, current auction.Slot) bool { return slot+1 < current }
