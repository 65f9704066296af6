package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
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

// A relay cannot tell whether its node is on a minority fork or is only the first to see a reorg.
var dissenting = auction.Refuse(auction.Unavailable,
	"this relay's beacon node has left this parent, and most regions have yet to say that theirs have: if yours is still on it, bid elsewhere")

var returning = auction.Refuse(auction.Unavailable, "this relay's beacon node has come back to this parent, and most regions have yet to say that theirs have")

// Unreplaced is not final, since the client's node may be the first to announce that the reorg has kept the parent hash.
var Unreplaced = auction.Refuse(auction.Unavailable, "a reorg has taken this parent's beacon block, and no beacon node has announced the slot's new parent yet")

// Unvouched refuses a parent that may have left the chain unheard.
var Unvouched = auction.Refuse(auction.Unavailable, "no connected beacon node, at this relay or any in reach, is known to build on this parent")

// AheadOfQuorum refuses attributes that may be the first news of a reorg.
var AheadOfQuorum = auction.Refuse(auction.Unavailable, "most regions' beacon nodes have yet to announce these payload attributes in place of others")

var wrongAttributes = auction.Refuse(auction.WrongAttributes, "most regions' beacon nodes announce other payload attributes for this slot and parent")

// following is what a relay keeps of its own feed, besides its tip.
type following struct {
	// early has the openings that no quorum allows yet, and inherited those of earlier runs.
	early, inherited []auction.Opening
	pace             pace
	// announcedAt has when the feed came, or came back, to each auction that it announces.
	announcedAt map[auction.Key]time.Duration
	// unplaced is that of the latest view.
	unplaced []auction.Key
	// listeningSince is Forever while no beacon node is connected.
	startedAt, listeningSince time.Duration
	resumed                   bool
}

// Observe takes in a new view from this relay's own beacon nodes.
func (g *Gossip) Observe(view auction.FeedView) {
	h := g.host
	if view.Connected && g.listeningSince == host.Forever {
		g.listeningSince = h.Now
	} else if !view.Connected {
		g.listeningSince = host.Forever
	}
	if tip := g.tips.Observe(view, h.Wall); tip != nil {
		// Pulls would bring it too, but a parent that is back on the chain is refused until they do.
		h.Broadcast(h.Roster.AllVoters(), &message.Reorg{Tip: *tip})
	}
	g.early, g.unplaced = slices.Clone(view.Openings), view.Unplaced
	g.noteAnnounced(view)
	g.openDue()
	h.WakeAt(h.Now)
}

func (g *Gossip) noteAnnounced(view auction.FeedView) {
	before := g.announcedAt
	g.announcedAt = make(map[auction.Key]time.Duration, len(view.Openings))
	for _, opening := range view.Openings {
		at, known := before[opening.Key]
		if !known {
			at = g.host.Now
		}
		if !view.Abandons(opening.Key) {
			g.announcedAt[opening.Key] = at
		}
	}
}

// speak brings this voter's tip up to date, once the voter has learned what its earlier runs said.
func (g *Gossip) speak() {
	g.checkWhole()
	if g.resumed || g.parts.VouchesFrom() != noSlot {
		g.tips.Speak(g.host.SlotOnSale(min(g.host.Wall, g.host.NetworkTime)), g.host.Wall)
	}
}

// openDue holds back an opening far ahead, which would push the real auctions out of every relay's
// window. Only a quorum can allow that, since a machine's beacon node may go by its wrong clock.
func (g *Gossip) openDue() {
	g.speak()
	open := func(opening auction.Opening) bool {
		due := g.mayOpen(opening.Key.Slot)
		if due && len(g.window.InSlot(opening.Key.Slot)) < maxAuctions {
			g.window.Open(opening)
		}
		return due
	}
	g.inherited, g.early = slices.DeleteFunc(g.inherited, open), slices.DeleteFunc(g.early, open)
	g.keepPace()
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
	until := host.Forever
	return g.tips.Judge(key, g.fresh(key.Slot, &until))
}

