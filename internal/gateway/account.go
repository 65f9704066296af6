package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// outageLimit is how long a bid waits while no relay is connected: enough for a stream to be reopened.
const outageLimit = time.Second

// account is one builder's links to the relays.
type account struct {
	builder  auction.PublicKey
	firmBids bool
	sendTo   int
	links    []*link // in order of preference
	// earlyReads take bodies in before any relay asks. The upload then waits for no read, and a beaten bid shows its blobs.
	earlyReads spareTime
	inService  atomic.Pointer[inService]
	arrivals   arrivals
	cache      *hydration.Cache
}

func newAccount(login Login, config *Config, m *metrics) (*account, error) {
	a := &account{builder: login.Builder(), firmBids: login.FirmBids, sendTo: config.SendTo, cache: hydration.NewCache(cacheBytes)}
	for _, relayURL := range config.Relays {
		l, err := newLink(relayURL, login, config, m)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(a.links, func(other *link) bool { return other.name == l.name }) {
			return nil, fmt.Errorf("relay %s is given twice", l.name)
		}
		a.links = append(a.links, l)
	}
	return a, nil
}

// streams returns those that are open, in order of preference but with the troubled ones last.
func (a *account) streams() []*stream {
	var sound, troubled []*stream
	for _, l := range a.links {
		switch s, _ := l.current(); {
		case s == nil:
		case s.trouble() == nil:
			sound = append(sound, s)
		default:
			troubled = append(troubled, s)
		}
	}
	return append(sound, troubled...)
}

// await returns the best stream, and waits a little if none is open.
func (a *account) await(ctx context.Context) (*stream, error) {
	open, err := a.awaitStreams(ctx)
	if err != nil {
		return nil, err
	}
	return open[0], nil
}

// awaitStreams returns at least one stream, or an error. A login's refusal counts only if it was tried since the call.
func (a *account) awaitStreams(ctx context.Context) ([]*stream, error) {
	const poll = 10 * time.Millisecond
	for start := time.Now(); ; {
		if open := a.streams(); len(open) > 0 {
			return open, nil
		}
		fresh := slices.ContainsFunc(a.links, func(l *link) bool { return l.want(start) })
		refusal, limit := a.whyDown(), outageLimit
		if !fresh && refusal.Code != auction.Unavailable {
			refusal, limit = errNoAnswer, dialTimeout
		}
		if refusal.Code != auction.Unavailable || time.Since(start) > limit || !wait.For(ctx, poll) {
			return nil, refusal
		}
	}
}

// whyDown passes on a refusal of the login only if every relay makes one.
func (a *account) whyDown() *auction.Refusal {
	var refused *builder.RefusedError
	for _, l := range slices.Backward(a.links) {
		if _, err := l.current(); !errors.As(err, &refused) {
			return auction.Refuse(auction.Unavailable, "the gateway reaches no relay: `tollgate gateway status` says why")
		}
	}
	return &auction.Refusal{Code: refused.Code, Detail: refused.Detail}
}
