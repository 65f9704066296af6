package fairness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	// A busy relay is asked again for up to patience, since all of its clients share ten queries a second.
	patience, pause = 30 * time.Second, 300 * time.Millisecond
	maxReplySize    = 256 << 20
)

var errExpired = errors.New("the relays no longer have this slot's bids")

// dataAPI is a relay's.
type dataAPI struct{ base url.URL }

// newDataAPI takes the URL that a sidecar is given too, with the relay's key in it.
func newDataAPI(address string) (*dataAPI, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("--relay needs a URL, such as https://relay.example")
	}
	return &dataAPI{url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path}}, nil
}

func (d *dataAPI) get(ctx context.Context, path, query string, into any) error {
	u := d.base.JoinPath("relay/v1/data", path)
	u.RawQuery = query
	for began := time.Now(); ; {
		status, body, err := fetch(ctx, u.String())
		switch busy := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable; {
		case err != nil:
			return err
		case status == http.StatusOK:
			if err := json.Unmarshal(body, into); err != nil {
				return fmt.Errorf("%s: %w", u, err)
			}
			return nil
		case status == http.StatusGone:
			return errExpired
		case !busy || time.Since(began) > patience || !wait.For(ctx, pause):
			return fmt.Errorf("%s: status %d: %.200q", u, status, bytes.TrimSpace(body))
		}
	}
}

func fetch(ctx context.Context, address string) (status int, body []byte, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := (&http.Client{Timeout: patience}).Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	return response.StatusCode, body, err
}
