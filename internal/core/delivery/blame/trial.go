package blame

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Examine asks what this relay's beacon nodes have made of a claimed block's payload. Examined follows.
type Examine struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
	Root     auction.Hash
	// Final is set as the slot ends, and from then on.
	Final bool
	// Late is set if the answer only decides a row, and is no testimony.
	Late bool
	// Roster is for the caller to note which node asked.
	Roster roster.Fingerprint
}

// InvalidPayload is news that a quorum's beacon nodes were given a bid's payload, and that none imported it within its slot.
type InvalidPayload struct {
	Bid    *auction.Bid
	Detail string
}

const (
	examineEvery = 500 * time.Millisecond
	// ClosingTime is how long before the slot's end the examinations that can convict begin.
	ClosingTime = 500 * time.Millisecond
)

// trial gathers what relays' nodes have made of a sale's payload.
type trial struct {
	message.Sale
	// No builder is convicted before endsAt, or after lapsesAt.
	nextExamination, endsAt, lapsesAt time.Duration
	// testimony has each relay's latest.
	testimony map[roster.RelayID]*message.Testimony
	// faulted is set once some node has refused the block for a fault that is not its builder's.
	faulted bool
	// search finds who bid the block, once that matters.
	search *locate.Search
}

// Opened starts a sale's trial.
func (d *Judge) Opened(t env.Turn, s *claims.Sale) { d.trials.Edit(t.Slot)[s] = d.newTrial(s) }

// NextExaminationOf returns when this relay's nodes are next asked about a sale's payload.
func (d *Judge) NextExaminationOf(t env.Turn, s *claims.Sale) time.Duration {
	return d.trials.Known[t.Slot][s].nextExamination
}

func (d *Judge) newTrial(s *claims.Sale) *trial {
	start := d.Now + min(d.UntilStart(s.Key.Slot), 2*d.SlotDuration)
	// A test chain's slots may be shorter than an import.
	endsAt := start + max(d.SlotDuration, env.DeliveryLimit+ClosingTime)
	return &trial{
		Sale:            s.Sale,
		nextExamination: d.After(max(start-d.Now, 0) + examineEvery),
		endsAt:          endsAt, lapsesAt: max(endsAt+d.SlotDuration-ClosingTime, d.Now+env.DeliveryLimit),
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

// Try takes a trial as far as it can go.
func (d *Judge) Try(t env.Turn, c *claims.Claim, sold *claims.Sale) (over bool) {
	s := d.trials.Known[t.Slot][sold]
	lapsed := d.Due(s.lapsesAt)
	if closing := s.endsAt - ClosingTime; !lapsed && d.Due(s.nextExamination) {
		d.Emit(Examine{Slot: t.Slot, Proposer: t.Proposer, Root: s.Root, Final: d.Now >= closing})
		if s.nextExamination = d.Now + examineEvery; d.Now < closing {
			s.nextExamination = min(s.nextExamination, closing)
		}
		d.WakeAt(s.nextExamination)
	}
	if c.IsImported(s.Root) {
		return lapsed
	}
	// A node that says nothing may have dropped the block for the fault that another names, unless some node has passed it.
	silenceCounts := !s.faulted && !c.Cleared || c.IsPublished(s.Root)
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
func (d *Judge) accuse(t env.Turn, s *trial) []*auction.Bid {
	if s.search == nil {
		s.search = d.locator.SearchFor(s.Sale)
	}
	if !d.Roster.IsQuorum(s.search.Replied) {
		d.locator.AskVoters(s.search, s.search.Replied)
	}
	news := message.Claimed{Slot: t.Slot, Proposer: t.Proposer}
	for _, bid := range s.search.Bids {
		news.Suspects = append(news.Suspects, message.Suspect{Builder: bid.Rank.Builder, BlockHash: s.BlockHash, Root: s.Root})
	}
	d.claims.MergeClaim(news)
	return s.search.Bids
}

// Testify tells the voters what this relay's nodes have made of a payload.
func (d *Judge) Testify(job Examine, verdict auction.Verdict) {
	t := env.Turn{Slot: job.Slot, Proposer: job.Proposer}
	for _, s := range d.claims.ClaimOf(t).SalesOf(job.Root) {
		s.Shown = s.Shown || verdict == auction.Broadcast
	}
	m := &message.Testimony{Slot: job.Slot, Proposer: job.Proposer, Root: job.Root, Verdict: verdict, Final: job.Final}
	if verdict != auction.Unreachable && !d.claims.ClaimOf(t).IsImported(job.Root) {
		d.Broadcast(d.Roster.AllVoters(), m)
	}
	d.OnTestimony(d.Self.ID, m)
}

func (d *Judge) OnTestimony(from roster.RelayID, m *message.Testimony) {
	if m.Verdict.IsImported() {
		d.claims.MergeClaim(message.Claimed{Slot: m.Slot, Proposer: m.Proposer, Imported: []auction.Hash{m.Root}})
	}
	for _, sold := range d.claims.ClaimOf(env.Turn{Slot: m.Slot, Proposer: m.Proposer}).SalesOf(m.Root) {
		s := d.trials.Known[m.Slot][sold]
		// Nodes that have since gone silent take nothing back.
		if last := cmp.Or(s.testimony[from], m); m.Verdict != auction.Unreachable && (m.Final || !last.Final) {
			s.testimony[from], s.faulted = m, s.faulted || m.Verdict == auction.Rejected
		}
	}
}
