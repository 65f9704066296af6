package serve

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// registerPatience is how long a client is kept waiting. Its batch carries on afterwards, and
	// if it hangs up, since one that needs longer must not start from nothing each epoch.
	registerPatience = 10 * time.Second
	// registerTimeout is several times what one core needs for the largest batch.
	registerTimeout = 5 * time.Minute
	// batchBytes and entryBytes are what a batch holds while it is checked.
	batchBytes, entryBytes = 32 << 10, eth.RegistrationSize + 40
)

func (a *API) registerValidators(w http.ResponseWriter, r *http.Request) error {
	body := web.NewBody(w, r, a.memory)
	defer body.Release()
	if err := a.register(r, body); err != nil {
		a.mux.Refuse(body, a.mux.ReplyTo(err))
	}
	return nil
}

func (a *API) register(r *http.Request, body *web.Body) error {
	if err := a.needsBLS("a registration"); err != nil {
		return err
	}
	if err := body.Open(eth.MaxRegistrations*eth.RegistrationSize, maxRegistrationBytes); err != nil {
		return err
	}
	var batch []eth.Registration
	err := a.mux.Decode(body, func(data []byte) (err error) {
		batch, err = eth.ParseRegistrations(data, body.IsSSZ)
		return err
	})
	if err != nil {
		return err
	}
	body.Release()
	// The batch may be evicted as its body could. What has been saved by then need not be checked again.
	ctx, evict := context.WithCancelCause(context.Background())
	memory := a.memory.Claim(body.Client.Sender(), evict)
	if err := memory.Renew(body.Client.Standing, batchBytes+len(batch)*entryBytes); err != nil {
		evict(err)
		return err
	}
	outcome, address := make(chan error, 1), body.Client.Tag()
	setTerms := a.termsWithRegistrations(r, batch)
	go func() {
		defer memory.Release()
		ctx, cancel := context.WithTimeout(ctx, registerTimeout)
		defer cancel()
		// Terms come first, so that a new validator is not sold without them. Bad ones cost it no registration.
		outcome <- refuseBoth(setTerms(ctx), a.backend.Register(ctx, registry.Batch{Client: body.Client, Entries: batch, Accepted: func(validator auction.PublicKey, isNew bool) {
			a.signs.heardFrom(validator, address, isNew)
		}}))
	}()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-r.Context().Done():
		return r.Context().Err()
	case <-time.After(registerPatience):
		return auction.Refuse(auction.Unavailable, "still checking and saving these %d registrations: send them again in a minute to see the outcome", len(batch))
	}
}

// refuseBoth names all that was not stored. The registrations' code wins, as a sidecar may get the terms' every epoch.
func refuseBoth(terms, registrations error) error {
	if refusal, is := errors.AsType[*auction.Refusal](registrations); is && terms != nil {
		return auction.Refuse(refusal.Code, "%v. The terms were refused too: %v", registrations, terms)
	}
	return cmp.Or(registrations, terms)
}
