package beacon

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
)

// maxKeys bounds the proposers' keys that are kept from look-ups.
const maxKeys = 8

var (
	errNew            = errors.New("not connected yet")
	errWrongTimestamp = errors.New("their timestamp is not their slot's")
)

// feed is one node, and what it has said.
type feed struct {
	*feeds.Feed
	node    *node
	problem string
	// socket is that of the latest stream whose events have been read.
	socket atomic.Pointer[eventSocket]
	// curious wakes the lookups, unsure the questions about payloads, denied the borrowing of headers, and missed the recall of an auction.
	curious, unsure, denied, missed wait.Signal
	// gossipProblem says why the node's proposer preferences are not heard.
	gossipProblem string

	// schedule is nil until the node's spec has been read.
	schedule   *eth.Schedule
	scheduleAt time.Time
	// unfit says why the node is not known to be on our chain and in sync.
	unfit error
	// ailment says why it is Ailing.
	ailment error

	// lookedUp has the proposers that the duties lacked.
	duties, lookedUp []Duty
	// believed is the last that it gave while it was followed. It is doubted if the chain has changed branch since it was asked for.
	believed reading
	doubted  bool
	// rebranched is set when the next epoch's duties may have changed, and dutiesDue has them read at once.
	rebranched bool
	dutiesDue  wait.Signal
	decider    string
}

func newFeed(node *node) *feed {
	return &feed{
		Feed: feeds.New(), node: node, problem: errNew.Error(), unfit: errNew,
		curious: wait.NewSignal(), unsure: wait.NewSignal(), denied: wait.NewSignal(), missed: wait.NewSignal(), dutiesDue: wait.NewSignal(),
	}
}

func (f *feed) wakeLookUps() {
	f.curious.Raise()
	f.unsure.Raise()
	f.missed.Raise()
}

func (f *feed) rebranch() {
	f.rebranched, f.doubted = true, true
	f.dutiesDue.Raise()
}

// apply takes in one event.
func (f *feed) apply(network *eth.Network, topic string, data []byte) error {
	switch topic {
	case "head":
		var e headEvent
		if err := json.Unmarshal(data, &e); err != nil {
			return err
		}
		f.OnHead(auction.Hash(e.Block), e.Slot)
		if f.decider != "" && e.Decider != f.decider {
			f.rebranch()
		}
		f.decider = e.Decider
	case "chain_reorg":
		var e reorgEvent
		if err := json.Unmarshal(data, &e); err != nil {
			return err
		}
		f.OnReorg(auction.Hash(e.Old), auction.Hash(e.New), e.Slot, e.Depth)
		f.rebranch()
	case "payload_attributes":
		var e attributesEvent
		if err := json.Unmarshal(data, &e); err != nil || f.IsStray(e.Data.Slot) {
			return err
		}
		if err := f.checkFork(network, e.Data.Slot, e.Version); err != nil {
			return err
		}
		return f.announce(network, e.attributes())
	}
	return nil
}

func (f *feed) announce(network *eth.Network, a eth.Attributes) error {
	if network.InGloas(a.Slot) {
		a.ParentNumber = 0 // or a client that still sends it would open an auction of its own
	}
	if start := network.SlotStart(a.Slot).Unix(); a.Timestamp != uint64(start) { //nolint:gosec // after genesis
		return fmt.Errorf("%w: slot %d starts at %d, not %d", errWrongTimestamp, a.Slot, start, a.Timestamp)
	}
	a.Proposer = f.keyOf(network, a.Slot, a.ProposerIndex)
	f.Announce(feeds.Announcement{Opening: a.Opening(), Root: a.ParentRoot, Number: a.ParentNumber})
	return nil
}

// reopen notes a gap in the node's events.
func (f *feed) reopen(now auction.Slot) {
	f.Connected, f.rebranched = false, true
	f.Opened(now)
}

// checkFork lets an event carry an earlier fork's label, since some clients take it from
// the parent's state. A node that has really missed the fork shows that in its spec.
func (f *feed) checkFork(network *eth.Network, slot auction.Slot, label string) error {
	fork, err := network.ForkAt(slot)
	if err != nil {
		return err
	}
	if named, err := eth.ParseFork(label); named > fork || err != nil && !strings.EqualFold(label, "deneb") {
		return auction.Refuse(auction.UnknownFork, "slot %d is in fork %.32q, but the spec says %s: upgrade Tollgate, or the other beacon nodes", slot, label, fork)
	}
	if f.schedule != nil && fork > eth.Electra && network.Epoch(slot) < f.schedule.Start(fork) {
		return auction.Refuse(auction.UnknownFork, "its spec does not have slot %d in %s, as the other nodes' do: upgrade it", slot, fork)
	}
	return nil
}

// keyOf returns zero if the validator's key is not known for a slot. Izar changes them all.
func (f *feed) keyOf(network *eth.Network, slot auction.Slot, index uint64) auction.PublicKey {
	for _, duty := range slices.Concat(f.duties, f.lookedUp) {
		if duty.Index == index && network.IsKeyOf(slot, duty.Proposer) {
			return duty.Proposer
		}
	}
	return auction.PublicKey{}
}

// name completes attributes that were announced before their proposer's key was known.
func (f *feed) name(a eth.Attributes, proposer auction.PublicKey) {
	unnamed := a.Opening().Key
	a.Proposer = proposer
	f.Name(unnamed, a.Opening())
	f.lookedUp = append(f.lookedUp[max(len(f.lookedUp)+1-maxKeys, 0):], Duty{Index: a.ProposerIndex, Proposer: proposer})
}

// ranked orders feeds by whom to believe, and then as configured.
func ranked(all []*feed) []*feed {
	return slices.SortedStableFunc(slices.Values(all), func(a, b *feed) int { return feeds.Compare(a.Feed, b.Feed) })
}
