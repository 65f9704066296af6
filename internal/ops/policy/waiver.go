package policy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

const (
	askSimulates rpc.Procedure[struct{}, bool] = "policy.simulates"
	// askAgainAfter is how soon a relay learns that a voter has gained or lost its simulator.
	askAgainAfter = 10 * time.Second
)

// Waiver lets a relay with no simulator take blocks on trust only if a quorum of voters does too.
// Every relay serves what one has taken, so otherwise one member's setting would decide for all. It is safe for concurrent use.
type Waiver struct {
	self      roster.RelayID
	simulates bool
	peers     rpc.Peers
	members   func() *roster.Roster

	// trusts has each voter's last word, which outlasts a silence.
	trusts sync.Map
	// settled is set once the waiver is given, or the voters have had their time to give it.
	settled atomic.Bool
	// due is raised when there may be a voter to ask.
	due wait.Signal
}

// NewWaiver also tells peers whether this relay has a simulator.
func NewWaiver(self roster.RelayID, simulates bool, peers rpc.Peers, members func() *roster.Roster) *Waiver {
	w := &Waiver{self: self, simulates: simulates, peers: peers, members: members, due: wait.NewSignal()}
	w.trusts.Store(self, !simulates)
	w.settled.Store(simulates)
	askSimulates.Handle(peers, func(context.Context, roster.RelayID, struct{}) (bool, error) { return simulates, nil })
	return w
}

// IsGiven reports whether a quorum of voters is known to have no simulator. It never waits.
func (w *Waiver) IsGiven() bool {
	return w.members().IsQuorum(func(id roster.RelayID) bool {
		trusts, _ := w.trusts.Load(id)
		return trusts == true
	})
}

// IsSettled is false only just after a start, when a bid should wait and not be refused.
func (w *Waiver) IsSettled() bool { return w.settled.Load() }

// Await returns once a bid need wait no longer.
func (w *Waiver) Await(ctx context.Context) {
	for ok := true; ok && !w.IsSettled() && !w.IsGiven(); {
		ok = wait.For(ctx, firstPause/5)
	}
}

// MembersChanged has any new voters asked. It never waits.
func (w *Waiver) MembersChanged() { w.due.Raise() }

// Run asks each voter apart, so that a dead one holds up no bid.
func (w *Waiver) Run(ctx context.Context) {
	if w.simulates {
		return
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	var busy sync.Map
	defer w.settled.Store(true)
	for ok, began := true, time.Now(); ok; ok = wait.For(ctx, firstPause) && (!w.IsSettled() || w.due.Await(ctx, askAgainAfter)) {
		if !w.IsSettled() && (w.IsGiven() || time.Since(began) > survey.Patience) {
			w.settled.Store(true)
		}
		for _, id := range w.members().AllVoters() {
			if _, asked := busy.LoadOrStore(id, nil); !asked && id != w.self {
				calls.Go(func() { w.ask(ctx, id); busy.Delete(id); w.due.Raise() })
			}
		}
	}
}

func (w *Waiver) ask(ctx context.Context, id roster.RelayID) {
	call, cancel := context.WithTimeout(ctx, survey.Patience)
	defer cancel()
	if simulates, err := askSimulates.Call(call, w.peers, id, struct{}{}); err == nil {
		w.trusts.Store(id, !simulates)
		wait.For(ctx, askAgainAfter)
	} else if w.IsGiven() {
		wait.For(ctx, askAgainAfter)
	}
}
