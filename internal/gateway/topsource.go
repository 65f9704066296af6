package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	topCheckEvery = 100 * time.Millisecond
	// catchUpTime is longer than a relay that serves can be behind another.
	catchUpTime = time.Second
)

// streams returns those of the first key that can log in, best first.
func (g *Gateway) streams() []*stream {
	for _, a := range g.accounts {
		if open := a.streams(); len(open) > 0 {
			return open
		}
	}
	return nil
}

// topSource takes top bids from one relay at a time. It uses a stream of its own,
// since a listed builder's gets every change where the public websocket skips some.
type topSource struct {
	changed func(builder.TopBid)
	from    *stream
	client  *builder.Client
	// refusedAt has the relays that last would not give top bids.
	refusedAt map[*link]time.Time

	mu   sync.Mutex
	sent []sentTop
}

type sentTop struct {
	builder.TopBid
	from *stream
	at   time.Time
}

// followTop takes top bids from the best relay that can serve, until ctx ends.
func (g *Gateway) followTop(ctx context.Context, changed func(builder.TopBid)) {
	t := &topSource{changed: changed, refusedAt: map[*link]time.Time{}}
	defer t.close()
	for ok := true; ok; ok = wait.For(ctx, topCheckEvery) {
		for _, s := range g.streams() {
			if !s.check() && t.take(ctx, s) {
				break
			}
		}
	}
}

// take reports whether top bids now come from a relay. The last one is left only for one that works.
func (t *topSource) take(ctx context.Context, s *stream) bool {
	if t.from == s && t.client.Err() == nil {
		return true
	}
	if time.Since(t.refusedAt[s.link]) < redialEvery || t.client != nil && t.client.Err() == nil && time.Since(t.refusedAt[s.link]) < restTime {
		return false
	}
	client, err := s.link.dial(ctx, builder.Dialer{OnTopBid: func(top builder.TopBid) { t.pass(s, top) }, EndOnNewTerms: true})
	if err != nil {
		t.refusedAt[s.link] = time.Now()
		return false
	}
	t.close()
	t.from, t.client = s, client
	return true
}

func (t *topSource) close() {
	if t.client != nil {
		t.client.Close()
	}
}

// pass drops a frame that is lower only because its relay is a moment behind the last one.
func (t *topSource) pass(from *stream, top builder.TopBid) {
	t.mu.Lock()
	defer t.mu.Unlock()
	same := func(s sentTop) bool { return s.Slot == top.Slot && s.Parent == top.Parent }
	if at := slices.IndexFunc(t.sent, same); at >= 0 {
		if last := t.sent[at]; last.from != from && time.Since(last.at) < catchUpTime && !rankOf(top).Beats(rankOf(last.TopBid)) {
			return
		}
	}
	t.sent = slices.DeleteFunc(t.sent, func(s sentTop) bool { return same(s) || time.Since(s.at) >= catchUpTime })
	t.sent = append(t.sent, sentTop{top, from, time.Now()})
	t.changed(top)
}

func rankOf(top builder.TopBid) *auction.Rank {
	return &auction.Rank{Value: top.Value, BlockHash: top.BlockHash, Builder: top.Builder}
}
