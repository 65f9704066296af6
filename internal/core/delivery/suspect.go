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
// The suspicion is part of the claim, and each voter follows it up, since the relay that raised it may die.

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
	// raised is set if this relay found the block suspect, and over once it has come to an end.
	raised, over                  bool
	heardAt, startedAt, nextRound time.Duration
	// verdicts is nil until it starts.
	verdicts map[roster.RelayID]auction.Verdict
}

func (q *inquiry) replied(id roster.RelayID) bool { return q.verdicts[id] != auction.Unreachable }
func (q *inquiry) lacks(id roster.RelayID) bool   { return q.verdicts[id] == auction.Dropped }

func (c *claim) isSuspect() bool { return len(c.suspects) > 0 && !c.cleared && !c.published }

func (d *Deliverer) onInquired(from roster.RelayID, m *message.Published) {
	t := turn{m.Slot, m.Proposer}
	if q := d.claimOf(t).inquiry; m.Verdict == auction.Held {
		d.clear(t)
	} else if q.verdicts != nil && m.Verdict != auction.Unreachable {
		q.verdicts[from] = m.Verdict
	}
}

// clear ends a suspicion everywhere.
func (d *Deliverer) clear(t turn) {
	if c := d.editClaim(t); c.isSuspect() {
		c.cleared = true
		d.tellVoters(t)
	}
}

func (d *Deliverer) isSuspect(b *block) bool {
	p := &b.publication
	failed := func(id roster.RelayID) bool { return p.blames(id) || p.verdicts[id] == auction.Dropped }
	return !p.refused && !p.blamed && d.Roster.IsQuorum(failed) && !d.claimOf(b.turn()).published
}

// reportSuspects names a suspect block's builders in its claim, unless they are about to be blamed outright.
func (d *Deliverer) reportSuspects(b *block) {
	if p := &b.publication; p.refused {
		d.clear(b.turn())
	} else if p.reportedIn < p.rounds && d.isSuspect(b) && !d.Roster.IsQuorum(p.blames) {
		c := d.editClaim(b.turn())
		p.reportedIn, c.inquiry.raised = p.rounds, true
		for _, bid := range b.search.bids {
			d.addSuspects(c, message.Suspect{Builder: bid.Rank.Builder, BlockHash: b.BlockHash, Root: b.Root})
		}
		d.tellVoters(b.turn())
	}
}

// addSuspects keeps the same ones whatever their order.
func (d *Deliverer) addSuspects(c *claim, news ...message.Suspect) {
	if len(c.suspects) == 0 && len(news) > 0 {
		c.inquiry.heardAt = d.After(0)
	}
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
			if c.isSuspect() && slices.ContainsFunc(c.suspects, barred) {
				return unproved
			}
		}
	}
	return nil
}

// suspects reports whether a block is kept in hand for a verdict on its builder.
func (d *Deliverer) suspects(b *block) bool {
	c := d.claimOf(b.turn())
	return d.isSuspect(b) && (c.isSuspect() && !c.inquiry.over || !d.Due(b.publication.startedAt+rejectAfter))
}

// inquire follows up a suspicion, and blames the builders if that ends badly.
func (d *Deliverer) inquire(t turn, c *claim) {
	q, root := &c.inquiry, c.suspects[0].Root
	if known := d.slot(t.slot).sighting(root); known != nil && known.Supported { // a node may hold a block that it has not executed
		d.clear(t)
		return
	}
	if q.verdicts == nil {
		patience := max(d.SlotDuration-inquiryTime, deliveryLimit) // a test chain's slots may be shorter than an import
		if !d.Due(min(d.Now+d.untilStart(t.slot), q.heardAt) + patience) {
			return
		}
		q.startedAt, q.nextRound, q.verdicts = d.Now, d.Now, map[roster.RelayID]auction.Verdict{}
	}
	switch {
	case d.Due(q.startedAt+inquiryTime) && d.Roster.IsQuorum(q.lacks):
		for _, s := range c.suspects {
			bid := &auction.Bid{Key: auction.Key{Slot: t.slot}, Rank: auction.Rank{Builder: s.Builder, BlockHash: s.BlockHash}}
			d.Emit(InvalidPayload{Bid: bid, Detail: "beacon nodes broadcast the block, and could not import it"})
		}
		q.over = true
	case d.Due(q.startedAt + inquiryLimit):
		q.over = true
	case d.Due(q.nextRound):
		d.Canvass(&message.PublishFor{Slot: t.slot, Proposer: t.proposer, Root: root, By: host.Forever}, q.replied, d.Now > q.startedAt)
		q.nextRound = d.After(locateRetry)
	}
}