// fresh brings until forward to when the first thing that it has called fresh no longer is.
func (g *Gossip) fresh(slot auction.Slot, until *time.Duration) tips.Fresh {
	return tips.Fresh{
		Region: func(region roster.Region) time.Duration { return g.freshness.Region(region, slot) },
		Since: func(at time.Duration) bool {
			if g.host.Now >= at+MaxStaleness {
				return false
			}
			*until = min(*until, at+MaxStaleness)
			return true
		},
	}
}

// WhyAbandoned returns the refusal for a bid whose parent is abandoned here, or doubted with nobody to vouch for it.
// It is final only once the relay has no word that a quorum would still take the bid.
func (g *Gossip) WhyAbandoned(key auction.Key) *auction.Refusal {
	switch {
	case g.Standing(key) == tips.Unvouched:
		return Unvouched
	case g.tips.Dissents(key):
		return dissenting
	case g.mayBeBack(key) && g.FreshFor(key.Slot):
		return Unvouched
	case g.mayBeBack(key):
		return g.WhyStale()
	}
	return g.WhyGone(key.Slot)
}

// WhyGone returns the refusal for a slot's parent hash whose every known block has left the chain.
// It is final once some feed has announced a parent that stands, for that slot or a later one.
func (g *Gossip) WhyGone(slot auction.Slot) *auction.Refusal {
	if !g.AnyStands(func(other auction.Key) bool { return other.Slot >= slot }) {
		return Unreplaced
	}
	return auction.ParentGone
}

// AnyStands reports whether some auction that a feed announces, and that is not abandoned, meets a condition.
func (g *Gossip) AnyStands(meets func(auction.Key) bool) bool {
	return g.tips.AnyAnnounced(func(key auction.Key) bool { return meets(key) && g.Standing(key) != tips.Abandoned })
}

// WhyOverruled returns the refusal, if any, for a bid on attributes that no relay would serve.
func (g *Gossip) WhyOverruled(key auction.Key) *auction.Refusal {
	if !g.tips.Overruled(key) || g.Standing(key) == tips.Abandoned {
		return nil
	}
	if a := g.window.Find(key); !a.IsOpen() || g.host.Now-g.newSince(a) < feedLag {
		return AheadOfQuorum
	}
	return wrongAttributes
}

// newSince returns when an auction opened, or when this relay's feed came back to it.
func (g *Gossip) newSince(a *window.Auction) time.Duration {
	if at, announced := g.announcedAt[a.Key]; announced {
		return max(at, a.OpenedAt)
	}
	return a.OpenedAt
}

