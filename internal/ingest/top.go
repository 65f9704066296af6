package ingest

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// maxTopAuctions is well above the parents that two slots ever have.
const maxTopAuctions = 32

const (
	// watchEvery is how often the feed looks for a change that comes with no new top bid.
	watchEvery = 50 * time.Millisecond
	// outageLimit is how long a relay may be unable to serve before it sends its subscribers away.
	outageLimit = 500 * time.Millisecond
)

// Tops is what the top-bid feed asks of the relay.
type Tops interface {
	// Serves reports whether a proposer would be given an auction's best bid just now. It does not block.
	Serves(auction.Key) bool
	// Ready says why the relay cannot serve proposers, if it cannot.
	Ready() error
}

// topFeed holds the latest top bid of each recent auction, and sends it only while that is served.
// Followers read it at their own pace, so a slow one skips states and queues nothing.
type topFeed struct {
	relay Tops
	// crowd has all subscribers but listed builders' streams.
	crowd rounds
	// startWatch is called by each follower, so that a feed with none costs nothing.
	startWatch func()

	mu      sync.Mutex
	latest  []*topChange // oldest first; replaced, never modified
	version uint64
	outage  error
	changed chan struct{} // closed at the next change
}

type topChange struct {
	bid     *auction.Bid
	version uint64
	frame   func() ([]byte, error)
	// withheld is set once a follower has passed over it, since its auction was not served.
	withheld atomic.Bool
}

// follower is how a subscriber is treated.
type follower struct {
	listed bool
	// leaves is set if the subscription ends when the relay cannot serve.
	leaves bool
}

func newTopFeed(lifetime context.Context, relay Tops) *topFeed {
	f := &topFeed{relay: relay, crowd: rounds{due: wait.NewSignal()}, changed: make(chan struct{})}
	f.startWatch = sync.OnceFunc(func() {
		go f.watch(lifetime)
		go f.crowd.run(lifetime)
	})
	return f
}

// publish runs under the backend's lock, so it leaves the encoding and the
// waking of thousands of followers to other goroutines.
func (f *topFeed) publish(bid *auction.Bid) {
	now := time.Now()
	frame := sync.OnceValues(func() ([]byte, error) { return topFrame(bid, now) })

	f.mu.Lock()
	defer f.mu.Unlock()
	// A firm bid that is served may fall for a moment when network time steps back.
	if !slices.ContainsFunc(f.latest, func(c *topChange) bool {
		return c.bid.Key == bid.Key && !c.bid.Replaceable() && c.bid.Rank.Beats(&bid.Rank)
	}) {
		f.add(bid, frame)
	}
}

func (f *topFeed) add(bid *auction.Bid, frame func() ([]byte, error)) {
	f.version++
	kept := slices.DeleteFunc(slices.Clone(f.latest), func(change *topChange) bool {
		return change.bid.Key == bid.Key || isStale(change.bid.Key.Slot, bid.Key.Slot)
	})
	kept = append(kept, &topChange{bid: bid, version: f.version, frame: frame})
	f.latest = kept[max(len(kept)-maxTopAuctions, 0):]
	f.wake()
}

func (f *topFeed) wake() {
	go func(changed chan struct{}) {
		close(changed)
		f.crowd.due.Raise()
	}(f.changed)
	f.changed = make(chan struct{})
}

// watch notes outages, and offers a withheld bid again once its auction is served, as after a second reorg.
func (f *topFeed) watch(ctx context.Context) {
	readyAt := time.Now()
	for range wait.Every(ctx, watchEvery) {
		outage := f.relay.Ready()
		if outage == nil {
			readyAt = time.Now()
		}
		if time.Since(readyAt) < outageLimit {
			outage = nil
		}
		f.mu.Lock()
		if outage != nil && f.outage == nil {
			f.wake()
		}
		f.outage = outage
		for _, change := range f.latest {
			if change.withheld.Load() && f.relay.Serves(change.bid.Key) {
				f.add(change.bid, change.frame)
			}
		}
		f.mu.Unlock()
	}
}

// follow sends the current top bids and then each change, until ctx ends, send fails or the follower leaves.
func (f *topFeed) follow(ctx context.Context, who follower, send func(key auction.Key, frame []byte) error) error {
	f.startWatch()
	var seen uint64
	for ctx.Err() == nil {
		f.mu.Lock()
		latest, outage, changed := f.latest, f.outage, f.changed
		f.mu.Unlock()
		// The relay may have come back since the last look.
		if outage != nil && who.leaves && f.relay.Ready() != nil {
			return outage
		}
		for _, change := range latest {
			if change.version <= seen {
				continue
			}
			seen = change.version
			if !f.relay.Serves(change.bid.Key) {
				change.withheld.Store(true)
				continue
			}
			frame, err := change.frame()
			if err != nil {
				continue // Only a peer's fault could cause this. The next bid replaces it.
			}
			if err := send(change.bid.Key, frame); err != nil {
				return err
			}
		}
		if !who.listed {
			f.crowd.await(ctx, changed)
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return ctx.Err()
}

func topFrame(bid *auction.Bid, at time.Time) ([]byte, error) {
	if bid.IsCut() {
		return new(stream.TopBid{Time: at, Slot: bid.Key.Slot, Parent: bid.Key.Parent}).Bytes(), nil
	}
	header, err := eth.ParseHeader(bid)
	if err != nil {
		return nil, err
	}
	top := stream.TopBid{
		Time:         at,
		Slot:         bid.Key.Slot,
		BlockNumber:  header.BlockNumber,
		BlockHash:    bid.Rank.BlockHash,
		Parent:       bid.Key.Parent,
		Builder:      bid.Rank.Builder,
		FeeRecipient: header.Coinbase(),
		Value:        bid.Rank.Value,
	}
	return top.Bytes(), nil
}

// topBids serves the top-bid websocket that other relays have too.
func (a *API) topBids(w http.ResponseWriter, r *http.Request) error {
	socket, ok := upgrade(w, r)
	if !ok {
		return nil
	}
	defer func() { _ = socket.CloseNow() }()
	ctx, cancel := context.WithCancel(socket.CloseRead(a.lifetime))
	defer cancel()
	place, err := a.subscribers.Take(web.ClientOf(r).Sender(), 1, func(error) { cancel() })
	if err != nil {
		return nil //nolint:nilerr // The socket has been upgraded, so closing it is the only answer.
	}
	defer place.Release()
	go func() {
		_ = stream.KeepAlive(ctx, socket)
		cancel()
	}()
	// Closing the socket ends a write, and is cheaper than having each watch the context.
	context.AfterFunc(ctx, func() { _ = socket.CloseNow() })
	unwatched := context.WithoutCancel(ctx)
	_ = a.top.follow(ctx, follower{leaves: true}, func(_ auction.Key, frame []byte) error {
		return socket.Write(unwatched, websocket.MessageBinary, stream.TopFrameAt(r.URL.Path, frame))
	})
	return nil
}

// upgrade turns a request into a websocket, or answers it with the reason why not.
func upgrade(w http.ResponseWriter, r *http.Request, subprotocols ...string) (socket *websocket.Conn, ok bool) {
	// Any origin will do, since no cookie or address grants anything here.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: subprotocols, OriginPatterns: []string{"*"}})
	return socket, err == nil
}
