package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A block is suspect once a quorum's nodes have broadcast it and not imported it. A proposer cannot bring that about: they
// would have refused a block that was wrong in any other way. Their execution clients may only be slow, so its builder is
// blamed only if they still lack it as the slot ends. Meanwhile that builder's bids for the next slot must build on the
// block. A valid one then costs it nothing, and an invalid one leaves no bid to blank the next auction.

const (
	// inquiryTime is how long before the slot's end the nodes are asked again, and how long all are waited for.
	inquiryTime = 500 * time.Millisecond
	// inquiryLimit is how long a quorum is waited for.
	inquiryLimit = 2 * time.Second
	maxSuspects  = 8
)

var unproved = auction.Refuse(auction.BuilderNotAllowed,
	"beacon nodes have not imported this builder's block of the last slot, so in this slot it may bid only on that block")

// inquiry asks every voter whether its nodes have a suspect block by now.
type inquiry struct {
	startedAt, nextRound time.Duration
	// verdicts is nil until it starts.
	verdicts map[roster.RelayID]auction.Verdict
	// cleared is set once any node has the block.
	cleared bool
}

func (q *inquiry) replied(id roster.RelayID) bool { return q.verdicts[id] != auction.Unreachable }
func (q *inquiry) lacks(id roster.RelayID) bool   { return q.verdicts[id] == auction.Dropped }

func (q *inquiry) take(from roster.RelayID, verdict auction.Verdict) {
	if q.verdicts != nil && verdict != auction.Unreachable {
		q.verdicts[from], q.cleared = verdict, q.cleared || verdict == auction.Held
	}
}

func (d *Deliverer) isSuspect(b *block) bool {
	p := &b.publication
	failed := func(id roster.RelayID) bool { return p.blames(id) || p.verdicts[id] == auction.Dropped }
	return !p.refused && !p.blamed && d.Roster.IsQuorum(failed) && !d.claimOf(b.turn()).published
}

// reportSuspects names a suspect block's builders in its claim, unless they are about to be blamed outright.
func (d *Deliverer) reportSuspects(b *block) {
	if p := &b.publication; p.reportedIn < p.rounds && d.isSuspect(b) && !d.Roster.IsQuorum(p.blames) {
		p.reportedIn = p.rounds
		for _, bid := range b.search.bids {
			d.editClaim(b.turn()).addSuspects(message.Suspect{Builder: bid.Rank.Builder, BlockHash: b.BlockHash})
		}
		d.tellVoters(b.turn())
	}
}

// addSuspects keeps the same ones whatever their order.
func (c *claim) addSuspects(news ...message.Suspect) {
	if slices.ContainsFunc(news, func(s message.Suspect) bool { return !slices.Contains(c.suspects, s) }) {
		all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(c.suspects, news)), message.Suspect.Compare))
		c.suspects = all[:min(len(all), maxSuspects)]
	}
}

// WhyNotBid says why a builder may not bid in an auction just now, if it may not.
func (d *Deliverer) WhyNotBid(key auction.Key, builder auction.PublicKey) *auction.Refusal {
	barred := func(s message.Suspect) bool { return s.Builder == builder && s.BlockHash != key.Parent }
	if last := d.slots[key.Slot-1]; last != nil {
		for _, c := range last.claims {
			if !c.published && slices.ContainsFunc(c.suspects, barred) {
				return unproved
			}
		}
	}
	return nil
}

// suspects reports whether a block is still to be watched, and blames its builder if that ends badly.
func (d *Deliverer) suspects(b *block) bool {
	q, slot := &b.inquiry, b.Key.Slot
	if !d.isSuspect(b) || q.cleared || d.slot(slot).sighting(b.Root) != nil {
		return false
	}
	if q.verdicts == nil {
		if !d.Due(min(d.Now+d.untilStart(slot+1)-inquiryTime, b.publication.startedAt+d.SlotDuration)) {
			return true
		}
		q.startedAt, q.nextRound, q.verdicts = d.Now, d.Now, map[roster.RelayID]auction.Verdict{}
	}
	switch {
	case d.Due(q.startedAt+inquiryTime) && d.Roster.IsQuorum(q.lacks):
		d.blame(b, "beacon nodes broadcast the block, and could not import it")
		return false
	case d.Due(q.startedAt + inquiryLimit):
		return false
	case d.Due(q.nextRound):
		question := &message.PublishFor{Slot: slot, Proposer: b.Proposer, Root: b.Root, By: host.Forever}
		d.Canvass(question, q.replied, d.Now > q.startedAt)
		q.nextRound = d.After(locateRetry)
	}
	return true
}
