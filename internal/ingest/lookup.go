package ingest

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// dutiesCost and dutiesBytes are for reading and encoding two epochs' registrations.
const dutiesCost, dutiesBytes = time.Millisecond, 56 << 10

// trustedCost and trustedBytes are for each builder that one of their proposers names.
const trustedCost, trustedBytes = time.Microsecond, 256

// readingTime is how long a saved bid that is being sent is sure of its memory.
const readingTime = time.Second

// duties lists the coming slots whose proposers are registered.
func (a *API) duties(w http.ResponseWriter, r *http.Request) error {
	type row struct {
		Slot        auction.Slot      `json:"slot,string"`
		Index       uint64            `json:"validator_index,string"`
		Entry       eth.Registration  `json:"entry"`
		Payment     *eth.PaymentTerms `json:"payment,omitempty"`
		Preferences preferences       `json:"preferences"`
	}
	if err := cmp.Or(web.Pay(r, dutiesCost), web.Hold(r, dutiesBytes)); err != nil {
		return err
	}
	duties, err := a.backend.Duties()
	if err != nil {
		return err
	}
	if err := a.backend.ConfirmRegistrations(r.Context(), duties); err != nil {
		return err
	}
	rows, trusted := []row{}, 0
	for _, duty := range duties {
		if entry, registered := a.backend.RegistrationFor(duty.Slot, duty.Proposer); registered {
			payment := a.backend.PaymentTerms(duty.Slot, duty.Proposer)
			rows = append(rows, row{Slot: duty.Slot, Index: duty.Index, Entry: entry, Payment: payment, Preferences: preferencesFor(r, entry.Terms, payment)})
			trusted += len(rows[len(rows)-1].Preferences.TrustedBuilders)
		}
	}
	if trusted > 0 {
		if err := cmp.Or(web.Pay(r, time.Duration(trusted)*trustedCost), web.Hold(r, trusted*trustedBytes)); err != nil {
			return err
		}
	}
	return web.WriteJSON(w, rows)
}

// Archive is a Backend that reads some slots from an archive, which may be slow.
type Archive interface {
	IsArchived(auction.Slot) bool
}

// savedBid gives a builder back its own submission.
func (a *API) savedBid(w http.ResponseWriter, r *http.Request) error {
	slot, blockHash, err := web.SlotAndHashIn(r, "block_hash")
	if err != nil {
		return err
	}
	builder, err := a.permitHolder(r, func(header string, now time.Time) (auction.PublicKey, error) {
		return stream.CheckPermit(header, slot, blockHash, now)
	})
	if err != nil {
		return err
	}
	fork, err := a.backend.Network().ForkAt(slot)
	if err != nil {
		return err
	}
	nth, err := nthIn(r)
	if err != nil {
		return err
	}
	queue := a.readingBack
	if archive, ok := a.backend.(Archive); ok && archive.IsArchived(slot) {
		queue = a.readingArchive
	}
	var pieces payload.Payload
	err = queue.Run(r.Context(), web.ClientOf(r), func() (err error) {
		pieces, err = a.backend.SavedBid(r.Context(), slot, blockHash, builder, nth)
		return err
	})
	if err != nil {
		if a.mux.RefusalOf(err).Code != auction.UnknownBid {
			return err
		}
		// One wording for every cause, so that it tells nothing of others' bids.
		web.ErrorReply{Status: http.StatusNotFound, Message: "this builder has no such bid saved", Reason: auction.UnknownBid}.Write(w)
		return nil
	}
	release, err := a.holdReply(w, builder, pieces.Size())
	if err != nil {
		return err
	}
	defer release()
	w.Header().Set("Cache-Control", "no-store")
	web.WriteVersioned(w, fork, true, eth.JoinSSZ(fork, pieces))
	return nil
}

func nthIn(r *http.Request) (int, error) {
	query := r.URL.Query()
	nth, err := strconv.Atoi(query.Get("nth"))
	if query.Has("nth") && (err != nil || nth < 1) {
		return 0, auction.Refuse(auction.Malformed, "nth must be a number, from 1 for the best bid")
	}
	return nth, nil
}

// holdReply claims the memory of a saved bid on its way back. A builder that is slow to read it may lose it to another.
func (a *API) holdReply(w http.ResponseWriter, builder auction.PublicKey, size int) (release func(), err error) {
	memory := a.savedBidMemory.Claim(builder.String(), func(error) { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })
	memory.Keep()
	if err := memory.Grow(size); err != nil {
		return nil, err
	}
	slow := time.AfterFunc(readingTime, memory.Yield)
	return func() {
		slow.Stop()
		memory.Release()
	}, nil
}

func (a *API) permitHolder(r *http.Request, check func(header string, now time.Time) (auction.PublicKey, error)) (builder auction.PublicKey, err error) {
	err = a.mux.Check(r.Context(), web.ClientOf(r), func() (err error) {
		switch builder, err = check(r.Header.Get("Authorization"), a.backend.Now()); {
		case err == nil:
			return nil
		case errors.Is(err, stream.ErrPermitLife):
			return a.byTheClock(auction.Refuse(web.Unauthorized, "%v", err))
		}
		return auction.Refuse(web.Unauthorized, "%v", err)
	})
	return builder, err
}
