package release

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// PublishPatience is how long beacon nodes have before more are tried.
	PublishPatience = 250 * time.Millisecond
	// RejectAfter is how long a block is tried whatever the verdicts. Nodes refuse a block while
	// they import another relay's copy, and in this time that ends or the relay's news comes.
	RejectAfter = time.Second
)

// publication gets a claimed block broadcast. This relay's own beacon nodes go
// first. If they are slow, down, or reject it, perhaps because they lag, a peer
// in each region tries its own. Those may lag too, so it takes a quorum to refuse.
type publication struct {
	// alone is set if the block goes without its payload: see vet.go.
	alone                bool
	rounds               int
	startedAt, nextRound time.Duration
	// verdicts has what each relay's beacon nodes last said.
	verdicts map[roster.RelayID]auction.Verdict
	// doubtAt is when the rejections so far are next forgotten, and retried is set once they have been.
	doubtAt time.Duration
	retried bool
	// gravest is the worst that a peer's nodes have said of the block, and reason gives some node's words.
	gravest auction.Verdict
	reason  string
	// awaited lists the relays that have yet to answer, and answered is set once any has.
	awaited  []roster.RelayID
	answered bool

	done   bool
	doneAt time.Duration
}

func (p *publication) blames(id roster.RelayID) bool { return p.verdicts[id] == auction.InvalidPayload }

func (p *publication) rejects(id roster.RelayID) bool {
	return p.verdicts[id] == auction.Rejected || p.blames(id)
}

// isOpen reports whether some nodes have the block in hand and have not refused it, so that it may yet be public.
func (p *publication) isOpen() bool {
	for _, verdict := range p.verdicts {
		if verdict == auction.Unproven || verdict == auction.Dropped {
			return true
		}
	}
	return len(p.awaited) > 0
}

// publish tries beacon nodes until one has broadcast the block, or a quorum's have rejected it.
func (d *Releaser) publish(b *block) *auction.Refusal {
	host.Assert(b.Unlocks(b.fetch.Bid), "a payload is released only to its own signed block")
	if b.publication.rounds == 0 {
		d.claims.MergeClaim(message.Claimed{Slot: b.Key.Slot, Proposer: b.Proposer, Roots: []auction.Hash{b.Root}, Sales: []message.Sale{b.sale()}})
	}
	p, claim := &b.publication, d.claims.ClaimOf(b.Turn())
	if p.rounds == 0 && d.mayRelease(&b.SignedBlock) {
		// Even a published block goes to this relay's nodes, from which it spreads the faster.
		d.startRound(b, p)
	}
	switch {
	case claim.IsPublished(b.Root):
		p.done, p.doneAt = true, claim.PublishedAt
		d.recorder.RecordOnImport(b.Turn(), b.Root, b.fetch.Bid, b.search, b.Worth)
		return nil
	case p.rounds == 0:
		return nil
	}
	rejection := d.persevere(b, p)
	if rejection != nil {
		d.claims.EditClaim(b.Turn()).Rejection = rejection
	}
	if rejection != nil && d.awaitsEnvelope(b.Key.Slot) && !d.Roster.IsQuorum(p.blames) {
		// The next sighting tries again, and votes can change the nodes' answer.
		return auction.Refuse(auction.Unavailable, "beacon nodes have refused the envelope so far, and it may yet be published: %s", p.reason)
	}
	return rejection
}

// persevere starts each round as it falls due, until a quorum's nodes have rejected the block.
// That is not final while any nodes have it in hand, since they may yet broadcast it.
func (d *Releaser) persevere(b *block, p *publication) *auction.Refusal {
	if (!p.retried || p.isOpen() && d.Roster.IsQuorum(p.rejects)) && d.Due(p.doubtAt) {
		// Those nodes may have been importing the block, so they must say it again. A silent relay must not end the tries.
		maps.DeleteFunc(p.verdicts, func(_ roster.RelayID, v auction.Verdict) bool { return v == auction.Rejected })
		p.retried, p.doubtAt, p.nextRound = true, max(d.Now, p.startedAt+RejectAfter)+SubmitPause, d.Now
	}
	switch {
	case !d.Roster.IsQuorum(p.rejects):
		if d.Due(p.nextRound) && (p.alone || d.mayRelease(&b.SignedBlock)) {
			d.startRound(b, p)
		}
	case d.Due(p.startedAt+RejectAfter) && !p.isOpen():
		return auction.Refuse(auction.BlockRejected, "beacon nodes rejected the block: %s", p.reason)
	}
	return nil
}

