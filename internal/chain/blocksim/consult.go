package blocksim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
)

// Nodes may differ by design on what a block must pay or whom it may serve, so they are asked in the operator's order.
// A node with a wrong state refuses every block, but could not arrive at a block's own roots by mistake. So any
// other refusal stands only if no other node passes the block in time.

const (
	// objectionTime is how long a node has to contradict another.
	objectionTime = timeout / 2
	// A node that has been silent while another answered has only restingTime to overrule a pass. After restTime one block gives it the full time again.
	restingTime, restTime = 250 * time.Millisecond, time.Second
)

var errUnchecked = errors.New("one refused the block, and the other is not answering")

// standings has, for each node that is resting, when it is next given its full time.
type standings struct {
	mu      sync.Mutex
	retryAt []time.Time
}

func (s *standings) set(node int, retryAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retryAt[node] = retryAt
}

// rests reports whether a node is resting, as far as one more block is concerned.
func (s *standings) rests(node int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, retryAt := time.Now(), s.retryAt[node]
	if !retryAt.IsZero() && !now.Before(retryAt) {
		s.retryAt[node] = now.Add(timeout) // other blocks go by this one's result
	}
	return now.Before(retryAt)
}

// opinion is one node's on a block.
type opinion struct {
	node    int
	verdict *rpcError
	err     error
}

// hearing is one block's way through several nodes.
type hearing struct {
	*Simulator
	request body
	asked   int
	// awaited have yet to answer, and expected are those of them that are not resting.
	awaited, expected []int
	opinions          chan opinion
	// refused is the first refusal that is not final.
	passed, refused *opinion
	failure         error
}

// consult returns the verdict against a block, or nil if it is good. When only a second opinion is left
// it calls stepAside, which reports whether the block has given up its place.
func (s *Simulator) consult(ctx context.Context, request body, stepAside func() bool) (*rpcError, error) {
	if len(s.urls) <= 1 {
		// A lone node gets a second try, and longer for its first, since doubling a slow node's work makes it slower.
		return hedge.First(ctx, []int{0, 1}[:2*len(s.urls)], timeout/2, func(ctx context.Context, _ int) (*rpcError, error) {
			return s.judge(ctx, 0, request)
		})
	}
	h := &hearing{Simulator: s, request: request, opinions: make(chan opinion, len(s.urls))}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if ruling := h.run(ctx, stepAside); ruling != nil {
		return ruling, nil
	}
	return h.conclude()
}

// run gathers opinions until no more are needed or can be waited for. It returns a verdict that is final, if one comes.
func (h *hearing) run(ctx context.Context, stepAside func() bool) *rpcError {
	start, aside := time.Now(), false
	var closing <-chan time.Time
	for late := h.askNext(ctx); len(h.awaited) > 0 && (h.passed == nil || h.awaited[0] < h.passed.node); {
		if h.passed == nil && h.refused != nil && !aside && len(h.expected) == 0 {
			h.refused, h.failure = nil, errUnchecked // or a few invalid blocks would hold every place
			return nil
		}
		select {
		case o := <-h.opinions:
			if o.err != nil && ctx.Err() != nil {
				continue // it was cut short
			}
			answered := func(node int) bool { return node == o.node }
			h.awaited, h.expected = slices.DeleteFunc(h.awaited, answered), slices.DeleteFunc(h.expected, answered)
			h.standings.set(o.node, time.Time{})
			switch {
			case o.err != nil:
				h.failure = o.err
			case o.verdict == nil:
				h.passed, closing = &o, time.After(max(time.Until(start.Add(h.timeToOverrule(o.node))), time.Nanosecond))
				stepAside()
			case o.verdict.isByRule():
				return o.verdict
			case h.refused == nil:
				if h.refused = &o; h.passed == nil {
					closing, aside = time.After(objectionTime), stepAside()
				}
			}
			late = h.askNext(ctx)
		case <-late:
			late = h.askNext(ctx)
		case <-closing:
			for _, node := range h.expected {
				h.standings.set(node, time.Now().Add(restTime))
			}
			return nil
		case <-ctx.Done():
			h.failure = ctx.Err() // the block may be what is slow, so no node is marked
			return nil
		}
	}
	return nil
}

func (h *hearing) timeToOverrule(node int) time.Duration {
	if len(h.expected) > 0 && h.expected[0] < node {
		return objectionTime
	}
	return restingTime
}

// askNext asks the next node, and goes on while they are resting. It returns when the last will be late.
func (h *hearing) askNext(ctx context.Context) (late <-chan time.Time) {
	for h.passed == nil && h.asked < len(h.urls) {
		node := h.asked
		h.asked, h.awaited = node+1, append(h.awaited, node)
		resting := h.standings.rests(node)
		go func() {
			verdict, err := h.judge(ctx, node, h.request)
			h.opinions <- opinion{node, verdict, err}
		}()
		if !resting {
			h.expected = append(h.expected, node)
			return time.After(patience)
		}
	}
	return nil
}

func (h *hearing) conclude() (*rpcError, error) {
	switch {
	case h.passed != nil && h.refused != nil:
		h.logger.Warn("a simulator passed a block that another refused", "simulator", h.passed.node+1, "refusal", h.refused.verdict.Message)
		return nil, nil
	case h.passed != nil:
		return nil, nil
	case h.refused != nil:
		return h.refused.verdict, nil
	}
	return nil, h.failure
}
