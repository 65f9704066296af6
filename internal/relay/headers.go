package relay

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// servedHeaders is all that getHeader needs. No bid ever waits for it, and it waits only for news of the chain.
type servedHeaders struct {
	*serve.Signer
	snapshot   atomic.Pointer[headers.Snapshot]
	lastServed atomic.Pointer[serving]
	lastRoot   atomic.Pointer[openingsRoot]
}

// repeatGap is how far the record's last time for a header may be out. A flood of requests so costs the node few events.
const repeatGap = 10 * time.Millisecond

type serving struct {
	bid *auction.Bid
	at  time.Duration
}

// isNews reports whether the record must hear that a header is being given out.
func (h *servedHeaders) isNews(bid *auction.Bid, now time.Duration) bool {
	if last := h.lastServed.Load(); last != nil && last.bid == bid && now < last.at+repeatGap {
		return false
	}
	h.lastServed.Store(&serving{bid, now})
	return true
}

// firmHeader is for the gossip network, from which no bid can be withdrawn. It is no offer until gossiped is called.
func (r *Relay) firmHeader(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey) (_ *eth.SignedBuilderBid, gossiped func(), _ error) {
	bid, header, err := r.signedWinner(ctx, headers.Query{Key: key, Firm: true, Proposer: proposer, ParentRoot: parentRoot})
	return header, func() { r.driver.step(node.Served{Bid: bid, Gossiped: true}) }, err
}

func (r *Relay) header(ctx context.Context, q headers.Query) (*eth.SignedBuilderBid, error) {
	bid, header, err := r.signedWinner(ctx, q)
	if header != nil && r.headers.isNews(bid, sinceBoot()) {
		r.driver.serving(bid)
	}
	return header, err
}

func (r *Relay) signedWinner(ctx context.Context, q headers.Query) (*auction.Bid, *eth.SignedBuilderBid, error) {
	if err := r.onChain.WhyNotServe(q.Key.Slot); err != nil {
		return nil, nil, err
	}
	q.ToSign, q.RootOf = true, r.headers.parentRootOf
	bid, err := r.query(ctx, q)
	if err != nil || bid == nil {
		return nil, nil, err
	}
	header, err := r.headers.Sign(bid)
	if err != nil {
		return nil, nil, err
	}
	winner := headers.Winner{Proposer: header.Trace.Proposer, ParentRoot: header.ParentRoot}
	if err := cmp.Or(asError(r.grounds(*bid).WhyNotSell(bid)), asError(q.Vet(winner)), r.treasury.WhyNotSign(bid.Key, header), r.checkWishes(bid.Key, header)); err != nil {
		if bid.Pledged && q.Moment == nil && !q.Passed { // with no date to agree on, the next best need not wait for a cut
			q.Passed = true
			return r.signedWinner(ctx, q)
		}
		return nil, nil, err
	}
	return bid, header, nil
}

type openingsRoot struct {
	opening *auction.Opening
	root    auction.Hash
}

// parentRootOf remembers its last answer, since parsing costs more than the rest of a request for a header.
func (h *servedHeaders) parentRootOf(opening *auction.Opening) (root auction.Hash, known bool) {
	if last := h.lastRoot.Load(); last != nil && last.opening == opening {
		return last.root, true
	}
	attributes, err := eth.ParseAttributes(*opening)
	if err != nil {
		return root, false
	}
	h.lastRoot.Store(&openingsRoot{opening, attributes.ParentRoot})
	return attributes.ParentRoot, true
}

// winner returns an auction's best bid as of a network time, or as of now if that is zero.
func (r *Relay) winner(ctx context.Context, key auction.Key, asOf time.Time) (*auction.Bid, error) {
	return r.query(ctx, headers.Query{Key: key, Moment: r.moment(asOf)})
}

func (r *Relay) moment(asOf time.Time) *time.Duration {
	if asOf.IsZero() {
		return nil
	}
	return new(asOf.Sub(r.network.GenesisTime))
}

func (r *Relay) query(ctx context.Context, q headers.Query) (*auction.Bid, error) {
	r.beacon.CatchUp()
	snapshot := r.headers.snapshot.Load()
	likely, answered := snapshot.Winner(q, sinceBoot())
	if answered {
		return likely, nil
	}
	if likely != nil && q.ToSign {
		go r.headers.Sign(likely) //nolint:errcheck // it is signed while the proof comes, and the request gets the same error
	}
	q.AgeAt, q.Age = sinceBoot(), web.Age(ctx)
	answer, err := r.driver.ask(ctx, func(request host.RequestID) node.Event { return node.Header{Request: request, Query: q} })
	return answer.Bid, err
}
