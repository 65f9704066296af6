package release

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const claimRetry = 100 * time.Millisecond

// What a proposer is told whose block cannot have its turn.
var (
	Equivocation = auction.Refuse(auction.Equivocation, "the proposer has signed another block for this slot")
	SignedLate   = auction.Refuse(auction.TooLate, "it is too late in the slot, and no relay read this block in time")
)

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

func (d *Releaser) newBallot(b env.SignedBlock) ballot {
	late := d.NetworkTime > d.lateAt(b.Key.Slot) && !d.isSupported(&b) && !d.claims.ClaimOf(b.Turn()).Has(b.Root)
	return ballot{late: late, votes: host.Votes{}, nextRound: d.Now, keepBy: d.keepBy(b.Key.Slot)}
}

// claimSlot asks for votes until the block has won the slot or lost it.
func (d *Releaser) claimSlot(b *block) (won bool, lost *auction.Refusal) {
	v := &b.ballot
	if b.publication.rounds == 0 {
		v.name(d.pledges(b), d.Now)
	}
	if v.won = v.won || d.claims.ClaimOf(b.Turn()).IsPublished(b.Root) || d.hasWon(v); v.won {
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
	if slot := b.Key.Slot; v.late && v.refusal != Equivocation && d.awaitsEnvelope(slot) {
		d.WakeAt(d.Now + d.lastEnvelope(slot) - d.NetworkTime)
		return false, nil // it may yet have the votes
	}
	return false, v.refusal
}

func (d *Releaser) OnClaimVote(from roster.RelayID, vote *message.ClaimVote) {
	t := env.Turn{Slot: vote.Claimed.Slot, Proposer: vote.Claimed.Proposer}
	if vote.Claimed.Published {
		d.claims.MergeClaim(vote.Claimed)
	} else if vote.Claimed.Contested {
		d.claims.EditClaim(t).Contested = true
	}
	for _, b := range d.blocks {
		if vote.Asked.Boot == d.Boot && b.Turn() == t && !b.ballot.won {
			d.countVote(b, from, vote)
		}
	}
}

func (d *Releaser) countVote(b *block, from roster.RelayID, vote *message.ClaimVote) {
	switch v, roots := &b.ballot, vote.Claimed.Roots; {
	case len(roots) == 0 && v.late:
		v.votes.Add(from, vote.Asked)
		if d.Roster.IsQuorum(v.votes.Unexpired(d.Now)) {
			v.refusal = d.Window.Doubt(b.Key.Slot, SignedLate)
		}
	case len(roots) == 0:
	case len(roots) > 1 || roots[0] != b.Root:
		v.refusal = Equivocation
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

func (d *Releaser) hasWon(v *ballot) bool {
	return !v.late && d.Roster.IsQuorum(v.votes.Unexpired(d.Now)) && d.isKept(v)
}

// KeepPatience is the most that P4's second can spare for disks. Stalled ones must not cost a proposer its block, or the co-op its stake.
const KeepPatience = revealBy - minHeadStart

// keepBy returns when a block that has just come stops waiting for disks. A late one must still have time to leave.
func (d *Releaser) keepBy(slot auction.Slot) time.Duration {
	left := d.UnsupportedBy(slot) - d.LatestTime()
	if left <= 0 { // only support can release it now
		return d.Now + KeepPatience
	}
	return min(d.StartOf(slot)+KeepPatience, d.Now+max(left/2, left-PublishPatience))
}

func (d *Releaser) isKept(v *ballot) bool { return d.Roster.IsQuorum(v.keeps) || d.Due(v.keepBy) }

func (v *ballot) keeps(id roster.RelayID) bool { return slices.Contains(v.keptBy, id) }
