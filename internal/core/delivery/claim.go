package delivery

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const claimRetry = 100 * time.Millisecond

var (
	equivocation = auction.Refuse(auction.Equivocation, "the proposer has signed another block for this slot")
	signedLate   = auction.Refuse(auction.TooLate, "it is too late in the slot, and no relay read this block in time")
)

// turn is one validator's right to propose in a slot.
type turn struct {
	slot     auction.Slot
	proposer auction.PublicKey
}

func (t turn) compare(other turn) int {
	return cmp.Or(cmp.Compare(t.slot, other.slot), bytes.Compare(t.proposer[:], other.proposer[:]))
}

func (b *SignedBlock) turn() turn { return turn{b.Key.Slot, b.Proposer} }

// claim is a grow-only set of the signed blocks accepted for a turn. A voter
// votes for a block only while the set holds that block alone, and any two
// quorums share a voter, so at most one block gets a quorum. Only that one
// can be published, and the news that it has been replaces the set.
//
// A restarted voter does not trust its disk for that: it learns claims from
// a quorum, or never votes in that slot again. Only rows need the disk (keep.go).
type claim struct {
	// roots stops growing at two, since a third could change nothing.
	roots                         []auction.Hash
	published, contested, cleared bool
	// imported are the blocks whose payloads some node has executed and kept.
	imported []auction.Hash
	suspects []message.Suspect
	sales    []*sale

	// The rest is this relay's own. The times are when it heard of the publication and of the import.
	publishedAt, importedAt time.Duration
	// recorded is set once it has set about recording the bid.
	recorded bool
	// rejection is the last verdict against the claimed block. It stands once the block may not be tried again.
	rejection *auction.Refusal
}

func (c claim) isImported(root auction.Hash) bool { return slices.Contains(c.imported, root) }

func (c claim) isPublished(root auction.Hash) bool { return c.published && c.roots[0] == root }

func (c claim) has(root auction.Hash) bool { return slices.Contains(c.roots, root) }

func (d *Deliverer) claimOf(t turn) claim {
	if s := d.slots[t.slot]; s != nil && s.claims[t.proposer] != nil {
		return *s.claims[t.proposer]
	}
	return claim{}
}

// editClaim returns a claim for changing.
func (d *Deliverer) editClaim(t turn) *claim {
	claims := d.slot(t.slot).claims
	if claims[t.proposer] == nil {
		claims[t.proposer] = &claim{}
	}
	return claims[t.proposer]
}

func (d *Deliverer) describeClaim(t turn) message.Claimed {
	c := d.claimOf(t)
	news := message.Claimed{
		Slot: t.slot, Proposer: t.proposer, Roots: c.roots, Published: c.published, Contested: c.contested, Imported: c.imported, Suspects: c.suspects, Cleared: c.cleared,
	}
	for _, s := range c.sales {
		// Gossip is spared the rest, as a quorum has them and the publisher has lived to tell.
		if !c.published || c.has(s.Root) && !c.isImported(s.Root) {
			news.Sales = append(news.Sales, s.Sale)
		}
	}
	return news
}

// tellVoters passes on what this relay has added to a claim. Gossip would not, since nobody pulls from a follower.
func (d *Deliverer) tellVoters(t turn) { d.Broadcast(d.Roster.AllVoters(), new(d.describeClaim(t))) }

func (d *Deliverer) isClaimed(t turn) bool { return len(d.claimOf(t).roots) > 0 }

// Claimed reports whether a signed block of an auction's proposer is known to have closed it.
func (d *Deliverer) Claimed(key auction.Key) bool {
	if d.slots[key.Slot] == nil {
		return false
	}
	a := d.window.Find(key)
	return a.IsOpen() && d.isClaimed(turn{key.Slot, a.Opening.Proposer})
}

// Claims returns what gossip is to carry.
func (d *Deliverer) Claims() (claims []message.Claimed) {
	for slot, s := range d.slots {
		for proposer, c := range s.claims {
			if len(c.roots) > 0 || c.contested || len(c.imported) > 0 || len(c.suspects) > 0 {
				claims = append(claims, d.describeClaim(turn{slot, proposer}))
			}
		}
	}
	slices.SortFunc(claims, func(a, b message.Claimed) int {
		return turn{a.Slot, a.Proposer}.compare(turn{b.Slot, b.Proposer})
	})
	return claims
}

// WholeClaims also has the sales that gossip is spared. All who knew of one may restart before it has a row.
func (d *Deliverer) WholeClaims() []message.Claimed {
	claims := d.Claims()
	for i, news := range claims {
		if news.Published && len(news.Sales) == 0 {
			for _, s := range d.claimOf(turn{news.Slot, news.Proposer}).salesOf(news.Roots[0]) {
				claims[i].Sales = append(claims[i].Sales, s.Sale)
			}
		}
	}
	return claims
}

// MergeClaim takes in a peer's claim. Merging is commutative, associative and idempotent.
func (d *Deliverer) MergeClaim(news message.Claimed) {
	if news.Slot < d.window.Oldest() {
		return
	}
	c := d.editClaim(turn{news.Slot, news.Proposer})
	before := *c
	c.contested, c.cleared = c.contested || news.Contested, c.cleared || news.Cleared
	c.addSuspects(news.Suspects)
	for _, root := range news.Imported {
		if !c.isImported(root) && len(c.imported) < maxBlocksPerTurn {
			c.imported, c.importedAt = append(slices.Clip(c.imported), root), d.After(0)
		}
	}
	for _, root := range news.Roots {
		switch {
		case c.published:
		case news.Published:
			c.roots, c.published, c.publishedAt = []auction.Hash{root}, true, d.Now
			d.WakeAt(d.Now)
		case len(c.roots) < 2 && !c.has(root):
			c.roots = append(slices.Clip(c.roots), root)
		}
	}
	d.addSales(c, news.Sales...)
	if len(c.roots) != len(before.roots) || c.published != before.published {
		d.node.TellFollowers(new(d.describeClaim(turn{news.Slot, news.Proposer}))) // they stand by only so long for it
	}
	d.postFindings(turn{news.Slot, news.Proposer})
}

