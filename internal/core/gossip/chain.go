package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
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
	if tip := g.tips.Observe(view, h.Wall); tip != nil {
		// Pulls would bring it too, but a parent that is back on the chain is refused until they do.
		h.Broadcast(h.Roster.AllVoters(), &message.Reorg{Tip: *tip})
	}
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

// OnReorg merges a tip that a voter has pushed.
func (g *Gossip) OnReorg(m *message.Reorg) {
	if g.tips.Merge(m.Tip, g.host.Wall) {
		g.host.WakeAt(g.host.Now) // requests may be waiting for it
	}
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

// rivals returns the keys for a slot and parent, whether or not the window has opened them yet.
// The list is valid until the next call.
func (g *Gossip) rivals(key auction.Key) []auction.Key {
	g.keys = g.keys[:0]
	for _, a := range g.window.Rivals(key) {
		g.keys = append(g.keys, a.Key)
	}
	g.keys = g.tips.AppendAnnounced(g.keys, key.Bare())
	return g.keys
}

// Choice is the auction to serve for a slot and parent.
type Choice struct {
	Key auction.Key
	// Auction is nil if the window has none for the key.
	Auction  *window.Auction
	Standing tips.Standing
	// FreshUntil is when the relay's knowledge of the auction, or of its standing, becomes too old to serve.
	FreshUntil time.Duration
}

// Choose picks, of the auctions for a key's slot and parent, the one whose attributes most regions announce.
func (g *Gossip) Choose(key auction.Key) Choice {
	c := Choice{Key: key.Bare(), FreshUntil: g.FreshAt(key.Slot) + MaxStaleness}
	rivals := g.rivals(key)
	if len(rivals) == 0 {
		return c
	}
	c.Key, c.Standing = g.tips.Choose(rivals, func(region roster.Region) bool {
		until := g.freshUntil(region, key.Slot)
		if g.host.Now < until {
			c.FreshUntil = min(c.FreshUntil, until)
		}
		return g.host.Now < until
	})
	if c.Standing == tips.Abandoned && g.tips.Revived(c.Key) {
		c.Standing = tips.Disputed // the other feeds are likely to follow soon
	}
	c.Auction = g.window.Find(c.Key)
	return c
}

// Place returns the auction in which a bid waits to be validated, which alone shows what attributes
// it was built on. The bid is beaten only if it is in each auction that it may belong to.
//
// The key is bare if the bid should wait for news: no feed has announced its parent,
// or this relay's has seen it come back, and a quorum's have yet to.
func (g *Gossip) Place(key auction.Key, rank *auction.Rank) auction.Key {
	key = g.likeliest(key, rank)
	if g.tips.Revived(key) && g.Standing(key) == tips.Abandoned {
		return key.Bare()
	}
	return key
}

func (g *Gossip) likeliest(key auction.Key, rank *auction.Rank) auction.Key {
	if rivals := g.rivals(key); len(rivals) == 1 {
		return rivals[0]
	}
	couldWin := func(key auction.Key) bool {
		a := g.window.Find(key)
		return (a == nil || !a.Outbids(rank)) && g.Standing(key) != tips.Abandoned
	}
	served := g.Choose(key)
	if couldWin(served.Key) {
		return served.Key
	}
	for _, rival := range g.rivals(key) {
		a := g.window.Find(rival)
		isNew := a.IsOpen() && g.host.Now-a.OpenedAt < feedLag
		if (isNew || served.Standing != tips.Live || g.tips.Announces(rival)) && couldWin(rival) {
			return rival
		}
	}
	return served.Key
}
