package beacon

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// openSlots is how many proposal slots a view covers.
	openSlots = 3
	// maxParents bounds one slot's openings. The one announced longest ago goes.
	maxParents = 8
	// lookahead is how many slots past the present one a node may announce.
	lookahead = 2
)

// feed is what one node has said. It does no I/O.
type feed struct {
	node      *node
	connected bool
	problem   string
	// socket is that of the latest stream whose events have been read.
	socket atomic.Pointer[eventSocket]
	// curious wakes the lookups.
	curious wait.Signal
	// gossipProblem says why FollowGossip cannot listen to the node.
	gossipProblem string

	// schedule is nil until the node's spec has been read.
	schedule *eth.Schedule
	// horizon is the furthest slot that this relay's clock allows to be on sale.
	horizon auction.Slot

	forks  *forkChoice
	latest auction.Slot
	// announced is in order of last announcement. An entry's Proposer is zero
	// until the key for its index is found.
	announced []eth.Attributes
	duties    []Duty

	// joined is the slot that was on sale when the stream last opened. The node may have moved its
	// head unheard up to then, so it is asked about the parents of peers' auctions, once each.
	joined auction.Slot
	asked  []auction.Hash
}

func newFeed(node *node) *feed {
	return &feed{node: node, curious: wait.NewSignal(), horizon: math.MaxUint64, forks: newForkChoice(), problem: "not connected yet"}
}

// apply takes in one event.
func (f *feed) apply(network *eth.Network, topic string, data []byte) error {
	switch topic {
	case "head":
		var e headEvent
		if err := json.Unmarshal(data, &e); err != nil {
			return err
		}
		f.forks.onHead(auction.Hash(e.Block), e.Slot)
	case "chain_reorg":
		var e reorgEvent
		if err := json.Unmarshal(data, &e); err != nil {
			return err
		}
		f.forks.onReorg(auction.Hash(e.Old), auction.Hash(e.New), e.Slot)
	case "payload_attributes":
		var e attributesEvent
		if err := json.Unmarshal(data, &e); err != nil {
			return err
		}
		if e.Data.Slot > max(f.horizon, f.forks.headSlot()+lookahead) {
			return nil // both the clock and the node's own head say that it is wrong
		}
		if err := f.checkFork(network, e.Data.Slot, e.Version); err != nil {
			return err
		}
		if network.InGloas(e.Data.Slot) {
			e.Data.ParentNumber = 0 // or a client that still sends it would open an auction of its own
		}
		f.announce(e.attributes())
	}
	return nil
}

// knownLabels are those of the forks up to Gloas, in order.
var knownLabels = []string{"deneb", eth.Electra.String(), eth.Fulu.String(), eth.Gloas.String()}

// checkFork lets an event carry an earlier fork's label, since some clients take it from
// the parent's state. A node that has really missed the fork shows that in its spec.
func (f *feed) checkFork(network *eth.Network, slot auction.Slot, label string) error {
	fork, err := network.ForkAt(slot)
	if err != nil {
		return err
	}
	if !slices.Contains(knownLabels[:slices.Index(knownLabels, fork.String())+1], strings.ToLower(label)) {
		return auction.Refuse(auction.UnknownFork, "slot %d is in fork %.32q, but the spec says %s: upgrade Tollgate, or the other beacon nodes", slot, label, fork)
	}
	if s, epoch := f.schedule, network.Epoch(slot); s != nil && (fork == eth.Fulu && epoch < s.FuluEpoch || fork == eth.Gloas && epoch < s.GloasEpoch) {
		return auction.Refuse(auction.UnknownFork, "its spec does not have slot %d in %s, as the other nodes' do: upgrade it", slot, fork)
	}
	return nil
}

// isAhead reports whether the node is further on than the clock allows. Either may be the one that is wrong.
func (f *feed) isAhead() bool { return f.latest > f.horizon }

func (f *feed) announce(a eth.Attributes) {
	if f.isAhead() && a.Slot+openSlots <= f.latest { // it has come back to the present
		f.latest, f.announced = 0, nil
	}
	f.latest = max(f.latest, a.Slot)
	f.forks.onAttributes(a.ParentRoot, a.ParentNumber)
	a.Proposer = f.keyOf(a.ProposerIndex)
	f.announced = slices.DeleteFunc(f.announced, func(old eth.Attributes) bool {
		return old.Key() == a.Key() && old.ParentRoot == a.ParentRoot
	})
	f.announced = append(f.announced, a)

	parents := 0
	for i, old := range slices.Backward(f.announced) {
		if old.Slot == a.Slot {
			parents++
		}
		if old.Slot+openSlots <= f.latest || old.Slot == a.Slot && parents > maxParents {
			f.announced = slices.Delete(f.announced, i, i+1)
		}
	}
}

