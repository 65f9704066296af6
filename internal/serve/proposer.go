package serve

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Backstops for work that goes on after its client has hung up.
const (
	unblindTimeout  = 12 * time.Second
	registerTimeout = time.Minute
)

func (a *API) status(http.ResponseWriter, *http.Request) error {
	if err := a.backend.Ready(); err != nil {
		return auction.Refuse(auction.Unavailable, "%v", err)
	}
	return nil
}

func (a *API) registerValidators(w http.ResponseWriter, r *http.Request) error {
	if err := a.register(w, r); err != nil {
		web.ReplyEarly(w, r, a.mux.ReplyTo(err))
	}
	return nil
}

func (a *API) register(w http.ResponseWriter, r *http.Request) error {
	return web.WithBody(w, r, maxRegistrationBytes, a.registrationMemory, func(data []byte, isSSZ bool) error {
		batch, err := eth.ParseRegistrations(data, isSSZ)
		if err != nil {
			return err
		}
		if len(batch) > maxRegistrations {
			return auction.Refuse(auction.TooLarge, "the batch has %d registrations, the limit is %d", len(batch), maxRegistrations)
		}
		// Clients give up after 3 s. A batch that needs longer must not start
		// from nothing each epoch.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), registerTimeout)
		defer cancel()
		weight := max(len(batch), maxRegistrations/maxBatchesPerSender)
		return a.registering.Run(ctx, web.SenderOf(r.RemoteAddr), weight, func() error { return a.backend.Register(ctx, batch) })
	})
}

func (a *API) getHeader(w http.ResponseWriter, r *http.Request) error {
	slot, parent, err := web.SlotAndHashIn(r, "parent_hash")
	if err != nil {
		return err
	}
	proposer, err := eth.ParsePublicKey(r.PathValue("pubkey"))
	if err != nil {
		return web.Invalid("pubkey", err)
	}
	wantsSSZ, err := web.AcceptsSSZ(r)
	if err != nil {
		return err
	}
	bid, err := a.backend.Header(r.Context(), auction.Key{Slot: slot, Parent: parent}, proposer, sentAt(r))
	switch {
	case err != nil:
		return err
	case bid == nil:
		w.WriteHeader(http.StatusNoContent)
	case wantsSSZ:
		web.WriteVersioned(w, bid.Fork, wantsSSZ, bid.SSZ())
	default:
		web.WriteVersioned(w, bid.Fork, wantsSSZ, bid.JSON())
	}
	return nil
}

// sentAt reads Date-Milliseconds. The header is a hint, so a proposer that
// garbles it is served as one that left it out.
func sentAt(r *http.Request) time.Time {
	milliseconds, err := strconv.ParseInt(r.Header.Get("Date-Milliseconds"), 10, 64)
	if err != nil || milliseconds <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds)
}

// revealBlock serves v1 blinded blocks, which return the payload.
func (a *API) revealBlock(w http.ResponseWriter, r *http.Request) error {
	wantsSSZ, err := web.AcceptsSSZ(r)
	if err != nil {
		return err
	}
	block, pieces, err := a.unblind(w, r, true)
	if err != nil {
		forSignedBlock(a.mux.ReplyTo(err)).Write(w)
		return nil
	}
	reply, err := eth.PayloadReply(block.Fork, pieces, wantsSSZ)
	if err != nil {
		return err
	}
	if !wantsSSZ {
		reply = web.Compressed(w, r, reply)
	}
	web.WriteVersioned(w, block.Fork, wantsSSZ, reply)
	return nil
}

// publishBlock serves v2 blinded blocks, which leave publishing to the relay.
func (a *API) publishBlock(w http.ResponseWriter, r *http.Request) error {
	if _, _, err := a.unblind(w, r, false); err != nil {
		forSignedBlock(a.mux.ReplyTo(err)).Write(w)
		return nil
	}
	w.WriteHeader(http.StatusAccepted)
	return nil
}

func (a *API) unblind(w http.ResponseWriter, r *http.Request, reveal bool) (block *eth.BlindedBlock, pieces payload.Payload, err error) {
	err = web.WithBody(w, r, maxBlindedBlockBytes, a.blockMemory, func(data []byte, isSSZ bool) (err error) {
		if block, err = eth.ParseBlindedBlock(a.backend.Network(), data, isSSZ); err != nil {
			return err
		}
		if err := web.CheckVersion(r, block.Fork); err != nil {
			return err
		}
		// mev-boost hangs up on every other relay once one has answered, and that
		// must not stop the block from being published.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), unblindTimeout)
		defer cancel()
		pieces, err = a.backend.Unblind(ctx, block, reveal, web.PayloadTransit(r), a.blockChecks.Throttle(web.SenderOf(r.RemoteAddr)))
		return err
	})
	return block, pieces, err
}

// forSignedBlock turns each passing fault into the one status on which every
// proposer client tries again. A proposer that gives up here loses its slot.
func forSignedBlock(e web.ErrorReply) web.ErrorReply {
	if e.Reason == auction.Overloaded || e.Reason == auction.UploadTimedOut {
		e.Status = http.StatusServiceUnavailable
	}
	return e
}
