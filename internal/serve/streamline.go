package serve

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// streamsPerLook are written to in about a millisecond, so a sight that they share is as fresh as any answer.
const streamsPerLook = 32

// line is where the streams of one auction wait for news. Only its head looks,
// so a thousand cost as much as one until the winner changes.
type line struct {
	// These two are under the lock of all lines.
	place   *web.Claim
	members int

	mu      sync.Mutex
	hasHead bool
	waiting []*waiter
}

type waiter struct {
	before sight
	// turn brings news, or nil if the waiter is now the head.
	turn chan *sight
}

// await returns a sight that is news after another, or nil once ctx has ended or a pause has failed.
func (l *line) await(ctx context.Context, before sight, look func() sight, pause func() bool) *sight {
	if news, isHead := l.awaitTurn(ctx, before); !isHead {
		return news
	}
	defer l.passOn()
	for {
		runtime.Gosched() // the last group goes first, so the auction never waits behind many
		switch seen := look(); {
		case ctx.Err() != nil:
			return nil
		case seen.isNewsAfter(before):
			l.tell(&seen)
			return &seen
		case l.tell(&seen) < streamsPerLook && !pause():
			return nil
		}
	}
}

func (l *line) awaitTurn(ctx context.Context, before sight) (news *sight, isHead bool) {
	w := &waiter{before, make(chan *sight, 1)}
	l.mu.Lock()
	if l.hasHead {
		l.waiting = append(l.waiting, w)
	} else {
		l.hasHead = true
		w.turn <- nil
	}
	l.mu.Unlock()
	select {
	case news = <-w.turn:
	case <-ctx.Done():
		if l.withdraw(w) {
			return nil, false
		}
		news = <-w.turn
	}
	return news, news == nil
}

func (l *line) withdraw(w *waiter) (wasWaiting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := slices.Index(l.waiting, w)
	if at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
	}
	return at >= 0
}

// tell gives a sight to the first few for whom it is news.
func (l *line) tell(seen *sight) (told int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(w *waiter) bool {
		if told == streamsPerLook || !seen.isNewsAfter(w.before) {
			return false
		}
		told++
		w.turn <- seen
		return true
	})
	return told
}

func (l *line) passOn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasHead = len(l.waiting) > 0; l.hasHead {
		l.waiting[0].turn <- nil
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
}

// question is all that the answer to a stream's look depends on.
type question struct {
	key        auction.Key
	parentRoot auction.Hash
	proposer   auction.PublicKey
}

// lines has a line for each question that some stream asks.
type lines struct {
	places *web.Limiter

	mu   sync.Mutex
	open map[question]*line
}

func (all *lines) join(q question) (_ *line, leave func(), _ error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.open[q]
	if l == nil {
		place, err := all.places.Take(q.proposer.String(), 1, nil)
		if err != nil {
			return nil, nil, err
		}
		l = &line{place: place}
		all.open[q] = l
	}
	l.members++
	return l, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if l.members--; l.members == 0 {
			l.place.Release()
			delete(all.open, q)
		}
	}, nil
}
