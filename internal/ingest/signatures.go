package ingest

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Each replacement's signature waits for its stream's turn, and thousands of streams would keep the best bid waiting behind them all.
// So a turn also checks the best that wait, in one batch, which halves the cost of each.

// batchSize is as many as take about 5 ms.
const batchSize = 8

// signatures are the checks that wait.
type signatures struct {
	mu sync.Mutex
	// waiting has the best last.
	waiting []*signatureCheck
}

// signer is what they know of one stream.
type signer struct {
	// best is its highest offer in its latest slot. Any later one may lower that, and is as urgent.
	best worth
	// failed is set once it has sent a bad signature, which spoils a batch. It is then checked alone.
	failed bool
}

type worth struct {
	slot  auction.Slot
	value auction.Value
}

func (w worth) compare(other worth) int {
	return cmp.Or(cmp.Compare(w.slot, other.slot), bytes.Compare(w.value[:], other.value[:]))
}

type signatureCheck struct {
	trace    eth.SignedTrace
	worth    worth
	alone    bool
	taken    bool
	stopWait func()
	verdict  chan error
}

// verify checks a trace in its sender's turn or an earlier one. It refuses if none has come before ctx ends.
func (s *signatures) verify(ctx context.Context, turns *web.Queue, client web.Client, from *signer, trace eth.SignedTrace, network *eth.Network) error {
	ctx, stopWait := context.WithCancel(ctx)
	defer stopWait()
	own := &signatureCheck{trace: trace, stopWait: stopWait, verdict: make(chan error, 1)}
	s.add(own, from)
	late := turns.Run(ctx, client, func() error {
		verifyAll(s.takeBatch(own), network)
		return nil
	})
	s.mu.Lock()
	missed := s.take(own)
	if s.mu.Unlock(); missed {
		return late
	}
	verdict := <-own.verdict
	s.mu.Lock()
	defer s.mu.Unlock()
	from.failed = from.failed || verdict != nil
	return verdict
}

func (s *signatures) add(c *signatureCheck, from *signer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.worth, c.alone = worth{c.trace.Key().Slot, c.trace.Value}, from.failed
	if c.worth.slot != from.best.slot || c.worth.compare(from.best) > 0 {
		from.best = c.worth
	}
	if c.worth = from.best; !c.alone {
		at, _ := slices.BinarySearchFunc(s.waiting, c.worth, func(other *signatureCheck, w worth) int { return other.worth.compare(w) })
		s.waiting = slices.Insert(s.waiting, at, c)
	}
}

// take ends a check's wait, unless that has ended. It needs the lock.
func (s *signatures) take(c *signatureCheck) bool {
	if c.taken {
		return false
	}
	if at := slices.Index(s.waiting, c); at >= 0 {
		s.waiting = slices.Delete(s.waiting, at, at+1)
	}
	c.taken = true
	c.stopWait()
	return true
}

func (s *signatures) takeBatch(own *signatureCheck) (batch []*signatureCheck) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.take(own) {
		return nil
	}
	for batch = append(batch, own); !own.alone && len(batch) < batchSize && len(s.waiting) > 0; {
		best := s.waiting[len(s.waiting)-1]
		s.take(best)
		batch = append(batch, best)
	}
	return batch
}

func verifyAll(batch []*signatureCheck, network *eth.Network) {
	traces, verdicts := make([]eth.SignedTrace, len(batch)), slices.Repeat([]error{guard.ErrPanicked}, len(batch))
	for i, c := range batch {
		traces[i] = c.trace
	}
	guard.Do(func() { verdicts = eth.VerifyTraces(network, traces) })
	for i, c := range batch {
		c.verdict <- verdicts[i]
	}
}