// mayBeBack reports whether an abandoned parent may have returned unheard, since no node that is being heard says that it is gone.
func (g *Gossip) mayBeBack(key auction.Key) bool {
	until := host.Forever
	return !g.tips.IsStillGone(key, g.fresh(key.Slot, &until))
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
// If the parent hash stands on several blocks of the chain, a root that is not zero says which is meant.
func (g *Gossip) Choose(key auction.Key, parentRoot auction.Hash) Choice {
	c := Choice{Key: key.Bare(), FreshUntil: min(g.FreshAt(key.Slot), g.informedAt) + MaxStaleness}
	rivals := g.rivals(key)
	if len(rivals) == 0 {
		return c
	}
	contested, fresh := len(rivals) > 1, g.fresh(key.Slot, &c.FreshUntil)
	if held := g.tips.OnRoot(key, parentRoot); len(held) > 0 {
		rivals = held
		c.Key, c.Standing = g.tips.ChooseOnRoot(held, fresh)
	} else {
		c.Key, c.Standing = g.tips.Choose(rivals, fresh)
	}
	if c.Standing == tips.Live && !fresh.Since(g.tips.VouchedAt(c.Key)) {
		c.Standing = tips.Unvouched
	}
	mayStand := func(rival auction.Key) bool {
		return g.tips.Revived(rival) || g.mayBeBack(rival) || g.tips.Dissents(c.Key) && !g.tips.Abandons(rival)
	}
	if c.Standing == tips.Abandoned && slices.ContainsFunc(rivals, mayStand) {
		c.Standing = tips.Disputed // the tips may be behind the chain, or differ from the feed only on the root
	}
	if c.Standing == tips.Live && slices.Contains(g.unplaced, key.Bare()) {
		c.Standing = tips.Disputed
	}
	if c.Auction = g.window.Find(c.Key); c.Auction != nil && g.catchingUp(c.Auction) {
		c.Standing = tips.Disputed
	}
	if c.Standing == tips.Live && contested && g.undercuts(cmp.Or(c.Auction, &window.Auction{Key: c.Key}), fresh) {
		c.Standing = tips.Disputed
	}
	return c
}

// SharesHash reports whether an auction's parent hash stands on another block of the chain too.
func (g *Gossip) SharesHash(a *window.Auction) bool {
	return len(g.tips.OnRoot(a.Key, a.ParentRoot)) > 0
}

// catchingUp reports whether this relay may have missed an auction's parent going or coming, and will soon know.
// Its own node can say where the block is. Only the voters that listened can say that the payload was withheld.
func (g *Gossip) catchingUp(a *window.Auction) bool {
	missed, word := g.tips.Missed(a.Key)
	since := g.startedAt
	if g.listeningSince != host.Forever {
		since = max(g.listeningSince, a.OpenedAt)
	}
	switch {
	case !missed || g.host.Now >= since+MaxStaleness:
		return false
	case word.Stance == auction.BlockOnChain, word.Stance == auction.OnChain && g.host.Now < g.startedAt+MaxStaleness: // its node may lag
		for region := range g.host.Roster.Regions() {
			if g.freshness.Region(region, noSlot-1) < g.startedAt {
				return true
			}
		}
	}
	return word == auction.Word{}
}

// Place returns the auction in which a bid waits to be validated, which alone shows what attributes
// it was built on. The bid is beaten only if it is in each auction that it may belong to.
//
// The key is bare if the bid should wait for news: no feed has announced its parent and the root, if any, that it names,
// or this relay's has seen it come back, and a quorum's have yet to.
func (g *Gossip) Place(key auction.Key, parentRoot auction.Hash, rank *auction.Rank) auction.Key {
	key = g.likeliest(key, parentRoot, rank)
	if g.tips.Revived(key) && g.Standing(key) == tips.Abandoned {
		return key.Bare()
	}
	return key
}

// WhyUnplaced returns the refusal for a bid that has waited for news in vain, or nil if its parent is simply unknown.
func (g *Gossip) WhyUnplaced(key auction.Key, parentRoot auction.Hash, rank *auction.Rank) *auction.Refusal {
	switch {
	case !g.InTouch():
		return auction.NoMajority
	case g.tips.Revived(g.likeliest(key, parentRoot, rank)):
		return returning
	}
	return nil
}

// QuorumAnnounces reports whether a quorum's feeds are known to have an auction live.
func (g *Gossip) QuorumAnnounces(key auction.Key) bool { return g.tips.QuorumAnnounces(key) }

func (g *Gossip) likeliest(key auction.Key, parentRoot auction.Hash, rank *auction.Rank) auction.Key {
	suited := slices.DeleteFunc(g.rivals(key), func(rival auction.Key) bool { return !g.window.Find(rival).Suits(parentRoot) })
	if len(suited) == 0 {
		return key.Bare()
	}
	first := suited[0]
	if len(suited) == 1 {
		return first
	}
	couldWin := func(key auction.Key) bool {
		a := g.window.Find(key)
		return a.Suits(parentRoot) && (a == nil || !a.Outbids(rank)) && g.Standing(key) != tips.Abandoned
	}
	served := g.Choose(key, parentRoot)
	if couldWin(served.Key) {
		return served.Key
	}
	for _, rival := range g.rivals(key) {
		a := g.window.Find(rival)
		isNew := a.IsOpen() && g.host.Now-a.OpenedAt < feedLag
		isSold := a.IsOpen() && g.SharesHash(a) && !g.tips.Overruled(rival)
		if (isNew || isSold || served.Standing != tips.Live || g.tips.Announces(rival)) && couldWin(rival) {
			return rival
		}
	}
	if !served.Auction.Suits(parentRoot) {
		return first
	}
	return served.Key
}
