package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
)

// witness is a listed builder's stream, which is told of every top bid at the first relay.
type witness struct {
	*builder.Client
	mu   sync.Mutex
	tops []builder.TopBid
}

func newWitness() *witness {
	w := new(witness)
	w.Client = must(builder.Dialer{DialContext: dialer(39_999).DialContext, OnTopBid: func(top builder.TopBid) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.tops = append(w.tops, top)
	}}.Dial(ctx, relays[0], ethtest.Builder(0)))
	return w
}

func (w *witness) seen() []builder.TopBid {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tops
}

// receipt is a client's sight of a bid.
type receipt struct {
	block builder.Hash
	at    time.Time
}

// noteLags notes how long after each top bid of a period a client had that bid or a later one. So a skipped bid counts too.
func (w *witness) noteLags(from, to time.Time, receipts []receipt) {
	tops := w.seen()
	for _, r := range receipts {
		reached := 1 + slices.IndexFunc(tops, func(top builder.TopBid) bool { return top.BlockHash == r.block })
		for _, top := range tops[:reached] {
			if top.Time.After(from) && top.Slot == tops[reached-1].Slot {
				note("lag", r.at.Sub(top.Time))
			}
		}
		tops = tops[reached:]
	}
	for _, top := range tops {
		if top.Time.After(from) && top.Time.Before(to) {
			note("never seen", to.Sub(top.Time))
		}
	}
}

// follow has each client listen for the crowd's span. The first seconds are for connecting.
func follow(listen func(live context.Context, i int, got func(builder.TopBid)) error) {
	w, start := newWitness(), time.Now()
	live, stop := context.WithTimeout(ctx, *span)
	defer stop()
	each(*n, *n, func(i int) {
		time.Sleep(time.Duration(i) * 2 * time.Second / time.Duration(*n))
		var receipts []receipt
		if err := listen(live, i, func(top builder.TopBid) { receipts = append(receipts, receipt{top.BlockHash, time.Now()}) }); live.Err() == nil {
			noteError(err, time.Since(start))
		}
		time.Sleep(time.Second) // or the sums would delay the others' last frames
		w.noteLags(start.Add(4*time.Second), start.Add(*span-time.Second), receipts)
	})
}

func subscribe() {
	follow(func(live context.Context, i int, got func(builder.TopBid)) error {
		return read(live, relays[0]+"/relay/v1/builder/top_bid", &websocket.DialOptions{HTTPClient: client(i)}, func(frame []byte) {
			got(must(stream.ParseTopBid(frame)))
		})
	})
}

func followAsBuilders() {
	follow(func(live context.Context, i int, got func(builder.TopBid)) error {
		c, err := builder.Dialer{DialContext: dialer(20_000 + i).DialContext, OnTopBid: got}.Dial(live, relays[0], ethtest.Builder(i%12))
		if err != nil {
			return err
		}
		context.AfterFunc(live, func() { _ = c.Close() })
		<-c.Done()
		return c.Err()
	})
}

func read(live context.Context, url string, options *websocket.DialOptions, got func([]byte)) error {
	socket, _, err := websocket.Dial(live, url, options) //nolint:bodyclose // The library closes it.
	if err != nil {
		return err
	}
	defer context.AfterFunc(live, func() { _ = socket.CloseNow() })()
	for {
		_, message, err := socket.Read(ctx)
		if err != nil {
			return err
		}
		got(message)
	}
}
