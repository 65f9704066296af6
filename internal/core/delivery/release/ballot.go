package release

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	claimRetry = 100 * time.Millisecond
	// KeepPatience is the most that P4's second can spare for disks. Stalled ones must not cost a proposer its block, or the co-op its stake.
	KeepPatience = revealBy - minHeadStart
)

// What a proposer is told whose block cannot have its turn.
var (
	Equivocation = auction.Refuse(auction.Equivocation, "the proposer has signed another block for this slot")
	SignedLate   = auction.Refuse(auction.TooLate, "it is too late in the slot, and no relay read this block in time")
)

// ballot has what voters have said of one block. It keeps no verdict, since later news can overturn any but a win.
type ballot struct {
	pledges []auction.Pledge
	// votes are for the block, and kept are those of them that are on the voters' disks. vacant are from voters that had no block.
	votes, kept, vacant host.Votes
	// accepted is set once any voter has the block, and opposed once any has another.
	accepted, opposed bool
	// claimedAt is when votes were first asked for. Until then a round only asks what the voters have.
	claimedAt *time.Duration
	rounds    int
	nextRound time.Duration

	// chosen is set once a quorum's votes have counted together, and won once their disks need no more waiting for.
	chosen, won bool
}

func newBallot(now time.Duration) ballot {
	return ballot{votes: host.Votes{}, kept: host.Votes{}, vacant: host.Votes{}, nextRound: now}
}

// isLate reports whether a block is known neither to have reached any relay in time, nor to have support.
func (d *Releaser) isLate(b *block) bool {
	return b.cameAt > d.lateAt(b.Key.Slot) && !b.ballot.accepted && !d.isSupported(&b.SignedBlock) && !d.claims.ClaimOf(b.Turn()).Has(b.Root)
}

// claimSlot asks for votes until the block has won the slot or lost it.
func (d *Releaser) claimSlot(b *block) (won bool, lost *auction.Refusal) {
	v, slot, late := &b.ballot, b.Key.Slot, d.isLate(b)
	if b.publication.rounds == 0 {
		v.name(d.pledges(b), d.Now)
	}
	if v.won = v.won || d.claims.ClaimOf(b.Turn()).IsPublished(b.Root) || d.hasWon(b); v.won {
		return true, nil
	}
	if !late && v.claimedAt == nil && d.mayClaim(b) {
		v.claimedAt, v.nextRound, v.rounds = new(d.Now), d.Now, 0
	}
	lost = d.whyLost(b)
	if lost == nil && (late || d.mayClaim(b)) && d.Due(v.nextRound) {
		claim := &message.Claim{Asked: d.Stamp(), Slot: slot, Proposer: b.Proposer, Root: b.Root, Probe: late, Sale: b.sale(), Pledges: v.pledges}
		answered := v.kept
		if late {
			answered = v.vacant
		}
		d.Canvass(claim, answered.Unexpired(d.Now), v.rounds > 1)
		v.rounds, v.nextRound = v.rounds+1, d.After(claimRetry+d.Peers.Queueing())
	}
	if late && !v.opposed && d.awaitsEnvelope(slot) {
		d.WakeAt(d.Now + d.lastEnvelope(slot) - d.NetworkTime)
		return false, nil // it may yet have the votes
	}
	return false, lost
}

// whyLost returns the refusal that the voters' answers so far amount to, if any.
func (d *Releaser) whyLost(b *block) *auction.Refusal {
	switch v := &b.ballot; {
	case v.opposed && !v.chosen:
		return Equivocation
	case d.isLate(b) && d.Roster.IsQuorum(v.vacant.Cast):
		return d.Window.Doubt(b.Key.Slot, SignedLate)
	}
	return nil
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
	case len(roots) == 0:
		v.vacant.Add(from, vote.Asked)
	case len(roots) > 1 || roots[0] != b.Root:
		v.opposed = true
	case !includes(vote.Pledges, v.pledges):
		v.accepted = true
	default:
		v.accepted = true
		if v.votes.Add(from, vote.Asked); vote.Kept {
			v.kept.Add(from, vote.Asked)
		}
	}
}

// hasWon never counts old votes together with unsynced ones. A voter that forgets one of those learns from its peers
// only what was decided within VoteLifetime.
func (d *Releaser) hasWon(b *block) bool {
	v := &b.ballot
	if d.Roster.IsQuorum(v.kept.Within(d.KeptLifetime(), d.Now)) {
		return true
	}
	v.chosen = v.chosen || d.Roster.IsQuorum(v.votes.Unexpired(d.Now))
	return v.chosen && v.claimedAt != nil && (d.Roster.IsQuorum(v.kept.Cast) || d.Due(d.keepBy(b)))
}

// keepBy returns when a block stops waiting for disks. It must still have time to leave by the deadline that now holds.
func (d *Releaser) keepBy(b *block) time.Duration {
	since := max(*b.ballot.claimedAt, d.Now+d.UntilStart(b.Key.Slot))
	left := min(d.releaseBy(&b.SignedBlock)-d.LatestTime(), time.Hour) + d.Now - since
	if left <= 0 { // only support can release it now
		return since + KeepPatience
	}
	return since + min(KeepPatience, max(left/2, left-PublishPatience))
}
