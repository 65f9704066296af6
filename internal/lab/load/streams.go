package load

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

const (
	dialTimeout = 3 * time.Second
	// redialPause is longer than retryPause, since a relay that comes back gets
	// the handshakes of all its builders together.
	redialPause = 250 * time.Millisecond
)

var errNotDialled = errors.New("the stream is not open yet")

// streams keeps a connection open from each builder to each relay that it uses.
type streams struct {
	config *Config
	tasks  sync.WaitGroup

	mu    sync.Mutex
	links map[route]*link
}

// link is a connection that outlives the relay's restarts.
type link struct{ state atomic.Pointer[linkState] }

// linkState has a client, or the reason why there is none.
type linkState struct {
	client *builder.Client
	err    error
}

// open returns a route's link, which is kept connected until ctx ends.
func (s *streams) open(ctx context.Context, r route) *link {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.links[r] == nil {
		l := &link{}
		l.state.Store(&linkState{err: errNotDialled})
		s.links[r] = l
		s.tasks.Go(func() {
			for ok := true; ok; ok = wait.For(ctx, redialPause) {
				l.state.Store(&linkState{err: l.connect(ctx, s.config, r)})
			}
		})
	}
	return s.links[r]
}

// connect holds one connection, and returns why it ended.
func (l *link) connect(ctx context.Context, config *Config, r route) error {
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	client, err := builder.Dialer{DialContext: config.dialer(r)}.Dial(dialling, config.Relays[r.relay].URL, ethtest.Builder(r.builder))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = client.Close() })()
	l.state.Store(&linkState{client: client})
	<-client.Done()
	return client.Err()
}

func clientsOf(links []*link) (clients []*builder.Client) {
	for _, l := range links {
		clients = append(clients, l.state.Load().client)
	}
	return clients
}

// send offers a bid without waiting. It calls answered exactly once.
func (l *link) send(bid builder.Bid, answered func(builder.Answer, error)) {
	state := l.state.Load()
	err := state.err
	if state.client != nil {
		err = state.client.Send(bid, answered)
	}
	if err != nil {
		answered(builder.Answer{}, err)
	}
}
