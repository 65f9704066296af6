package serve

import (
	"context"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// line is where the streams of one auction wait for news. Only the one at its head keeps looking, so a thousand
// cost as much as one until the winner changes. Then each looks in turn, and the auction never waits behind them all.
type line struct {
	head chan struct{}
	// These two are under the lock of all lines.
	place   *web.Claim
	members int

	mu sync.Mutex
	// waiting counts the streams in the line by what they last saw.
	waiting map[state]int
}

// state is what tells one sight from another.
type state struct {
	bid     *eth.SignedBuilderBid
	refused bool
}

// await has a stream look in its turns. It reports whether that brought news before ctx ended or a pause failed.
func (l *line) await(ctx context.Context, last state, look func() (isNews bool), pause func() bool) bool {
	l.count(last, 1)
	atHead := false
	defer func() {
		if l.count(last, -1); atHead {
			<-l.head
		}
	}()
	for {
		if !atHead {
			select {
			case l.head <- struct{}{}:
				atHead = true
			case <-ctx.Done():
				return false
			}
		}
		switch {
		case look():
			return true
		case !l.isOfOneMind(): // so this is news to some other stream
			<-l.head
			atHead = false
		case !pause():
			return false
		}
	}
}

func (l *line) count(seen state, change int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting[seen] += change; l.waiting[seen] == 0 {
		delete(l.waiting, seen)
	}
}

func (l *line) isOfOneMind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) == 1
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
		l = &line{place: place, head: make(chan struct{}, 1), waiting: map[state]int{}}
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
