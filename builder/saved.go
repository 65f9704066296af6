package builder

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// UnknownBid is the code of the error from SavedBid when the builder has no
// such bid saved.
const UnknownBid = auction.UnknownBid

// maxSavedBytes bounds a stored payload's pieces, with an SSZ offset for each.
const maxSavedBytes = payload.MaxBytes + 4*payload.MaxPieces

// RefusedError is a relay's refusal of a connection or of a request for a
// saved bid.
type RefusedError struct {
	Code   Code   `json:"reason"`
	Detail string `json:"message"`
}

func (e *RefusedError) Error() string { return fmt.Sprintf("%s: %s", e.Code, e.Detail) }

// SavedBid reads back one of the builder's own saved bids, as the SSZ bytes of
// its submission, from the client's relay.
func (c *Client) SavedBid(ctx context.Context, slot Slot, blockHash Hash) ([]byte, error) {
	return c.dialer.SavedBid(ctx, c.relayURL, c.key, slot, blockHash)
}

// SavedBid reads back one of key's saved bids from any relay of the network,
// as the SSZ bytes of its submission. It needs no stream.
func (d Dialer) SavedBid(ctx context.Context, relayURL string, key *SecretKey, slot Slot, blockHash Hash) ([]byte, error) {
	return d.askAboutBid(ctx, relayURL, stream.SavedBidPath, slot, blockHash, "", stream.SignPermit(key, slot, blockHash, permitExpiry()))
}

// NthSavedBid is SavedBid for a block that the builder has bid several times. It counts
// from 1 for the best, and fails with UnknownBid after the last.
func (c *Client) NthSavedBid(ctx context.Context, slot Slot, blockHash Hash, nth int) ([]byte, error) {
	permit := stream.SignPermit(c.key, slot, blockHash, permitExpiry())
	return c.dialer.askAboutBid(ctx, c.relayURL, stream.SavedBidPath, slot, blockHash, fmt.Sprint("?nth=", nth), permit)
}

// permitExpiry is halfway to the limit, which leaves the same room for a fast clock as for a slow one.
func permitExpiry() time.Time { return time.Now().Add(stream.MaxPermitLife / 2) }

func (d Dialer) askAboutBid(ctx context.Context, relayURL, path string, slot Slot, blockHash Hash, query, permit string) ([]byte, error) {
	relay, err := parseEndpoint(relayURL)
	if err != nil {
		return nil, err
	}
	target := fmt.Sprintf("%s%s/%d/%s%s", relay.base, path, slot, blockHash, query)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", permit)
	response, err := d.httpClient(nil).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, refusalIn(response)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxSavedBytes))
}

func refusalIn(response *http.Response) error {
	const maxErrorBytes = 4 << 10
	var refused RefusedError
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&refused) != nil || refused.Code == "" {
		return fmt.Errorf("the server answered %s", response.Status)
	}
	return &refused
}
