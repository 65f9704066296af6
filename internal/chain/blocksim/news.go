package blocksim

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

var errPassedElsewhere = errors.New("another relay has found the bid valid")

// news is what the network knows that can spare a bid its run. It covers the slots of the relay's window.
type news struct {
	mu      sync.Mutex
	valid   map[auction.Hash]*auction.Bid
	leading map[auction.Key]*auction.Bid
	waiting map[*Block]context.CancelCauseFunc
}

// watch returns a context that ends, with the reason, once a bid needs no run.
func (n *news) watch(ctx context.Context, block *Block) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	own := new(*block)
	n.change(func() { n.waiting[own] = cancel })
	return ctx, func() {
		n.change(func() { delete(n.waiting, own) })
		cancel(nil)
	}
}

// UntilBeaten returns a context that ends, with replication.Outbid as its cause, once a stored bid beats this one.
func (q *Queue) UntilBeaten(ctx context.Context, bid *auction.Bid) (_ context.Context, stop func()) {
	return q.news.watch(ctx, &Block{Bid: &auction.Bid{Key: bid.Key, Rank: bid.Rank}})
}

func (n *news) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	for block, spare := range n.waiting {
		bid := block.Bid
		// The key and header have what the ID leaves out: the attributes, and who was paid.
		if same := n.valid[bid.ID]; same != nil && same.Key == bid.Key && bytes.Equal(same.Header, bid.Header) {
			spare(errPassedElsewhere)
		} else if top := n.leading[bid.Key]; top != nil && top.Rank.Beats(&bid.Rank) && !block.MustRun {
			spare(replication.Outbid)
		}
	}
}

// Valid spares a bid its run, once it has passed anywhere.
func (q *Queue) Valid(bid *auction.Bid) {
	if !bid.Pledged {
		q.news.change(func() { q.news.valid[bid.ID] = bid })
	}
}

// InFlight holds back the runs of the bids that a firm one will outbid once it is stored.
func (q *Queue) InFlight(bid *auction.Bid) {
	if !bid.Pledged {
		q.desk.valid(bid)
	}
}

// Outbidding takes a firm bid that is stored, whether or not it leads its auction.
func (q *Queue) Outbidding(bid *auction.Bid) {
	q.news.change(func() {
		if top := q.news.leading[bid.Key]; top == nil || bid.Rank.Beats(&top.Rank) {
			q.news.leading[bid.Key] = bid
		}
	})
}

// Forget drops the news of the slots before one.
func (q *Queue) Forget(oldest auction.Slot) {
	q.news.change(func() {
		maps.DeleteFunc(q.news.valid, func(_ auction.Hash, bid *auction.Bid) bool { return bid.Key.Slot < oldest })
		maps.DeleteFunc(q.news.leading, func(key auction.Key, _ *auction.Bid) bool { return key.Slot < oldest })
	})
}
