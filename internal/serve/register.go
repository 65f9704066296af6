package serve

import (
	"context"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// registerPatience is how long a client is kept waiting. Its batch carries on afterwards, and
	// if it hangs up, since one that needs longer must not start from nothing each epoch.
	registerPatience = 10 * time.Second
	// registerTimeout is several times what one core needs for the largest batch.
	registerTimeout = 5 * time.Minute
)

func (a *API) registerValidators(w http.ResponseWriter, r *http.Request) error {
	body := web.NewBody(w, r, a.registrationMemory)
	defer body.Release()
	if err := a.register(body); err != nil {
		a.mux.Refuse(body, a.mux.ReplyTo(err))
	}
	return nil
}

func (a *API) register(body *web.Body) error {
	if err := body.Open(eth.MaxRegistrations*eth.RegistrationSize, maxRegistrationBytes); err != nil {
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
	place, err := a.registering.Take(body.Context(), body.Sender, max(len(batch), eth.MaxRegistrations/maxBatchesPerSender), nil)
	if err != nil {
		return err
	}
	body.Keep()
	outcome := make(chan error, 1)
	go func() {
		defer place.Release()
		ctx, cancel := context.WithTimeout(context.Background(), registerTimeout)
		defer cancel()
		outcome <- a.backend.Register(ctx, batch)
	}()
	select {
	case err := <-outcome:
		return err
	case <-time.After(registerPatience):
		return auction.Refuse(auction.Unavailable, "still checking and saving these %d registrations: send them again in a minute to see the outcome", len(batch))
	}
}
