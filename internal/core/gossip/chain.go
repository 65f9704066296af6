package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	// A slot with maxHearsay auctions takes no more on a peer's word, unless they have bids
	// or a quorum announces them. So a feed that runs wild crowds out no other's.
	maxHearsay = 16
	// maxAuctions is where a relay stops listening to its own feed too.
	maxAuctions = 128
	// feedLag is how long other feeds may take to announce what one has. Until then
	// new attributes may be the first news of a reorg, and afterwards they are likelier a fault.
	feedLag = time.Second
)

// Observe takes in a new view from this relay's own beacon nodes.
func (g *Gossip) Observe(view auction.FeedView) {
	h := g.host
	g.tips.Observe(view, h.Wall)
	g.early = slices.Clone(view.Openings)
	g.openDue()
	h.WakeAt(h.Now)
}

// openDue holds back an opening far ahead, which would push the real auctions out of every relay's
// window. This machine's clock cannot allow that alone, since its beacon node may go by the same one.
func (g *Gossip) openDue() {
	g.early = slices.DeleteFunc(g.early, func(opening auction.Opening) bool {
		due := opening.Key.Slot <= g.host.SlotOnSale(g.clock.Corroborated(g.host.Now))+1
		if due && len(g.window.InSlot(opening.Key.Slot)) < maxAuctions {
			g.window.Open(opening)
		}
		return due
	})
}

func (g *Gossip) openHearsay(opening auction.Opening) {
	if key := opening.Key; len(g.window.InSlot(key.Slot)) < maxHearsay || g.window.Find(key) != nil || g.tips.QuorumAnnounces(key) {
		g.window.Open(opening)
	}
}

// worthTelling leaves out the openings that their feeds have since corrected, and that no bid needs.
func (g *Gossip) worthTelling(a *window.Auction) bool {
	return a.IsOpen() && (len(a.Records) > 0 || g.tips.Mentions(a.Key))
}

// Standing says whether an auction's parent is still on the chain.
func (g *Gossip) Standing(key auction.Key) tips.Standing {
	return g.tips.Judge(key, func(region roster.Region) bool { return g.host.Now < g.freshUntil(region, key.Slot) })
}

func (g *Gossip) freshUntil(region roster.Region, slot auction.Slot) time.Duration {
	return g.freshness.Region(region, slot) + MaxStaleness
}

// Choice is the auction to serve for a slot and parent.
type Choice struct {
	// Auction is nil if there is none.
	Auction  *window.Auction
	Standing tips.Standing
	// FreshUntil is when the relay's knowledge of the auction, or of its standing, becomes too old to serve.
	FreshUntil time.Duration
}

// Choose picks, of the auctions for a key's slot and parent, the one whose attributes most regions announce.
func (g *Gossip) Choose(key auction.Key) Choice {
	c := Choice{FreshUntil: g.FreshAt(key.Slot) + MaxStaleness}
	rivals := g.window.Rivals(key)
	if len(rivals) == 0 {
		return c
	}
	keys := make([]auction.Key, len(rivals))
	for i, a := range rivals {
		keys[i] = a.Key
	}
	key, c.Standing = g.tips.Choose(keys, func(region roster.Region) bool {
		until := g.freshUntil(region, key.Slot)
		if g.host.Now < until {
			c.FreshUntil = min(c.FreshUntil, until)
		}
		return g.host.Now < until
	})
	c.Auction = g.window.Find(key)
	return c
}

// Place returns the auction in which a bid waits to be validated, which alone shows what attributes
// it was built on. The bid is beaten only if it is in each auction that it may belong to.
// With none open, the key is bare.
func (g *Gossip) Place(key auction.Key, rank *auction.Rank) auction.Key {
	rivals := g.window.Rivals(key)
	switch len(rivals) {
	case 0:
		return key.Bare()
	case 1:
		return rivals[0].Key
	}
	couldWin := func(a *window.Auction) bool {
		return a.IsOpen() && !a.Outbids(rank) && g.Standing(a.Key) != tips.Abandoned
	}
	served := g.Choose(key)
	if couldWin(served.Auction) {
		return served.Auction.Key
	}
	for _, a := range rivals {
		if contends := served.Standing != tips.Live || g.host.Now-a.OpenedAt < feedLag || g.tips.Announces(a.Key); contends && couldWin(a) {
			return a.Key
		}
	}
	return served.Auction.Key
}
