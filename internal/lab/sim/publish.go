package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// What must hold of a delivery's consequences.
const (
	Blameless Property = "true-blame"
	Rejection Property = "true-rejection"
	Recorded  Property = "true-record"
)

// A relay tries a block for a second. One that is broadcast early in that second, or newsTime before its end, is known to be.
const newsTime = 700 * ms

// With its publisher out of reach, a block is owed if other nodes have imported it this soon after the request.
const ownNodeVouchesBy, peersVouchBy = 850 * ms, 500 * ms

// publish hands a block to the relay's beacon node, which here does not catch equivocations.
func (p *process) publish(job delivery.Publish) {
	w := p.world
	signed := w.ledger.blocks[job.Root]
	if job.Bid == nil {
		p.publishAlone(job, signed)
		return
	}
	w.checkRelease(p, signed, job.Bid)
	w.checkKept(p, signed)
	signed.publications++
	verdict, wait := p.judge(signed, job.Bid), w.between(2*ms, 30*ms)
	switch {
	case p.feed.stalled.active():
		wait = pick(w.dice, wait, 3*time.Second)
	case verdict == auction.InvalidPayload:
		signed.blamedBy = append(signed.blamedBy, p.relay)
	case verdict == auction.Broadcast && p.isPeerless(signed):
		signed.swallowed = true
	case verdict == auction.Broadcast && !signed.broadcast:
		signed.broadcast, signed.publisher, signed.broadcastAt = true, p, w.now
		w.gossip(signed, 0)
		wait += signed.importTime / 2 // it too imports the block before it answers
	}
	if verdict == auction.Broadcast {
		signed.takenBy = append(signed.takenBy, p)
	}
	verdict = signed.answer(p, verdict)
	w.logf("%v publishes block %d: verdict %d in %v", p, numberOf(job.Root), verdict, wait)
	p.stepAfter(wait, node.Published{Publish: job, Verdict: verdict, Detail: "invalid block"})
}

// judge gives a beacon node's verdict, with the habits of real clients.
func (p *process) judge(signed *block, payload *auction.Bid) auction.Verdict {
	switch w := p.world; {
	case p.payload(payload.Ref()) == nil:
		return auction.NoPayload
	case p.feed.stalled.active():
		return auction.Unreachable
	case signed.importedBy != nil && !signed.importedBy(p.relay):
		return auction.Dropped
	case w.ledger.find(payload).flaw == badProofs:
		return auction.Rejected
	case signed.badPayload:
		return signed.answerOfBadPayload(p)
	case signed.invalid && signed.importTime > 0 && w.chance(0.1):
		return auction.InvalidPayload
	case p.feed.lagging.active() && p.feed.rejects < 1 && w.chance(p.feed.rejects):
		return pick(w.dice, auction.Rejected, auction.Rejected, auction.Unproven, auction.InvalidPayload)
	case signed.invalid || p.feed.lagging.active() && p.feed.rejects == 1:
		return auction.Rejected
	case signed.broadcast && w.now < signed.broadcastAt+signed.importTime:
		return auction.Rejected
	case signed.broadcast && signed.unprovable:
		return auction.Unproven
	}
	return auction.Broadcast
}

// hearsPublisher reports whether a relay has been in touch with the one that broadcast its block.
func (w *world) hearsPublisher(d *attempt) bool {
	side := w.side(d.process.relay, d.broadcastAt)
	return !d.publisher.killed && side(d.publisher.relay) && side(d.process.relay) && w.net.stormy.absentSince(d.broadcastAt) && !w.net.off
}

// provable reports whether a relay can learn in time that its block is public. If
// other beacon nodes will not say so while there is time to ask them, only the relay that published it can.
func (w *world) provable(d *attempt) bool {
	limit := peersVouchBy
	if d.process.feed.soundSince(d.sentAt) {
		limit = ownNodeVouchesBy
	}
	vouched := !d.unprovable && (d.importTime == 0 || d.broadcastAt+d.importTime <= d.sentAt+limit)
	return !d.broadcast || vouched || w.hearsPublisher(d)
}

func (w *world) checkRejection(d *attempt, refusal *auction.Refusal) {
	known := d.broadcast && d.broadcastAt < max(w.now, d.firstSentAt+time.Second)-newsTime && w.hearsPublisher(d)
	if known && refusal != nil && refusal.Code == auction.BlockRejected {
		w.violate(Rejection, "%v called a block rejected that %v published %v ago", d.process, d.publisher, w.now-d.broadcastAt)
	}
}

// rebid makes another bid for the very same block.
func (w *world) rebid(original *bid, wei uint64, builder int) *bid {
	b := w.copyBid(original)
	b.builder, b.Rank.Builder, b.Rank.Value = builder, builderKey(builder), auction.Wei(wei)
	return b
}

// rebidAtRandom has a block bid again for a little more, by a builder that has not bid it. The block may not pay that much.
func (w *world) rebidAtRandom(b *bid) {
	if len(w.ledger.byBlock[b.Rank.BlockHash]) == 1 && b.builder < honestBuilders {
		again := w.rebid(b, b.Rank.Value.Big().Uint64()+1, (b.builder+2)%honestBuilders)
		if w.simulation > 0 && w.chance(0.3) {
			again.builder, again.Rank.Builder, again.flaw = honestBuilders, builderKey(honestBuilders), reverts
		}
		w.offer(again, pick(w.dice, w.relays...))
	}
}

func (w *world) noteServed(p *process, served *auction.Bid) {
	if served != nil {
		w.ledger.find(served).served = true
		p.stepAfter(0, node.Served{Bid: served})
	}
}
