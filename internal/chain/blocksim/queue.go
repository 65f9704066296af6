package blocksim

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/turns"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

// After deskSilence without a word from the region's desk, a bid goes by this relay's own.
const deskSilence = 4 * turns.Refresh

var errBusy = auction.Refuse(auction.Overloaded, "the block simulator is busy")

// Queue has a relay's blocks run in their turn among those of its region. It is safe for concurrent use.
type Queue struct {
	simulator *Simulator
	// name is that of the first node, whose line it joins. Verdicts are shared only between relays with the same judges.
	name   auction.Hash
	judges []string
	self   roster.RelayID
	peers  rpc.Peers
	voters func(auction.Slot) []roster.RelayID
	desk   *desk
	news   news
}

// NewQueue takes turns at the desk of the first of the region's voters. With a nil simulator it only keeps a desk for others.
func NewQueue(simulator *Simulator, self roster.RelayID, peers rpc.Peers, voters func(auction.Slot) []roster.RelayID) *Queue {
	q := &Queue{simulator: simulator, self: self, peers: peers, voters: voters, desk: newDesk(peers), news: news{
		valid: map[auction.Hash]*auction.Bid{}, leading: map[auction.Key]*auction.Bid{}, waiting: map[*Block]context.CancelCauseFunc{},
	}}
	if simulator != nil {
		machine, _ := os.Hostname() // without it, machines only share a line that they need not
		q.name = nameOf(simulator.urls[0], machine)
		for _, address := range simulator.urls {
			node, _ := url.Parse(address) // the config has been validated
			q.judges = append(q.judges, node.Redacted())
		}
	}
	return q
}

// nameOf is the same at the relays that mean the same node. It leaves out the parts of a URL that may be secret.
func nameOf(address, machine string) auction.Hash {
	node, _ := url.Parse(address) // the config has been validated
	if host := node.Hostname(); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		machine = ""
	}
	return sha256.Sum256(fmt.Appendln(nil, machine, node.Host))
}

// Validate is the simulator's, once it is the bid's turn. A bid that is beaten first is refused as Outbid, unrun.
func (q *Queue) Validate(ctx context.Context, block Block) error {
	t := q.newTurn(block)
	progress, err := t.await(ctx, &block)
	switch {
	case progress.Verdict.Passed:
		tell(block.Passed)
		return nil
	case errors.Is(err, errPassedElsewhere):
		return nil
	case errors.Is(err, replication.Outbid):
		return replication.Outbid
	case progress.Verdict.Objection != "":
		return auction.Refuse(auction.SimulationFailed, "%s", progress.Verdict.Objection).Because(progress.Verdict.Cause)
	case err != nil || progress.Stage == turns.Ended:
		return errBusy
	}
	q.simulator.logger.Debug("simulating", "block", block.Bid.Rank.BlockHash.String(), "believed", block.Believed)
	updates := make(chan turns.Progress, 2)
	go t.hold(context.WithoutCancel(ctx), updates)
	tell(block.Started)
	// A node goes on with a block whose caller has left, so one that is beaten now still keeps its place.
	err = q.simulator.validate(ctx, block, sync.OnceFunc(func() { updates <- turns.Progress{Stage: turns.Aside} }))
	verdict := turns.Verdict{Passed: err == nil}
	if refusal, is := errors.AsType[*auction.Refusal](err); is && refusal.Code == auction.SimulationFailed {
		verdict.Objection, verdict.Cause = refusal.Detail, refusal.Cause
	}
	updates <- turns.Progress{Stage: turns.Ended, Verdict: verdict}
	if verdict.Passed {
		tell(block.Passed)
	}
	return err
}

func tell(listener func()) {
	if listener != nil {
		listener()
	}
}

// turn is one bid's dealings with a desk.
type turn struct {
	*Queue
	ticket turns.Ticket
	at     roster.RelayID
}

func (q *Queue) newTurn(block Block) *turn {
	bid := block.Bid
	question := fmt.Appendln(nil, bid.ID, block.ParentRoot, block.RegisteredGasLimit, block.Wallet, q.judges)
	t := &turn{Queue: q, at: q.self, ticket: turns.Ticket{
		ID:       rand.Uint64(), //nolint:gosec // only needs to differ
		Question: sha256.Sum256(question), Key: bid.Key, Rank: bid.Rank, Gas: block.GasUsed, Network: block.Network, Lane: turns.LaneOf(block.Believed, block.Listed),
		Replaceable: bid.Replaceable(),
	}}
	if voters := q.voters(bid.Key.Slot); len(voters) > 0 {
		t.at = voters[0]
	}
	return t
}

// await returns when the bid no longer waits, or with the reason why it need not or cannot.
func (t *turn) await(ctx context.Context, block *Block) (turns.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, turns.WaitLimit)
	defer cancel()
	ctx, stop := t.news.watch(ctx, block)
	defer stop()
	for ctx.Err() == nil {
		progress, err := t.tell(ctx, t.at, turns.Progress{})
		if err == nil && progress.Stage != turns.Waiting {
			return progress, nil
		} else if err == nil && ctx.Err() == nil {
			continue
		}
		t.notify(context.WithoutCancel(ctx), turns.Progress{Stage: turns.Ended})
		if t.at == t.self && ctx.Err() == nil {
			return turns.Progress{}, err
		}
		t.at = t.self
	}
	return turns.Progress{}, context.Cause(ctx)
}

// hold keeps the bid's place until its run has ended.
func (t *turn) hold(ctx context.Context, updates <-chan turns.Progress) {
	for progress := (turns.Progress{Stage: turns.Running}); progress.Stage != turns.Ended; t.notify(ctx, progress) {
		select {
		case progress = <-updates:
		case <-time.After(turns.Refresh):
		}
	}
}

// notify needs no answer, since a desk drops a ticket that it stops hearing of.
func (t *turn) notify(ctx context.Context, progress turns.Progress) {
	desk := t.at
	go func() { _, _ = t.tell(ctx, desk, progress) }()
}

func (t *turn) tell(ctx context.Context, desk roster.RelayID, progress turns.Progress) (turns.Progress, error) {
	r := report{Simulator: t.name, Ticket: t.ticket, Progress: progress}
	if desk == t.self {
		return t.desk.answer(ctx, t.self, r)
	}
	ctx, cancel := context.WithTimeout(ctx, deskSilence)
	defer cancel()
	return reportTurn.Call(ctx, t.peers, desk, r)
}
