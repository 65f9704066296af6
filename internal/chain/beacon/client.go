// Package beacon follows the chain through the standard Beacon API, and
// publishes blocks to it. It uses several nodes at once, so any may fail.
package beacon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

// retryDelay is the pause before a node that failed is tried again.
const retryDelay = 250 * time.Millisecond

// Client is a relay's beacon nodes. It is safe for concurrent use.
type Client struct {
	// BorrowHeader, if set before Follow, asks other relays for their KnownHeader.
	BorrowHeader func(ctx context.Context, root auction.Hash) (feeds.Header, error)

	network *eth.Network
	logger  *slog.Logger
	// pqKeys has builders' post-quantum keys, by their BLS keys, and heardKeys those that only other relays hold.
	pqKeys, heardKeys sync.Map

	mu    sync.Mutex // guards the feeds' state
	feeds []*feed    // in order of preference
	set   feeds.Set
	// borrowed are another relay's duties.
	borrowed reading
	// newDuties, if anyone waits for it, is closed when duties are next read or borrowed.
	newDuties chan struct{}
	// networkTime is nil outside a relay.
	networkTime func() time.Time
	// public are the Gloas blocks of the last two epochs that GuardStake compares with the chain, by root.
	public map[auction.Hash]*eth.SignedBlock
	// publicNoted wakes KeepEvidence, if that runs.
	publicNoted wait.Signal
	// changed wakes the reporter.
	changed wait.Signal
}

// NodeStatus is the state of one beacon node.
type NodeStatus struct {
	// URL is the node's scheme and host, without the parts that may be secret.
	URL       string `json:"url"`
	Connected bool   `json:"connected"`
	// Slot is the latest for which the node has opened an auction.
	Slot auction.Slot `json:"slot"`
	// HeadSlot is that of the node's newest block.
	HeadSlot auction.Slot `json:"head_slot"`
	// Problem says why the node is not connected.
	Problem string `json:"problem,omitempty"`
	// GossipProblem says why the node's proposer preferences cannot be heard, once Gloas is near.
	GossipProblem string `json:"gossip_problem,omitempty"`
	// Rules is nil until the node's spec has been read.
	Rules eth.Rules `json:"rules"`
}

// Connect reads the chain's constants from the first node to answer. It keeps
// trying until ctx ends, unless every node answers with a chain that is of no use, or fails one of checks.
func Connect(ctx context.Context, urls []string, logger *slog.Logger, checks ...func(*eth.Network) error) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("no beacon node is configured")
	}
	var nodes []*node
	for _, url := range urls {
		node, err := newNode(url)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return connect(ctx, nodes, logger, checks...)
}

func connect(ctx context.Context, nodes []*node, logger *slog.Logger, checks ...func(*eth.Network) error) (*Client, error) {
	c := &Client{logger: logger, changed: wait.NewSignal()}
	for _, node := range nodes {
		f := newFeed(node)
		c.feeds = append(c.feeds, f)
		c.set.Add(f.Feed)
	}
	var cause error
	for attempt := 0; ; attempt++ {
		var foreign atomic.Int64
		network, err := firstAnswer(ctx, c, func(n *node, ctx context.Context) (*eth.Network, error) {
			config, err := n.chainConfig(ctx)
			if err != nil {
				return nil, err
			}
			network, err := config.network(checks...)
			if err != nil {
				foreign.Add(1)
			}
			return network, err
		})
		if foreign.Load() == int64(len(nodes)) {
			return nil, fmt.Errorf("cannot use the beacon node's chain: %w", err)
		}
		if err == nil {
			c.network = network
			c.warnOfUnsupportedFork()
			return c, nil
		}
		if cause == nil || ctx.Err() == nil { // an attempt that was cut short says nothing of the node
			cause = err
		}
		if attempt%40 == 0 {
			logger.Warn("waiting for a beacon node", "error", err)
		}
		if !wait.For(ctx, retryDelay) {
			return nil, fmt.Errorf("no beacon node answered: %w", errors.Join(cause, ctx.Err()))
		}
	}
}

// firstAnswer asks the nodes, best first, until one answers. It leaves out those that were last found syncing, or on another chain.
func firstAnswer[T any](ctx context.Context, c *Client, ask func(*node, context.Context) (T, error)) (T, error) {
	c.mu.Lock()
	best, unfit := ranked(c.feeds), map[*feed]error{}
	for _, f := range best {
		if errors.Is(f.unfit, errSyncing) || errors.Is(f.unfit, errOtherChain) {
			unfit[f] = f.unfit
		}
	}
	c.mu.Unlock()
	return hedge.First(ctx, best, retryDelay, func(ctx context.Context, f *feed) (T, error) {
		var value T
		err := unfit[f]
		if err == nil {
			value, err = ask(f.node, ctx)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", f.node.name, err)
		}
		return value, err
	})
}

// checkAbsence says why a node's word that its state lacks something is not to be believed.
func (c *Client) checkAbsence(ctx context.Context, n *node) error {
	c.mu.Lock()
	stalled := slices.ContainsFunc(c.feeds, func(f *feed) bool { return f.node == n && f.isStalled(c.slotNow()) })
	c.mu.Unlock()
	if stalled {
		return errStalled
	}
	if _, err := n.readSchedule(ctx, c.network); err != nil {
		return err
	}
	return n.checkSynced(ctx)
}

// Network returns the chain's constants. Follow keeps their schedule up to date.
func (c *Client) Network() *eth.Network { return c.network }

// Status describes each node, in the configured order.
func (c *Client) Status() []NodeStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	statuses := make([]NodeStatus, len(c.feeds))
	for i, f := range c.feeds {
		statuses[i] = NodeStatus{URL: f.node.name, Connected: f.Connected, Slot: f.Latest(), HeadSlot: f.HeadSlot(), Problem: f.problem, GossipProblem: f.gossipProblem}
		statuses[i].Rules = f.node.lastRules()
		if f.Connected && f.Ailing {
			statuses[i].Connected, statuses[i].Problem = false, f.ailment.Error()
		}
	}
	return statuses
}