// onClaim accepts the first signed block that a voter sees for a turn. Voters
// never judge lateness, as their clocks could split them.
func (d *Deliverer) onClaim(from host.Route, m *message.Claim) {
	if !d.node.Vote(m.Slot) {
		return
	}
	t := turn{m.Slot, m.Proposer}
	if !m.Probe && !d.isClaimed(t) {
		d.MergeClaim(message.Claimed{Slot: m.Slot, Proposer: m.Proposer, Roots: []auction.Hash{m.Root}})
	}
	if d.claimOf(t).has(m.Root) {
		d.addSales(d.editClaim(t), m.Sale)
	}
	d.Send(from, &message.ClaimVote{Asked: m.Asked, Claimed: d.describeClaim(t), Pledges: m.Pledges, Kept: d.keepFor(from, m)})
}

// ballot gathers a quorum's votes for one block.
type ballot struct {
	// late is set while it is not known whether the block reached any relay in
	// time. The votes are then those of voters that have no block for the slot.
	late      bool
	pledges   []auction.Pledge
	votes     host.Votes
	rounds    int
	nextRound time.Duration
	// keptBy have the sale on disk. A quorum of them is awaited until keepBy.
	keptBy []roster.RelayID
	keepBy time.Duration

	won     bool
	refusal *auction.Refusal
}

func (d *Deliverer) newBallot(b SignedBlock) ballot {
	late := d.NetworkTime > d.lateAt(b.Key.Slot) && !d.isSupported(&b) && !d.claimOf(b.turn()).has(b.Root)
	return ballot{late: late, votes: host.Votes{}, nextRound: d.Now, keepBy: d.keepBy(b.Key.Slot)}
}

// claimSlot asks for votes until the block has won the slot or lost it.
func (d *Deliverer) claimSlot(b *block) (won bool, lost *auction.Refusal) {
	v := &b.ballot
	if b.publication.rounds == 0 {
		v.name(d.pledges(b), d.Now)
	}
	if v.won = v.won || d.claimOf(b.turn()).isPublished(b.Root) || d.hasWon(v); v.won {
		return true, nil
	}
	if v.late && d.isSupported(&b.SignedBlock) {
		*v = d.newBallot(b.SignedBlock)
	}
	if v.refusal == nil && (v.late || d.mayClaim(b)) && d.Due(v.nextRound) {
		claim := &message.Claim{Asked: d.Stamp(), Slot: b.Key.Slot, Proposer: b.Proposer, Root: b.Root, Probe: v.late, Sale: b.sale(), Pledges: v.pledges}
		voted := v.votes.Unexpired(d.Now)
		d.Canvass(claim, func(id roster.RelayID) bool { return voted(id) && (v.late || v.keeps(id)) }, v.rounds > 1)
		v.rounds, v.nextRound = v.rounds+1, d.After(claimRetry+d.Peers.Queueing())
	}
	if slot := b.Key.Slot; v.late && v.refusal != equivocation && d.awaitsEnvelope(slot) {
		d.WakeAt(d.Now + d.lastEnvelope(slot) - d.NetworkTime)
		return false, nil // it may yet have the votes
	}
	return false, v.refusal
}

func (d *Deliverer) onClaimVote(from roster.RelayID, vote *message.ClaimVote) {
	t := turn{vote.Claimed.Slot, vote.Claimed.Proposer}
	if vote.Claimed.Published {
		d.MergeClaim(vote.Claimed)
	} else if vote.Claimed.Contested {
		d.editClaim(t).contested = true
	}
	for _, b := range d.blocks {
		if vote.Asked.Boot == d.Boot && b.turn() == t && !b.ballot.won {
			d.countVote(b, from, vote)
		}
	}
}

func (d *Deliverer) countVote(b *block, from roster.RelayID, vote *message.ClaimVote) {
	switch v, roots := &b.ballot, vote.Claimed.Roots; {
	case len(roots) == 0 && v.late:
		v.votes.Add(from, vote.Asked)
		if d.Roster.IsQuorum(v.votes.Unexpired(d.Now)) {
			v.refusal = d.window.Doubt(b.Key.Slot, signedLate)
		}
	case len(roots) == 0:
	case len(roots) > 1 || roots[0] != b.Root:
		v.refusal = equivocation
	default:
		if v.late {
			// Some relay had this block in time, so the claim may go ahead.
			v.late, v.votes, v.nextRound, b.vetting.done = false, host.Votes{}, d.Now, true
		}
		if includes(vote.Pledges, v.pledges) {
			v.votes.Add(from, vote.Asked)
		}
		if vote.Kept && !v.keeps(from) {
			v.keptBy = append(v.keptBy, from)
		}
		v.won = d.hasWon(v)
	}
}

func (d *Deliverer) hasWon(v *ballot) bool {
	return !v.late && d.Roster.IsQuorum(v.votes.Unexpired(d.Now)) && d.isKept(v)
}
