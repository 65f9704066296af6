package beacon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// headPatience keeps a node that hangs from holding up a relay's start, if another answers.
const headPatience = 300 * time.Millisecond

// Position is how far the chain has got.
type Position struct {
	Head auction.Slot
	// Current is the slot in progress. It is past Head at a node that lags, or after missed blocks.
	Current auction.Slot
}

// Position returns the furthest that the nodes report. Of several, one alone is not believed to be ahead
// of both the others and the clock. It keeps trying until one answers or ctx ends.
func (c *Client) Position(ctx context.Context) (Position, error) {
	for patience := headPatience; ; patience = min(2*patience, requestTimeout) {
		position, err := c.askPosition(ctx, patience)
		if err == nil {
			return position, nil
		}
		c.logger.Warn("waiting for a beacon node", "error", err)
		if !wait.For(ctx, retryDelay) {
			return Position{}, fmt.Errorf("no beacon node answered: %w", errors.Join(err, ctx.Err()))
		}
	}
}

func (c *Client) askPosition(ctx context.Context, patience time.Duration) (furthest Position, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	positions, problems := make([]Position, len(c.feeds)), make([]error, len(c.feeds))
	var asks sync.WaitGroup
	for i, f := range c.feeds {
		asks.Go(func() { positions[i], problems[i] = c.positionOf(ctx, f.node) })
	}
	asks.Wait()
	if !slices.Contains(problems, nil) {
		return Position{}, errors.Join(problems...)
	}
	var runnerUp auction.Slot
	answers := 0
	for i, p := range positions {
		if problems[i] == nil {
			answers, runnerUp = answers+1, max(runnerUp, min(furthest.Current, p.Current))
			furthest = Position{Head: max(furthest.Head, p.Head), Current: max(furthest.Current, p.Current)}
		}
	}
	if answers > 1 {
		believed := max(runnerUp, c.network.SlotAt(time.Now()))
		furthest = Position{Head: min(furthest.Head, believed), Current: min(furthest.Current, believed)}
	}
	return furthest, nil
}

func (c *Client) positionOf(ctx context.Context, node *node) (Position, error) {
	var state struct {
		Head     auction.Slot `json:"head_slot,string"`
		Distance auction.Slot `json:"sync_distance,string"`
	}
	_, err := node.readSchedule(ctx, c.network)
	if err == nil {
		err = node.get(ctx, "/eth/v1/node/syncing", &state)
	}
	if err != nil {
		return Position{}, fmt.Errorf("%s: %w", node.name, err)
	}
	return Position{Head: state.Head, Current: state.Head + state.Distance}, nil
}
