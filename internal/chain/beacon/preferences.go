package beacon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	preferencesTopic = "proposer_preferences"
	// Preferences have a stream of their own, since a node from before Gloas refuses any stream that
	// names them. They come about once an epoch, so the attributes of each slot show that it is alive.
	preferencesPath = "/eth/v1/events?topics=payload_attributes," + preferencesTopic
	// knownPreferencesPath lists those of the coming slots, at the clients that have it.
	knownPreferencesPath = "/eth/v1/beacon/proposer_preferences"
	// preferencesWorkers bounds the preferences that are in hand for one node.
	preferencesWorkers = 128
	// preferencesEpochs is how far ahead proposers send them, and so how long a stream may go without any.
	preferencesEpochs = 2
)

var (
	errStreamSilent  = errors.New("its stream has gone silent")
	errNoPreferences = errors.New("it has passed on none for two epochs")
)

// Preferred takes a proposer's preferences for a slot and branch, whose signature has been checked.
// It is called concurrently, and once for each node that hears them.
type Preferred func(ctx context.Context, slot auction.Slot, dependentRoot auction.Hash, wishes eth.Registration) error

// FollowPreferences listens from two epochs before Gloas, until ctx ends.
func (c *Client) FollowPreferences(ctx context.Context, to Preferred) {
	c.keepListening(ctx, func(f *feed) {
		var err error
		if c.preferencesAreDue() {
			err = c.listenToPreferences(ctx, f, to)
		}
		c.notePreferences(ctx, f, err)
	})
}

// preferencesAreDue can turn false again, if the fork is put off.
func (c *Client) preferencesAreDue() bool {
	return c.network.InGloas(c.SlotNow() + auction.Slot(preferencesEpochs*c.network.SlotsPerEpoch))
}

// keepListening calls listen for every node at once, and again whenever it returns, until ctx ends.
func (c *Client) keepListening(ctx context.Context, listen func(*feed)) {
	var listeners sync.WaitGroup
	defer listeners.Wait()
	for _, f := range c.feeds {
		listeners.Go(func() {
			for ok := true; ok; ok = wait.For(ctx, retryDelay) {
				listen(f)
			}
		})
	}
}

// notePreferences records what is wrong with a node's stream, or with nil that nothing is.
func (c *Client) notePreferences(ctx context.Context, f *feed, err error) {
	due := c.preferencesAreDue()
	c.mu.Lock()
	defer c.mu.Unlock()
	before := f.gossipProblem
	if f.gossipProblem = ""; due && err != nil && ctx.Err() == nil {
		if f.gossipProblem = err.Error(); f.gossipProblem != before {
			c.logger.Error("cannot hear proposer preferences from a beacon node", "node", f.node.name, "error", err)
		}
	}
}

func (c *Client) listenToPreferences(ctx context.Context, f *feed, to Preferred) error {
	listening, heard, stop := c.untilSilent(ctx, errStreamSilent)
	defer stop()
	stream, _, err := f.node.openEvents(listening, preferencesPath)
	if err != nil {
		return cmp.Or(context.Cause(listening), err)
	}
	defer stream.Close()
	var workers errgroup.Group
	workers.SetLimit(preferencesWorkers)
	take := func(signed []byte) {
		workers.Go(func() error {
			if err := c.onPreferences(ctx, f, signed, to); err != nil && ctx.Err() == nil {
				c.logger.Warn("cannot use a proposer's preferences", "node", f.node.name, "error", err)
			}
			return nil
		})
	}
	// This is after the stream has opened, so that none falls between.
	go c.recallPreferences(listening, f, take)
	patience := time.Duration(preferencesEpochs*c.network.SlotsPerEpoch+1) * c.network.SlotDuration //nolint:gosec // a small number
	latest := time.Now()
	err = readEvents(stream, func(topic string, data []byte) error {
		heard()
		switch topic {
		case droppedTopic:
			go c.recallPreferences(listening, f, take)
		case preferencesTopic:
			latest = time.Now()
			var e struct{ Data json.RawMessage }
			_ = json.Unmarshal(data, &e) // what is unreadable is reported as that by its worker
			take(e.Data)
		}
		var problem error
		if !c.network.HasPreferences(c.SlotNow()+auction.Slot(c.network.SlotsPerEpoch)) && c.network.InGloas(c.SlotNow()) {
			latest = time.Now() // none are due for the next epoch
		}
		if time.Since(latest) > patience {
			problem = errNoPreferences
		}
		c.notePreferences(ctx, f, problem)
		return nil
	})
	return cmp.Or(context.Cause(listening), err)
}

// recallPreferences asks a node for those that it may have passed on while nobody listened.
func (c *Client) recallPreferences(ctx context.Context, f *feed, take func(signed []byte)) {
	var known []json.RawMessage
	if err := c.insist(ctx, c.SlotNow()+auction.Slot(preferencesEpochs*c.network.SlotsPerEpoch), func() error {
		known = nil
		if err := f.node.get(ctx, knownPreferencesPath, &known); !lacksCall(err) {
			return err
		}
		return nil
	}); err != nil {
		c.logger.Debug("a beacon node did not list proposer preferences", "node", f.node.name, "error", err)
		return
	}
	for _, signed := range known {
		take(signed)
	}
}

// lacksCall reports whether an answer is one that a client gives for a path that it does not know.
func lacksCall(err error) bool {
	return slices.ContainsFunc([]int{http.StatusBadRequest, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented},
		func(status int) bool { return hasStatus(err, status) })
}

func (c *Client) onPreferences(ctx context.Context, f *feed, signed []byte, to Preferred) error {
	preferences, err := eth.ParsePreferences(signed)
	if err != nil {
		return err
	}
	var proposer auction.PublicKey
	if err := c.insist(ctx, preferences.Slot, func() (err error) {
		proposer, err = c.validatorKey(ctx, f, preferences.Slot, preferences.ProposerIndex)
		return err
	}); err != nil {
		return err
	}
	wishes, err := preferences.Verify(c.network, proposer)
	if err != nil {
		return err
	}
	return c.insist(ctx, preferences.Slot, func() error { return to(ctx, preferences.Slot, preferences.DependentRoot, wishes) })
}

// insist tries a step until its slot begins, since no node sends preferences twice.
func (c *Client) insist(ctx context.Context, slot auction.Slot, try func() error) error {
	for pause := retryDelay; ; pause = min(2*pause, c.network.SlotDuration/2) {
		err, now := try(), c.SlotNow()
		if err == nil || slot <= now || slot > now+auction.Slot(preferencesEpochs*c.network.SlotsPerEpoch) || !wait.For(ctx, pause) {
			return err
		}
	}
}

// validatorKey looks in a node's duties, and then asks any node.
func (c *Client) validatorKey(ctx context.Context, f *feed, slot auction.Slot, index uint64) (auction.PublicKey, error) {
	c.mu.Lock()
	key := f.keyOf(c.network, slot, index)
	c.mu.Unlock()
	if key != (auction.PublicKey{}) {
		return key, nil
	}
	return firstAnswer(ctx, c, func(n *node, ctx context.Context) (auction.PublicKey, error) {
		key, err := n.validatorKey(ctx, index)
		if err == nil && !c.network.IsKeyOf(slot, key) {
			err = errors.New("the node's head is on the other side of Izar")
		}
		return key, err
	})
}

// DependentRoot names the branch of the chain that a slot's duty is on. It is zero if the duties are not known.
func (c *Client) DependentRoot(slot auction.Slot) auction.Hash {
	for _, duty := range c.Duties() {
		if duty.Slot == slot {
			return duty.DependentRoot
		}
	}
	return auction.Hash{}
}