func (d *Releaser) startRound(b *block, p *publication) {
	if p.rounds == 0 {
		p.startedAt, p.doubtAt, p.verdicts = d.Now, d.Now+SubmitPause, map[roster.RelayID]auction.Verdict{}
	}
	p.rounds, p.nextRound = p.rounds+1, d.After(PublishPatience+d.locator.Queued())
	job := Publish{PublishFor: message.PublishFor{Slot: b.Key.Slot, Proposer: b.Proposer, Root: b.Root, Block: b.Bytes, By: d.lastEnvelope(b.Key.Slot)}}
	if !p.alone {
		job.Bid, job.By, job.Supported = b.fetch.Bid, d.releaseBy(&b.SignedBlock), d.isSupported(&b.SignedBlock)
	}
	if !slices.Contains(p.awaited, d.Self.ID) {
		p.awaited = append(p.awaited, d.Self.ID)
		d.Submit(host.Direct(d.Self.ID), job)
	}
	own := d.submissionOf(b.Root, p.alone)
	// A block that stayed in one node with no peers could hold the claim unseen, while its rival took the votes and the stake.
	needsPeers := p.alone || p.rounds > 1 || !d.Node.FeedConnected() || own != nil && own.rejected
	if needsPeers && !d.claims.ClaimOf(b.Turn()).Published {
		for _, region := range d.Peers.Nearest(d.Now) {
			d.askRegion(b, p, job, region)
		}
	}
}

// askRegion asks the next of a region's voters. Once a peer has rejected the block it asks enough to
// make a majority. If the payload is in doubt it asks all, since not every client names the fault.
func (d *Releaser) askRegion(b *block, p *publication, job Publish, region roster.Region) {
	voters := d.Roster.Voters(region)
	able := slices.DeleteFunc(slices.Clone(voters), func(id roster.RelayID) bool {
		return id == d.Self.ID || p.rejects(id) || !d.Peers.Able(id, message.Publishes, d.Now)
	})
	wanted := 1
	switch p.gravest {
	case auction.Rejected:
		wanted = len(voters)/2 + 1 - d.Roster.Count(region, p.rejects)
	case auction.InvalidPayload:
		wanted = len(voters)
	}
	for i := range min(wanted, len(able)) {
		publisher := host.Direct(able[(p.rounds+i)%len(able)])
		if p.rounds > 3 && p.rounds%2 == 0 {
			publisher = d.Detour(publisher.Peer)
		}
		// If nodes are only slow, a payload from each voter would slow them more. The peer fetches one, unless it has already.
		if !p.alone && b.isEveryones() && !p.answered && d.Node.FeedConnected() {
			d.Send(publisher, b.under(job.Bid.Key))
			continue
		}
		p.awaited = append(p.awaited, publisher.Peer)
		if p.alone {
			d.Send(publisher, &job.PublishFor)
		} else {
			d.SendPayload(publisher, job.Bid.Ref(), &job.PublishFor, host.Urgent)
		}
	}
}

func (d *Releaser) OnPublished(from roster.RelayID, m *message.Published) {
	if m.Verdict.IsPublic() && !m.Alone {
		news := message.Claimed{Slot: m.Slot, Proposer: m.Proposer, Roots: []auction.Hash{m.Root}, Published: true}
		if m.Verdict.IsImported() {
			news.Imported = news.Roots
		}
		d.claims.MergeClaim(news)
		return
	}
	for _, b := range d.blocks {
		switch {
		case b.Root != m.Root:
		case m.Verdict == auction.Held:
			b.vetting.done = true
			d.claims.NoteSigned(b.Turn(), b.Root, true)
		case m.Alone && b.vetting.rounds > 0:
			d.takeVerdict(&b.vetting, from, m)
		case !m.Alone && b.publication.rounds > 0:
			d.takeVerdict(&b.publication, from, m)
		}
		if b.Root == m.Root && m.Accused {
			d.takeAccusation(b, from)
		}
	}
}

func (d *Releaser) takeVerdict(p *publication, from roster.RelayID, m *message.Published) {
	p.awaited = slices.DeleteFunc(p.awaited, func(id roster.RelayID) bool { return id == from })
	p.answered = true
	if m.Verdict != auction.Unreachable && !p.blames(from) {
		p.verdicts[from] = m.Verdict
	}
	if p.rejects(from) && m.Verdict >= p.gravest && m.Verdict == p.verdicts[from] {
		p.reason = m.Detail
		if from != d.Self.ID && m.Verdict > p.gravest {
			p.gravest, p.nextRound = m.Verdict, d.Now
		}
	}
	if p.rounds == 1 && from == d.Self.ID && d.Node.FeedConnected() {
		p.nextRound = d.Now
	}
}