// disowns reports whether the node now builds the slot on the same beacon block but another execution
// block. From Gloas on that happens when the parent's payload arrives, or is found to be withheld.
func (f *feed) disowns(a *eth.Attributes) bool {
	for _, later := range slices.Backward(f.announced) {
		if later.Slot == a.Slot && later.ParentRoot == a.ParentRoot {
			return later.ParentHash != a.ParentHash
		}
	}
	return false
}

// keyOf returns zero if no duty or opening names the validator.
func (f *feed) keyOf(index uint64) auction.PublicKey {
	if i := slices.IndexFunc(f.duties, func(d Duty) bool { return d.Index == index }); i >= 0 {
		return f.duties[i].Proposer
	}
	if i := slices.IndexFunc(f.announced, func(a eth.Attributes) bool { return a.ProposerIndex == index }); i >= 0 {
		return f.announced[i].Proposer
	}
	return auction.PublicKey{}
}

// missingKey names a proposer whose key has to be looked up.
func (f *feed) missingKey() (index uint64, missing bool) {
	for _, a := range slices.Backward(f.announced) {
		if a.Proposer == (auction.PublicKey{}) {
			return a.ProposerIndex, true
		}
	}
	return 0, false
}

func (f *feed) learnKey(index uint64, key auction.PublicKey) {
	for i := range f.announced {
		if f.announced[i].ProposerIndex == index {
			f.announced[i].Proposer = key
		}
	}
}

// stuckBefore reports whether the node's last word came before a slot could be on sale.
func (f *feed) stuckBefore(slot auction.Slot) bool {
	return f.latest != 0 && f.latest < slot && f.forks.headSlot()+1 < slot
}

// ranked orders feeds by whom to believe: those connected, then those that agree with
// the clock, then those furthest on, then as configured.
func ranked(feeds []*feed) []*feed {
	progress := func(f *feed) auction.Slot {
		switch {
		case !f.connected:
			return 0
		case f.latest == 0:
			return 1
		case f.isAhead():
			return 2
		}
		return 3 + f.latest
	}
	return slices.SortedStableFunc(slices.Values(feeds), func(a, b *feed) int { return cmp.Compare(progress(b), progress(a)) })
}

// viewOf merges the feeds. Any of them can open an auction, and the best one
// that knows of it says whether it is abandoned. If none does, the best of all
// says so, unless it is stuck in an earlier slot. Of the live attributes for one
// slot and parent, only the best feed's latest count, so that a node can correct itself.
func viewOf(feeds []*feed, hearsay map[auction.Key]auction.Hash) (view auction.FeedView) {
	var latest auction.Slot
	feeds = ranked(feeds)
	for _, f := range feeds {
		view.Connected = view.Connected || f.connected
		if !f.isAhead() || feeds[0].isAhead() {
			latest = max(latest, f.latest)
		}
	}
	seen, live := map[auction.Key]bool{}, map[auction.Key]bool{}
	for _, f := range feeds {
		for _, a := range slices.Backward(f.announced) {
			opening := a.Opening()
			if seen[opening.Key] || a.Slot+openSlots <= latest || a.Slot > latest || a.Proposer == (auction.PublicKey{}) {
				continue
			}
			seen[opening.Key] = true
			switch {
			case f.forks.isOrphaned(a.ParentRoot), f.disowns(&a):
				view.Abandoned = append(view.Abandoned, opening.Key)
			case live[a.Key()]:
				continue
			default:
				live[a.Key()] = true
			}
			view.Openings = append(view.Openings, opening)
		}
	}
	feeds[0].judgeHearsay(&view, hearsay, seen)
	slices.SortFunc(view.Openings, func(a, b auction.Opening) int { return a.Key.Compare(b.Key) })
	slices.SortFunc(view.Abandoned, auction.Key.Compare)
	slices.SortFunc(view.OnChain, auction.Key.Compare)
	return view
}
