package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	topCheckEvery = 100 * time.Millisecond
	// topOutageLimit lets a stream that was reset reopen.
	topOutageLimit = time.Second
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

// topSources takes top bids from every relay, since one whose beacon node has strayed sends none and gives no sign.
// Each has a stream of its own: a listed builder's gets every change where the public websocket skips some.
type topSources struct {
	open map[*stream]*builder.Client
	// refusedAt has the relays that last would not give top bids.
	refusedAt map[*link]time.Time
	// Each dial has a goroutine, so that a silent relay holds up no other.
	dialling map[*link]chan dialled
	merge    topMerge
}

type dialled struct {
	beside *stream
	client *builder.Client
	err    error
}

// followTop takes top bids from the relays that can serve, until ctx ends or none has given them for a while,
// as when the gateway's own builder is blocked. The last frame could not be taken back then.
func (g *Gateway) followTop(ctx context.Context, changed func(builder.TopBid)) {
	t := &topSources{open: map[*stream]*builder.Client{}, refusedAt: map[*link]time.Time{}, dialling: map[*link]chan dialled{}, merge: topMerge{changed: changed}}
	defer t.leave(func(*stream) bool { return true })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workedAt := time.Now()
	for ok := true; ok; ok = wait.For(ctx, topCheckEvery) {
		t.collect()
		heard := slices.DeleteFunc(g.streams(), (*stream).check)
		// A silent relay is left only for one that works.
		replaced := slices.ContainsFunc(heard, func(s *stream) bool { return t.open[s] != nil && t.open[s].Err() == nil })
		if replaced {
			workedAt = time.Now()
		} else if time.Since(workedAt) > topOutageLimit {
			if len(t.dialling) == 0 {
				return
			}
			continue
		}
		t.leave(func(s *stream) bool { return t.open[s].Err() != nil || replaced && !slices.Contains(heard, s) })
		askAgain := t.merge.catchUp(time.Now())
		t.leave(func(s *stream) bool { return s.link == askAgain })
		for _, s := range heard {
			t.take(ctx, s, replaced)
		}
	}
}

func (t *topSources) take(ctx context.Context, s *stream, othersWork bool) {
	since := time.Since(t.refusedAt[s.link])
	if t.open[s] != nil || t.dialling[s.link] != nil || since < redialEvery || othersWork && since < restTime {
		return
	}
	ended := make(chan dialled)
	t.dialling[s.link] = ended
	go func() {
		client, err := s.link.dial(ctx, builder.Dialer{OnTopBid: func(top builder.TopBid) { t.merge.take(s.link, top) }, EndOnNewTerms: true})
		select {
		case ended <- dialled{s, client, err}:
		case <-ctx.Done():
			if err == nil {
				client.Close()
			}
		}
	}()
}

// collect takes in the dials that have ended.
func (t *topSources) collect() {
	for l, ended := range t.dialling {
		select {
		case d := <-ended:
			if delete(t.dialling, l); d.err != nil {
				t.refusedAt[l] = time.Now()
			} else {
				t.open[d.beside] = d.client
			}
		default:
		}
	}
}

func (t *topSources) leave(unwanted func(*stream) bool) {
	for s, client := range t.open {
		if unwanted(s) {
			client.Close()
			t.merge.forget(s.link)
			delete(t.open, s)
		}
	}
}
