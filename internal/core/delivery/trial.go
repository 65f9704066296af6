package delivery

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A payload is judged by what beacon nodes import, since clients answer an invalid one with anything from 200 to 500.
// From its claim on, each voter examines its own nodes and tells the others.
//
// One import, at any relay, acquits the builder for good. It is convicted only if, as the slot ends, a quorum's nodes
// have been given the payload, have done with it and lack it. A node that still has it in hand puts that off for up to
// a slot. So no slow node, and no broken ones beside one that works, can cost an honest builder its place.

const (
	examineEvery = 500 * time.Millisecond
	// closingTime is how long before the slot's end the examinations that can convict begin.
	closingTime = 500 * time.Millisecond
)

// trial gathers what relays' nodes have made of a sale's payload.
type trial struct {
	// No builder is convicted before endsAt, or after lapsesAt.
	nextExamination, endsAt, lapsesAt time.Duration
	// testimony has each relay's latest.
	testimony map[roster.RelayID]*message.Testimony
	// faulted is set once some node has refused the block for a fault that is not its builder's.
	faulted bool
	// search finds who bid the block, once that matters.
	search *search
}

func (d *Deliverer) newTrial(slot auction.Slot) trial {
	start := d.Now + min(d.untilStart(slot), 2*d.SlotDuration)
	// A test chain's slots may be shorter than an import.
	endsAt := start + max(d.SlotDuration, deliveryLimit+closingTime)
	return trial{
		nextExamination: d.After(max(start-d.Now, 0) + examineEvery),
		endsAt:          endsAt, lapsesAt: max(endsAt+d.SlotDuration-closingTime, d.Now+deliveryLimit),
		testimony: map[roster.RelayID]*message.Testimony{},
	}
}

func (t *trial) anySays(verdict auction.Verdict) bool {
	for _, m := range t.testimony {
		if m.Verdict == verdict {
			return true
		}
	}
	return false
}

// try takes a trial as far as it can go.
func (d *Deliverer) try(t turn, c *claim, s *sale) (over bool) {
	lapsed := d.Due(s.lapsesAt)
	if closing := s.endsAt - closingTime; !lapsed && d.Due(s.nextExamination) {
		d.Emit(Examine{Slot: t.slot, Proposer: t.proposer, Root: s.Root, Final: d.Now >= closing})
		if s.nextExamination = d.Now + examineEvery; d.Now < closing {
			s.nextExamination = min(s.nextExamination, closing)
		}
		d.WakeAt(s.nextExamination)
	}
	if c.isImported(s.Root) {
		return lapsed
	}
	// A node that says nothing may have dropped the block for the fault that another names, unless some node has passed it.
	silenceCounts := !s.faulted && !c.cleared || c.isPublished(s.Root)
	quorumLacks := func(final bool) bool {
		return d.Roster.IsQuorum(func(id roster.RelayID) bool {
			m := s.testimony[id]
			return m != nil && (m.Final || !final) && (m.Verdict == auction.InvalidPayload || m.Verdict == auction.Dropped && silenceCounts)
		})
	}
	if !quorumLacks(false) {
		if s.search != nil && !silenceCounts {
			d.clear(t)
		}
		return lapsed
	}
	accused := d.accuse(t, s)
	if !d.Due(s.endsAt) || !quorumLacks(true) || s.anySays(auction.Unproven) && !lapsed || len(accused) == 0 {
		return lapsed
	}
	reason := "beacon nodes took the payload, and none imported it"
	if s.anySays(auction.InvalidPayload) {
		reason = "execution engines refused the payload, and no beacon node imported it"
	}
	for _, bid := range accused {
		host.Assert(bid.Rank.BlockHash == s.BlockHash, "only those who bid a block are blamed for it")
		d.Emit(InvalidPayload{Bid: bid, Detail: reason})
	}
	return true
}

// accuse returns the bids for a block that nodes lack, and makes suspects of their builders.
func (d *Deliverer) accuse(t turn, s *sale) []*auction.Bid {
	if s.search == nil {
		s.search = d.searchFor(s.Sale)
	}
	if !d.Roster.IsQuorum(s.search.replied) {
		d.askVoters(s.search, s.search.replied)
	}
	news := message.Claimed{Slot: t.slot, Proposer: t.proposer}
	for _, bid := range s.search.bids {
		news.Suspects = append(news.Suspects, message.Suspect{Builder: bid.Rank.Builder, BlockHash: s.BlockHash, Root: s.Root})
	}
	d.MergeClaim(news)
	return s.search.bids
}

// Examined reports how an Examine went.
func (d *Deliverer) Examined(job Examine, verdict auction.Verdict) {
	if job.Late || job.Slot < d.window.Oldest() {
		d.examinedLate(job.Root, verdict)
		d.Tick()
		return
	}
	t := turn{job.Slot, job.Proposer}
	for _, s := range d.claimOf(t).salesOf(job.Root) {
		s.shown = s.shown || verdict == auction.Broadcast
	}
	m := &message.Testimony{Slot: job.Slot, Proposer: job.Proposer, Root: job.Root, Verdict: verdict, Final: job.Final}
	if verdict != auction.Unreachable && !d.claimOf(t).isImported(job.Root) {
		d.Broadcast(d.Roster.AllVoters(), m)
	}
	d.onTestimony(d.Self.ID, m)
	d.Tick()
}

func (d *Deliverer) onTestimony(from roster.RelayID, m *message.Testimony) {
	if m.Verdict.IsImported() {
		d.MergeClaim(message.Claimed{Slot: m.Slot, Proposer: m.Proposer, Imported: []auction.Hash{m.Root}})
	}
	for _, s := range d.claimOf(turn{m.Slot, m.Proposer}).salesOf(m.Root) {
		// Nodes that have since gone silent take nothing back.
		if last := cmp.Or(s.testimony[from], m); m.Verdict != auction.Unreachable && (m.Final || !last.Final) {
			s.testimony[from], s.faulted = m, s.faulted || m.Verdict == auction.Rejected
		}
	}
}
