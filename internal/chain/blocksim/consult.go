package blocksim

import (
	"context"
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
	// restTime is how long a node that has been silent is passed over, before one block tries it again.
	restTime = time.Second
)

// standings has, for each node that has lately been silent, when it is next tried.
type standings struct {
	mu      sync.Mutex
	retryAt []time.Time
}

func (s *standings) set(node int, retryAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retryAt[node] = retryAt
}

// next takes from a list the first node that is not resting, if there is one.
func (s *standings) next(unasked *[]int) (node int, resting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	at := slices.IndexFunc(*unasked, func(node int) bool { return !now.Before(s.retryAt[node]) })
	resting, at = at < 0, max(at, 0)
	if node = (*unasked)[at]; !resting && !s.retryAt[node].IsZero() {
		s.retryAt[node] = now.Add(timeout) // other blocks go by this one's result
	}
	*unasked = slices.Delete(*unasked, at, at+1)
	return node, resting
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
	request          body
	unasked, awaited []int
	opinions         chan opinion
	// refused is the first refusal that is not final.
	passed, refused *opinion
	failure         error
}

// consult returns the verdict against a block, or nil if it is good. It calls refused at most once, when only a second opinion is left.
func (s *Simulator) consult(ctx context.Context, request body, refused func()) (*rpcError, error) {
	if len(s.urls) <= 1 {
		// A lone node gets a second try, and longer for its first, since doubling a slow node's work makes it slower.
		return hedge.First(ctx, []int{0, 1}[:2*len(s.urls)], timeout/2, func(ctx context.Context, _ int) (*rpcError, error) {
			return s.judge(ctx, 0, request)
		})
	}
	h := &hearing{Simulator: s, request: request, opinions: make(chan opinion, len(s.urls))}
	for node := range s.urls {
		h.unasked = append(h.unasked, node)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if ruling := h.run(ctx, refused); ruling != nil {
		return ruling, nil
	}
	return h.conclude()
}

// run gathers opinions until no more are needed or can be waited for. It returns a verdict that is final, if one comes.
func (h *hearing) run(ctx context.Context, refused func()) *rpcError {
	start := time.Now()
	var closing <-chan time.Time
	for late := h.askNext(ctx); len(h.awaited) > 0 && (h.passed == nil || slices.Min(h.awaited) < h.passed.node); {
		select {
		case o := <-h.opinions:
			if o.err != nil && ctx.Err() != nil {
				continue // it was cut short
			}
			h.awaited = slices.DeleteFunc(h.awaited, func(node int) bool { return node == o.node })
			h.standings.set(o.node, time.Time{})
			switch {
			case o.err != nil:
				h.failure = o.err
			case o.verdict == nil:
				h.passed, closing = &o, time.After(time.Until(start.Add(objectionTime)))
			case o.verdict.isByRule():
				return o.verdict
			case h.refused == nil:
				if h.refused = &o; h.passed == nil {
					closing = time.After(objectionTime)
					refused()
				}
			}
			late = h.askNext(ctx)
		case <-late:
			late = h.askNext(ctx)
		case <-closing:
			h.giveUp()
			return nil
		case <-ctx.Done():
			if h.failure = ctx.Err(); time.Since(start) > objectionTime {
				h.giveUp()
			}
			return nil
		}
	}
	return nil
}

// askNext asks one more node, and returns when that will be late. A refusal does not wait for a node that has
// lately been silent, or a few invalid blocks would hold every place.
func (h *hearing) askNext(ctx context.Context) (late <-chan time.Time) {
	if h.passed != nil || len(h.unasked) == 0 {
		return nil
	}
	node, resting := h.standings.next(&h.unasked)
	if resting && h.refused != nil {
		return nil
	}
	h.awaited = append(h.awaited, node)
	go func() {
		verdict, err := h.judge(ctx, node, h.request)
		h.opinions <- opinion{node, verdict, err}
	}()
	return time.After(patience)
}

func (h *hearing) giveUp() {
	for _, node := range h.awaited {
		h.standings.set(node, time.Now().Add(restTime))
	}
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
