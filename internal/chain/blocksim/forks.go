package blocksim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A node that has missed a fork judges its first blocks by the old rules: it would pass an invalid one, and
// blame a builder for a valid one. Only its schedule shows that, as a node may have a fork's method before it has the date.

const (
	methodNotFound = -32601
	// settlingEpochs after a fork, a node that missed it has no parent to run a block on.
	settlingEpochs = 2
)

var configCall = textBody(`{"jsonrpc":"2.0","id":1,"method":"eth_config","params":[]}`)

// Upgrade is what a node's schedule must have before it is asked about a block. Zero demands nothing.
type Upgrade struct {
	// at is the fork's time, in Unix seconds.
	at int64
	// lenient excuses a node that keeps its schedule to itself. The fork's method, or its age, then speaks for it.
	lenient bool
	// blobLimit is set if the fork only changes that.
	blobLimit bool
}

// UpgradeFor returns what a block of a slot demands.
func UpgradeFor(network *eth.Network, slot auction.Slot) Upgrade {
	schedule, epoch := network.Current(), network.Epoch(slot)
	fork := schedule.ForkIn(epoch)
	for fork.ConsensusOnly() {
		fork--
	}
	var start uint64
	for _, change := range schedule.Changes() {
		if change <= epoch {
			start = change
		}
	}
	if fork <= eth.Electra || start == 0 {
		return Upgrade{}
	}
	blobLimit := start != schedule.Start(fork)
	hasOwnMethod := !blobLimit && fork.ValidationMethod() != (fork-1).ValidationMethod()
	at := network.SlotStart(auction.Slot(start * network.SlotsPerEpoch)).Unix()
	return Upgrade{at: at, lenient: hasOwnMethod || epoch >= start+settlingEpochs, blobLimit: blobLimit}
}

// ForkError says that a node cannot be relied on in a fork. Builders read it.
type ForkError struct {
	Fork      eth.Fork
	blobLimit bool
	why       string
}

func (e *ForkError) Error() string {
	if e.blobLimit {
		return "it does not know a new blob limit: " + e.why
	}
	return fmt.Sprintf("it does not know the fork %s: %s", e.Fork, e.why)
}

func lacksMethod(fork eth.Fork) error {
	return &ForkError{fork, false, "it has no " + fork.ValidationMethod()}
}

// forkTimes is a node's answer to eth_config (EIP-7910). Current goes by its head, and not by the clock.
type forkTimes struct {
	Current, Next, Last *struct{ ActivationTime int64 }
}

// has reports whether a fork at a time is behind the node, or may be among those ahead. It names only the first and last of them.
func (t forkTimes) has(at int64) bool {
	if t.Current.ActivationTime >= at {
		return true
	}
	return t.Next != nil && (t.Next.ActivationTime == at || t.Next.ActivationTime < at && t.Last != nil && t.Last.ActivationTime >= at)
}

// upgraded is a node's word that it has an upgrade, which holds for a while.
type upgraded struct {
	Upgrade
	until time.Time
}

func (s *Simulator) checkUpgrade(ctx context.Context, node int, fork eth.Fork, want Upgrade) error {
	if known := s.upgrades[node].Load(); want.at == 0 || known != nil && known.Upgrade == want && time.Now().Before(known.until) {
		return nil
	}
	result, err := s.ask(ctx, s.urls[node], configCall)
	if _, objected := errors.AsType[*rpcError](err); err != nil && !objected && !want.lenient {
		return err
	}
	var times forkTimes
	switch silent := err != nil || json.Unmarshal(result, &times) != nil || times.Current == nil; {
	case silent && !want.lenient:
		return &ForkError{fork, want.blobLimit, "or else it cannot say so, since it does not serve eth_config"}
	case !silent && !times.has(want.at):
		return &ForkError{fork, want.blobLimit, "its schedule has no fork at " + time.Unix(want.at, 0).UTC().Format(time.RFC3339)}
	}
	s.upgrades[node].Store(&upgraded{want, time.Now().Add(pingEvery)})
	return nil
}

// PingFor is Ping for a slot's fork, and checks the node's schedule too.
func PingFor(ctx context.Context, address string, network *eth.Network, slot auction.Slot) error {
	fork := network.Current().ForkIn(network.Epoch(slot))
	return ping(ctx, address, fork, UpgradeFor(network, slot))
}

// Unready returns the first fork or blob limit after a slot's that a node does not know, or nil.
func Unready(ctx context.Context, address string, network *eth.Network, slot auction.Slot) *ForkError {
	for _, start := range network.Current().Changes() {
		if start > network.Epoch(slot) {
			if unknown, is := errors.AsType[*ForkError](PingFor(ctx, address, network, auction.Slot(start*network.SlotsPerEpoch))); is {
				return unknown
			}
		}
	}
	return nil
}
