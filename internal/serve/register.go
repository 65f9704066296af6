package serve

import (
	"context"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// registerTimeout is a backstop for a batch whose client has hung up.
const registerTimeout = time.Minute

func (a *API) registerValidators(w http.ResponseWriter, r *http.Request) error {
	body := web.NewBody(w, r, a.registrationMemory)
	defer body.Release()
	if err := a.register(body); err != nil {
		a.mux.Refuse(body, a.mux.ReplyTo(err))
	}
	return nil
}

func (a *API) register(body *web.Body) error {
	if err := body.Open(maxRegistrationBytes, maxRegistrationBytes); err != nil {
		return err
	}
	var batch []eth.Registration
	err := body.Decode(a.registrationCores, func(data []byte) (err error) {
		batch, err = eth.ParseRegistrations(data, body.IsSSZ)
		return err
	})
	if err != nil {
		return err
	}
	if len(batch) > maxRegistrations {
		return auction.Refuse(auction.TooLarge, "the batch has %d registrations, the limit is %d", len(batch), maxRegistrations)
	}
	turn, err := a.registering.Take(body.Context(), body.Sender, max(len(batch), maxRegistrations/maxBatchesPerSender), nil)
	if err != nil {
		return err
	}
	defer turn.Release()
	body.Keep()
	// Clients give up after 3 s. A batch that needs longer must not start from nothing each epoch.
	ctx, cancel := context.WithTimeout(body.Context(), registerTimeout)
	defer cancel()
	return a.backend.Register(ctx, batch)
}
