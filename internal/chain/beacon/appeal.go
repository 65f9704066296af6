package beacon

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// appealLimit is how long a node that is at work on a payload has to overturn another's blame.
// It leaves time for a quorum's verdicts to suspend a builder before the delivery ends.
const appealLimit = 2 * time.Second

// publishPayload is publishEverywhere for a block's payload. Blame is final and suspends a builder, so it waits for the nodes
// that have the payload in hand. shows reports whether one that gave no verdict can by now prove it public.
func (c *Client) publishPayload(ctx context.Context, root auction.Hash, shows func(context.Context, *node) bool,
	publish func(context.Context, *node) (auction.Verdict, string),
) (verdict auction.Verdict, detail string) {
	appealing, end := context.WithTimeout(ctx, appealLimit)
	defer end()
	said := map[*node]*atomic.Pointer[auction.Verdict]{}
	for _, f := range c.feeds {
		said[f.node] = new(atomic.Pointer[auction.Verdict])
	}
	var overturned atomic.Bool
	var nodes sync.WaitGroup
	appeal := sync.OnceFunc(func() {
		for n, answer := range said {
			nodes.Go(func() {
				if n.comesToProve(appealing, answer, shows) {
					overturned.Store(true)
					end()
				}
			})
		}
	})
	verdict, detail = c.publishEverywhere(ctx, func(ctx context.Context, n *node) (auction.Verdict, string) {
		verdict, detail := publish(ctx, n)
		if said[n].Store(&verdict); verdict == auction.Broadcast {
			c.proved.Store(new(root)) // this try may have ended without it
		} else if verdict == auction.InvalidPayload && len(said) > 1 {
			c.blamed.Store(&root)
			appeal()
		}
		return verdict, detail
	})
	// A node that has blamed a payload may call the next copy a duplicate.
	if blamed := c.blamed.Load(); blamed != nil && *blamed == root && (verdict == auction.InvalidPayload || verdict == auction.Unproven) {
		appeal()
		nodes.Wait()
		verdict = auction.InvalidPayload
	}
	if proved := c.proved.Load(); overturned.Load() || proved != nil && *proved == root {
		c.proved.CompareAndSwap(proved, nil)
		return auction.Broadcast, ""
	}
	return verdict, detail
}

// comesToProve follows a node for as long as it has a payload in hand and answers look-ups.
func (n *node) comesToProve(ctx context.Context, answer *atomic.Pointer[auction.Verdict], shows func(context.Context, *node) bool) bool {
	for wait.For(ctx, importPoll) {
		said := answer.Load()
		if said != nil && *said != auction.Unproven {
			return *said == auction.Broadcast
		}
		asking, cancel := context.WithTimeout(ctx, blamePatience)
		shown, hung := shows(asking, n), asking.Err() != nil
		cancel()
		if shown && said != nil { // one that has yet to answer may call the block an equivocation
			return true
		} else if hung {
			break
		}
	}
	return false
}
