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
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// lookUpPaths are what a builder asks of a relay besides its bids.
var lookUpPaths = []string{"/relay/v1/builder/validators", "/relay/v1/data/", "/eth/v1/builder/status"}

const (
	lookUpPatience = 300 * time.Millisecond
	lookUpTimeout  = 5 * time.Second
	// maxLookUpBytes fits the longest page of the data API, which has 20,000 rows.
	maxLookUpBytes = 16 << 20
	maxReaders     = 64
)

var errTooManyReaders = auction.Refuse(auction.Overloaded, "the gateway is at its limit of %d look-ups and top-bid subscribers", maxReaders)

func newLookUpClient() *http.Client {
	client := outbound.NewClient(http.DefaultMaxIdleConnsPerHost)
	client.Timeout = lookUpTimeout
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
}

// Error makes an answer the reason to ask another relay.
func (l lookedUp) Error() string {
	return fmt.Sprintf("%d %s: %.200s", l.status, http.StatusText(l.status), l.body)
}

// lookUp passes a request on, to one relay after another until one can answer.
func (g *Gateway) lookUp(w http.ResponseWriter, r *http.Request) error {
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
	answer, err := hedge.First(r.Context(), relays, lookUpPatience, func(ctx context.Context, relay string) (lookedUp, error) { return g.get(ctx, relay+target) })
	if refused, ok := errors.AsType[lookedUp](err); ok && refused.status == http.StatusTooManyRequests {
		answer = refused
	} else if err != nil {
		return auction.Refuse(auction.Unavailable, "no relay answered the gateway: %v", err)
	}
	w.Header().Set("Content-Type", answer.contentType)
	w.WriteHeader(answer.status)
	_, _ = w.Write(answer.body)
	return nil
}

func (g *Gateway) get(ctx context.Context, target string) (answer lookedUp, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return answer, err
	}
	response, err := g.lookUps.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	answer = lookedUp{status: response.StatusCode, contentType: response.Header.Get("Content-Type")}
	answer.body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxLookUpBytes))
	if err == nil && (answer.status >= http.StatusInternalServerError || answer.status == http.StatusTooManyRequests) {
		err = answer
	}
	return answer, err
}
