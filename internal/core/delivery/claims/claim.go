package claims

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Claim is a grow-only set of the signed blocks accepted for a turn. A voter
// votes for a block only while the set holds that block alone, and any two
// quorums share a voter, so at most one block gets a quorum. Only that one
// can be published, and the news that it has been replaces the set.
//
// A restarted voter reloads the claims on its disk (keep.go). Package recovery says whether it must also hear a quorum's, or may not vote at all.
type Claim struct {
	// Roots stops growing at two, since a third could change nothing.
	Roots                         []auction.Hash
	Published, Contested, Cleared bool
	// signed has the first block known to bear the proposer's signature, claimed or not (rivals.go).
	signed []auction.Hash
	// imported are the blocks whose payloads some node has executed and kept.
	imported []auction.Hash
	Suspects []message.Suspect
	Sales    []*Sale

	// The rest is this relay's own. The times are when it heard of the publication and of the import.
	PublishedAt, ImportedAt time.Duration
	// Recorded is set once it has set about recording the bid.
	Recorded bool
	// Rejection is the last verdict against the claimed block. It stands once the block may not be tried again.
	Rejection *auction.Refusal
}

func (c Claim) IsImported(root auction.Hash) bool { return slices.Contains(c.imported, root) }

func (c Claim) IsPublished(root auction.Hash) bool { return c.Published && c.Roots[0] == root }

func (c Claim) Has(root auction.Hash) bool { return slices.Contains(c.Roots, root) }

func (d *Book) ClaimOf(t env.Turn) Claim {
	if c := d.slots.Known[t.Slot][t.Proposer]; c != nil {
		return *c
	}
	return Claim{}
}

// ClaimsIn returns a slot's claims, one for each proposer. Two branches of the chain may give a slot to different validators.
func (d *Book) ClaimsIn(slot auction.Slot) map[auction.PublicKey]*Claim { return d.slots.Edit(slot) }

// Every yields all claims, in no fixed order.
func (d *Book) Every(yield func(env.Turn, *Claim) bool) {
	for slot, claims := range d.slots.Known {
		for proposer, c := range claims {
			if !yield(env.Turn{Slot: slot, Proposer: proposer}, c) {
				return
			}
		}
	}
}

// EditClaim returns a claim for changing.
func (d *Book) EditClaim(t env.Turn) *Claim {
	claims := d.ClaimsIn(t.Slot)
	if claims[t.Proposer] == nil {
		claims[t.Proposer] = &Claim{}
	}
	return claims[t.Proposer]
}

func (d *Book) describeClaim(t env.Turn) message.Claimed {
	c := d.ClaimOf(t)
	news := message.Claimed{
		Slot: t.Slot, Proposer: t.Proposer, Roots: c.Roots, Published: c.Published, Contested: c.Contested, Imported: c.imported, Suspects: c.Suspects, Cleared: c.Cleared,
	}
	if len(c.Roots) == 0 && !c.Contested && d.Level >= level.Facts {
		news.Signed = c.signed
	}
	for _, s := range c.Sales {
		// Gossip is spared the rest, as a quorum has them and the publisher has lived to tell.
		if !c.Published || c.Has(s.Root) && !c.IsImported(s.Root) {
			news.Sales = append(news.Sales, s.Sale)
		}
	}
	return news
}

// TellVoters passes on what this relay has added to a claim. Gossip would not, since nobody pulls from a follower.
func (d *Book) TellVoters(t env.Turn) { d.Broadcast(d.Roster.AllVoters(), new(d.describeClaim(t))) }

func (d *Book) IsClaimed(t env.Turn) bool { return len(d.ClaimOf(t).Roots) > 0 }

// Claimed reports whether a signed block of an auction's proposer is known to have closed it.
func (d *Book) Claimed(key auction.Key) bool {
	if d.slots.Known[key.Slot] == nil {
		return false
	}
	a := d.Window.Find(key)
	return a.IsOpen() && d.IsClaimed(env.Turn{Slot: key.Slot, Proposer: a.Opening.Proposer})
}

// Claims returns what gossip is to carry.
func (d *Book) Claims() (claims []message.Claimed) {
	for t, c := range d.Every {
		if len(c.Roots) > 0 || c.Contested || len(c.signed) > 0 && d.Level >= level.Facts || len(c.imported) > 0 || len(c.Suspects) > 0 {
			claims = append(claims, d.describeClaim(t))
		}
	}
	slices.SortFunc(claims, func(a, b message.Claimed) int {
		return env.Turn{Slot: a.Slot, Proposer: a.Proposer}.Compare(env.Turn{Slot: b.Slot, Proposer: b.Proposer})
	})
	return claims
}

