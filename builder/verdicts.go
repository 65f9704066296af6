package builder

import (
	"context"
	"encoding/json"

	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// Verdicts is what all relays know of a builder's bids for one block.
type Verdicts = stream.Verdicts

// Verdicts asks the client's relay what became of one of a listed builder's bids, wherever it was sent.
func (c *Client) Verdicts(ctx context.Context, slot Slot, blockHash Hash) (*Verdicts, error) {
	return c.dialer.Verdicts(ctx, c.relayURL, c.key, slot, blockHash)
}

// Verdicts asks any relay of the network what became of one of key's bids. It needs no stream.
// A *RefusedError has the code UnknownBid only if the bid reached no relay.
func (d Dialer) Verdicts(ctx context.Context, relayURL string, key *SecretKey, slot Slot, blockHash Hash) (*Verdicts, error) {
	permit := stream.SignVerdictsPermit(key, d.Authorization, slot, blockHash, permitExpiry())
	body, err := d.askAboutBid(ctx, relayURL, stream.VerdictsPath, slot, blockHash, "", permit)
	if err != nil {
		return nil, err
	}
	var found Verdicts
	if err := json.Unmarshal(body, &found); err != nil {
		return nil, err
	}
	return &found, nil
}
