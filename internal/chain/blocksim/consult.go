package blocksim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// Nodes may differ by design on what a block must pay or whom it may serve, so they are asked in the operator's order.
// A node with a wrong state refuses every block, but could not arrive at a block's own roots by mistake. So any
// other refusal stands only if no other node passes the block in time.

// A node has objectionTime to contradict another. One that is resting has only restingTime, unless it answers a ping by then.
const objectionTime, restingTime = timeout / 2, 250 * time.Millisecond

// question is a block that a node has yet to answer.
type question struct {
	rest
	node    int
	askedAt time.Time
	pinged  bool
}

// opinion is one node's on a block.
type opinion struct {
	*question
	verdict *rpcError
	err     error
}

// hearing is one block's way through several nodes.
type hearing struct {
	*Simulator
	fork     eth.Fork
	request  body
	asked    int
	awaited  []*question
	opinions chan opinion
	pings    chan *question
	// decided is the earliest node's pass or refusal by rule, and refused the first of any other refusals.
	decided, refused *opinion
	refusedAt        time.Time
	failure          error
}

// consult returns the verdict against a block, or nil if it is good. It calls stepAside when only a second opinion is left.
func (s *Simulator) consult(ctx context.Context, fork eth.Fork, request body, stepAside func()) (*rpcError, error) {
	if len(s.urls) <= 1 {
		// A lone node gets a second try only if it has failed. One that is silent is still running the block.
		return hedge.First(ctx, []int{0, 1}[:2*len(s.urls)], 2*timeout, func(ctx context.Context, _ int) (*rpcError, error) {
			return s.judge(ctx, 0, request)
		})
	}
	h := &hearing{Simulator: s, fork: fork, request: request, opinions: make(chan opinion, len(s.urls)), pings: make(chan *question, len(s.urls))}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.run(ctx, stepAside)
	return h.conclude()
}

// run gathers opinions until no more are needed or can be waited for.
func (h *hearing) run(ctx context.Context, stepAside func()) {
	for late := h.askNext(ctx); len(h.awaited) > 0; {
		select {
		case o := <-h.opinions:
			if o.err != nil && ctx.Err() != nil {
				continue // it was cut short
			}
			h.standings[o.node].answered()
			h.note(o)
			if late = h.askNext(ctx); o.err == nil && len(h.awaited) > 0 {
				stepAside()
			}
		case q := <-h.pings:
			q.rest, q.pinged = rest{}, true
		case <-late:
			late = h.askNext(ctx)
		case <-h.closing():
			for _, q := range h.awaited {
				h.standings[q.node].missed(q)
			}
			return
		case <-ctx.Done():
			h.failure = ctx.Err() // the block may be what is slow, so no node is marked
			return
		}
	}
}

func (h *hearing) note(o opinion) {
	switch {
	case o.err != nil:
		h.failure = o.err
	case h.decided != nil && o.node > h.decided.node:
	case o.verdict == nil || o.verdict.isByRule():
		h.decided = &o
	case h.refused == nil:
		h.refused, h.refusedAt = &o, time.Now()
	}
	// Only an earlier node can overrule a decision.
	h.awaited = slices.DeleteFunc(h.awaited, func(q *question) bool { return q == o.question || h.decided != nil && q.node > h.decided.node })
}

// closing fires when every awaited node has had its time to contradict the opinion that there is.
func (h *hearing) closing() <-chan time.Time {
	if h.decided == nil && h.refused == nil {
		return nil
	}
	wait := time.Nanosecond
	for _, q := range h.awaited {
		from, allowed := q.askedAt, objectionTime
		if h.decided == nil && h.refusedAt.After(from) {
			from = h.refusedAt
		}
		if q.resting {
			allowed = restingTime
		}
		wait = max(wait, time.Until(from.Add(allowed)))
	}
	return time.After(wait)
}

// askNext asks the next node, and goes on while they are resting. It returns when the last will be late.
func (h *hearing) askNext(ctx context.Context) (late <-chan time.Time) {
	for h.decided == nil && h.asked < len(h.urls) {
		q := &question{node: h.asked, askedAt: time.Now(), rest: h.standings[h.asked].next()}
		h.asked, h.awaited = h.asked+1, append(h.awaited, q)
		go func() {
			verdict, err := h.judge(ctx, q.node, h.request)
			h.opinions <- opinion{q, verdict, err}
		}()
		if !q.resting {
			return time.After(patience)
		}
		if !q.stuck {
			go func() {
				if _, answered := errors.AsType[*rpcError](h.call(ctx, h.urls[q.node], emptyCall(h.fork))); answered {
					h.pings <- q
				}
			}()
		}
	}
	return nil
}

func (h *hearing) conclude() (*rpcError, error) {
	switch {
	case h.decided != nil && h.decided.verdict != nil:
		return h.decided.verdict, nil
	case h.decided != nil && h.refused != nil:
		h.logger.Warn("a simulator passed a block that another refused", "simulator", h.decided.node+1, "refusal", h.refused.verdict.Message)
		return nil, nil
	case h.decided != nil:
		return nil, nil
	case h.refused != nil:
		return h.refused.verdict, nil
	}
	return nil, h.failure
}