// WholeClaims also has the sales that gossip is spared. All who knew of one may restart before it has a row.
func (d *Book) WholeClaims() []message.Claimed {
	claims := d.Claims()
	for i, news := range claims {
		if news.Published && len(news.Sales) == 0 {
			for _, s := range d.ClaimOf(env.Turn{Slot: news.Slot, Proposer: news.Proposer}).SalesOf(news.Roots[0]) {
				claims[i].Sales = append(claims[i].Sales, s.Sale)
			}
		}
	}
	return claims
}

// MergeClaim takes in a peer's claim. Merging is commutative, associative and idempotent.
func (d *Book) MergeClaim(news message.Claimed) {
	if news.Slot < d.Window.Oldest() {
		return
	}
	c := d.EditClaim(env.Turn{Slot: news.Slot, Proposer: news.Proposer})
	before := *c
	c.Contested, c.Cleared = c.Contested || news.Contested, c.Cleared || news.Cleared
	c.addSuspects(news.Suspects)
	for _, root := range news.Imported {
		if !c.IsImported(root) && len(c.imported) < env.MaxBlocksPerTurn {
			c.imported, c.ImportedAt = append(slices.Clip(c.imported), root), d.After(0)
		}
	}
	for _, root := range slices.Concat(news.Signed, news.Roots) {
		c.addSigned(root)
	}
	for _, root := range news.Roots {
		switch {
		case c.Published:
		case news.Published:
			c.Roots, c.Published, c.PublishedAt = []auction.Hash{root}, true, d.Now
			d.WakeAt(d.Now)
		case len(c.Roots) < 2 && !c.Has(root):
			c.Roots = append(slices.Clip(c.Roots), root)
		}
	}
	d.addSales(env.Turn{Slot: news.Slot, Proposer: news.Proposer}, news.Sales...)
	if len(c.Roots) != len(before.Roots) || c.Published != before.Published {
		d.Node.TellFollowers(new(d.describeClaim(env.Turn{Slot: news.Slot, Proposer: news.Proposer}))) // they stand by only so long for it
	}
	d.Watcher.Merged(env.Turn{Slot: news.Slot, Proposer: news.Proposer})
}

// OnClaim accepts the first signed block that a voter sees for a turn. Voters
// never judge lateness, as their clocks could split them.
func (d *Book) OnClaim(from host.Route, m *message.Claim) {
	if !d.Node.Vote(m.Slot) {
		return
	}
	t := env.Turn{Slot: m.Slot, Proposer: m.Proposer}
	if d.Compare(t, m.Root); !m.Probe && !d.IsClaimed(t) {
		d.MergeClaim(message.Claimed{Slot: m.Slot, Proposer: m.Proposer, Roots: []auction.Hash{m.Root}})
	}
	if d.ClaimOf(t).Has(m.Root) {
		d.addSales(t, m.Sale)
	}
	if kept := d.keepFor(from, m); kept || !d.ClaimOf(t).Has(m.Root) || d.Node.MayHasten(m.Slot) {
		d.Send(from, &message.ClaimVote{Asked: m.Asked, Claimed: d.describeClaim(t), Pledges: m.Pledges, Kept: kept})
	}
}

// Watcher hears of changes to claims as they are made.
type Watcher interface {
	// Opened follows a claim's gaining a sale.
	Opened(env.Turn, *Sale)
	// Merged follows each piece of news of a claim.
	Merged(env.Turn)
}

// Sold reports whether a signed block is known for a proposer's turn, and whether it has been published.
func (d *Book) Sold(slot auction.Slot, proposer auction.PublicKey) (claimed, published bool) {
	t := env.Turn{Slot: slot, Proposer: proposer}
	return d.IsClaimed(t), d.ClaimOf(t).Published
}

// Imported reports whether a beacon node has executed and kept a claimed block's payload.
func (d *Book) Imported(m *message.Claim) bool {
	return d.ClaimOf(env.Turn{Slot: m.Slot, Proposer: m.Proposer}).IsImported(m.Root)
}

// Rival reports whether a claim's turn has another signed block, and what that sold if it is known to have been released.
func (d *Book) Rival(m *message.Claim) (signed bool, released *message.Sale) {
	c := d.ClaimOf(env.Turn{Slot: m.Slot, Proposer: m.Proposer})
	for _, s := range c.Sales {
		if s.Root != m.Root && (s.Given || c.IsPublished(s.Root)) {
			return true, &s.Sale
		}
	}
	return slices.ContainsFunc(c.Roots, func(root auction.Hash) bool { return root != m.Root }), nil
}

// A builder is suspect from when a quorum's nodes lack its payload until any node imports it. Its bids for the next slot
// must then build on that payload. A valid one so costs it nothing, and an invalid one cannot win again before the trial ends.

const maxSuspects = 8

// addSuspects keeps the same ones whatever their order.
func (c *Claim) addSuspects(news []message.Suspect) {
	if slices.ContainsFunc(news, func(s message.Suspect) bool { return !slices.Contains(c.Suspects, s) }) {
		all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(c.Suspects, news)), message.Suspect.Compare))
		c.Suspects = all[:min(len(all), maxSuspects)]
	}
}
