package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/outbound"
	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
)

// lookUpPaths are what a builder asks of a relay besides its bids.
var lookUpPaths = []string{"/relay/v1/builder/validators", "/relay/v1/data/", ingest.BidCapsPath, builderapi.DisallowPath, statusPath}

const (
	statusPath     = "/eth/v1/builder/status"
	lookUpPatience = 300 * time.Millisecond
	// lookUpTimeout is for an answer's head, and longLookUpTimeout for all of it.
	lookUpTimeout, longLookUpTimeout = 5 * time.Second, 30 * time.Second
	// headBytes is as much of an answer as is held. The rest is passed on as it comes, since a page of the data API has no bound.
	headBytes  = 1 << 20
	maxReaders = 64
)

var errTooManyReaders = auction.Refuse(auction.Overloaded, "the gateway is at its limit of %d look-ups and top-bid subscribers", maxReaders)

func newLookUpClient(dial dialFunc) *http.Client {
	client := outbound.NewClient(http.DefaultMaxIdleConnsPerHost)
	client.Timeout = longLookUpTimeout
	if transport, ok := client.Transport.(*http.Transport); ok {
		transport.DialContext = dial
	}
	return client
}

// admitReader takes a place, which leave gives back.
func (g *Gateway) admitReader() (leave func(), err error) {
	select {
	case g.readers <- struct{}{}:
		return func() { <-g.readers }, nil
	default:
		return nil, errTooManyReaders
	}
}

type lookedUp struct {
	status      int
	contentType string
	body        []byte
	// rest is set if body is only the head.
	rest io.Reader
}

// Error makes an answer the reason to ask another relay.
func (l lookedUp) Error() string {
	return fmt.Sprintf("%d %s: %.200s", l.status, http.StatusText(l.status), l.body)
}

func (g *Gateway) lookUp(w http.ResponseWriter, r *http.Request) error { return g.passOn(w, r, "") }

// passOn sends a request, with a permit if there is one, to one relay after another until one can answer.
func (g *Gateway) passOn(w http.ResponseWriter, r *http.Request, permit string) error {
	leave, err := g.admitReader()
	if err != nil {
		return err
	}
	defer leave()
	var relays []string
	for _, s := range g.streams() {
		relays = append(relays, s.link.name)
	}
	for _, l := range g.accounts[0].links { // these need no login
		if !slices.Contains(relays, l.name) {
			relays = append(relays, l.name)
		}
	}
	target := r.URL.RequestURI()
	answer, err := hedge.First(r.Context(), relays, lookUpPatience, func(ctx context.Context, relay string) (lookedUp, error) {
		return g.get(r.Context(), ctx, relay+target, permit)
	})
	if refused, ok := errors.AsType[lookedUp](err); ok && (refused.status == http.StatusTooManyRequests || permit != "") {
		answer = refused
	} else if err != nil {
		return auction.Refuse(auction.Unavailable, "no relay answered the gateway: %v", err)
	}
	w.Header().Set("Content-Type", answer.contentType)
	w.WriteHeader(answer.status)
	_, _ = w.Write(answer.body)
	if answer.rest != nil {
		if _, err := io.Copy(w, answer.rest); err != nil {
			panic(http.ErrAbortHandler) // or the part would pass for the whole
		}
	}
	return nil
}

// get reads an answer's head while it is wanted. The rest can be read until ctx ends.
func (g *Gateway) get(ctx, wanted context.Context, target, permit string) (answer lookedUp, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(wanted, cancel)()
	defer time.AfterFunc(lookUpTimeout, cancel).Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return answer, err
	}
	if permit != "" {
		request.Header.Set("Authorization", permit)
	}
	response, err := g.lookUps.Do(request)
	if err != nil {
		return answer, err
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	answer = lookedUp{status: response.StatusCode, contentType: response.Header.Get("Content-Type")}
	if answer.body, err = io.ReadAll(io.LimitReader(response.Body, headBytes)); len(answer.body) == headBytes {
		answer.rest = response.Body
	}
	if err == nil && (answer.status >= http.StatusInternalServerError || answer.status == http.StatusTooManyRequests) {
		err = answer
	}
	return answer, err
}
