package api

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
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
		replyEarly(w, r, a.replyTo(err))
	}
	return nil
}

func (a *API) register(w http.ResponseWriter, r *http.Request) error {
	return withBody(w, r, maxRegistrationBytes, a.registrationMemory, func(data []byte, isSSZ bool) error {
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
		return a.registering.run(ctx, senderOf(r.RemoteAddr), weight, func() error { return a.backend.Register(ctx, batch) })
	})
}

func (a *API) getHeader(w http.ResponseWriter, r *http.Request) error {
	slot, parent, err := slotAndHashIn(r, "parent_hash")
	if err != nil {
		return err
	}
	proposer, err := eth.ParsePublicKey(r.PathValue("pubkey"))
	if err != nil {
		return invalid("pubkey", err)
	}
	wantsSSZ, err := acceptsSSZ(r)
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
		writeVersioned(w, bid.Fork, wantsSSZ, bid.SSZ())
	default:
		writeVersioned(w, bid.Fork, wantsSSZ, bid.JSON())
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
	wantsSSZ, err := acceptsSSZ(r)
	if err != nil {
		return err
	}
	block, pieces, err := a.unblind(w, r, true)
	if err != nil {
		a.replyTo(err).forSignedBlock().write(w)
		return nil
	}
	reply, err := eth.PayloadReply(block.Fork, pieces, wantsSSZ)
	if err != nil {
		return err
	}
	if !wantsSSZ {
		reply = compressed(w, r, reply)
	}
	writeVersioned(w, block.Fork, wantsSSZ, reply)
	return nil
}

// publishBlock serves v2 blinded blocks, which leave publishing to the relay.
func (a *API) publishBlock(w http.ResponseWriter, r *http.Request) error {
	if _, _, err := a.unblind(w, r, false); err != nil {
		a.replyTo(err).forSignedBlock().write(w)
		return nil
	}
	w.WriteHeader(http.StatusAccepted)
	return nil
}

func (a *API) unblind(w http.ResponseWriter, r *http.Request, reveal bool) (block *eth.BlindedBlock, pieces payload.Payload, err error) {
	err = withBody(w, r, maxBlindedBlockBytes, a.blockMemory, func(data []byte, isSSZ bool) (err error) {
		if block, err = eth.ParseBlindedBlock(a.backend.Network(), data, isSSZ); err != nil {
			return err
		}
		if err := checkVersion(r, block.Fork); err != nil {
			return err
		}
		// mev-boost hangs up on every other relay once one has answered, and that
		// must not stop the block from being published.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), unblindTimeout)
		defer cancel()
		pieces, err = a.backend.Unblind(ctx, block, reveal, payloadTransit(r), a.blockChecks.throttle(senderOf(r.RemoteAddr)))
		return err
	})
	return block, pieces, err
}
