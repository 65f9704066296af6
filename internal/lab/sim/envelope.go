package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// Revealed is that a block on the chain gets its envelope, if it came in time or has the votes.
const Revealed Property = "P4-revealed"

// sightTime is how long a relay may take to see what its beacon node holds.
const sightTime = 130 * ms

// publicBlock is a block that is on the chain without its payload, as from Gloas on.
type publicBlock struct {
	*block
	// heldAt is when each relay's beacon node has it, and votesAt when they have most votes for it, or never.
	heldAt  []time.Duration
	votesAt time.Duration
}

// payloadDue keeps about the time after the votes that mainnet does, since links are no shorter here.
func (s *shape) payloadDue(slot auction.Slot) time.Duration {
	if s.inGloas(slot) {
		return s.attestationsDue(slot) + 1500*ms
	}
	return 0
}

// gossip puts a block on the chain, unless it is invalid or its slot has one. Attesters may hear of it before relays' nodes do.
func (w *world) gossip(signed *block, toRelays time.Duration) {
	if !w.inGloas(signed.Slot) || signed.invalid && !signed.badPayload || signed.stray || w.ledger.public[signed.Slot] != nil {
		return
	}
	public := &publicBlock{block: signed, votesAt: never}
	if w.now+w.upTo(w.slotDuration/24) < w.votesDueAt(signed.Slot) {
		public.votesAt = w.now + w.between(20*ms, 300*ms)
	}
	for range w.relays {
		public.heldAt = append(public.heldAt, w.now+toRelays+w.upTo(100*ms))
	}
	w.ledger.public[signed.Slot], signed.firstSentAt = public, min(signed.firstSentAt, slices.Min(public.heldAt))
	w.logf("block %d is on the chain, and has the votes: %t", numberOf(signed.Root), public.votesAt != never)
	for _, r := range w.relays {
		w.at(public.heldAt[r.ID], func() { w.expectEnvelope(public, r) })
	}
	// Relays that were down, or had no quorum then, still owe it later.
	for at := slices.Min(public.heldAt); at < w.slotStart(signed.Slot)+w.payloadDue(signed.Slot)-deliveryLimit; at += w.upTo(200 * ms) {
		w.at(at, func() { w.expectEnvelope(public, pick(w.dice, w.relays...)) })
	}
}

// publishAlone hands the relay's beacon node a Gloas block, which is valid whatever its payload.
func (p *process) publishAlone(job delivery.Publish, signed *block) {
	w := p.world
	verdict, wait := auction.Held, w.between(2*ms, 30*ms)
	switch {
	case p.feed.stalled.active():
		verdict, wait = auction.Unreachable, pick(w.dice, wait, 3*time.Second)
	case signed.invalid && !signed.badPayload || p.feed.lagging.active() && w.chance(p.feed.rejects):
		verdict = auction.Rejected
	case !p.isPeerless(signed):
		w.gossip(signed, 0)
	}
	w.logf("%v publishes block %d alone: verdict %d in %v", p, numberOf(job.Root), verdict, wait)
	p.stepAfter(wait, node.Published{Publish: job, Verdict: verdict, Detail: "invalid block"})
}

// isPeerless reports whether the relay's node takes a block and its envelope, and passes them to nobody.
func (p *process) isPeerless(signed *block) bool { return signed.peerless == p.relay }

// look answers for the relay's beacon node. One that lags often lacks the block.
func (p *process) look(question delivery.Look) {
	w, sighting := p.world, delivery.Sighting{Slot: question.Slot}
	public, released := w.ledger.public[question.Slot], w.ledger.released[turnOf(w.chain.head[question.Slot])]
	switch {
	case p.feed.stalled.active() || p.feed.lagging.active() && w.chance(0.7):
		return
	case public != nil && int(p.ID) < len(public.heldAt) && public.heldAt[p.ID] <= w.now:
		sighting.Root, sighting.Supported = public.Root, question.Support && public.votesAt <= w.now
		sighting.Proposer = &public.Proposer
		sighting.Enveloped = slices.Contains(public.takenBy, p)
		if !slices.Contains(question.Known, public.Root) {
			sighting.Block, sighting.Doubted = new(w.authenticated(public.block)), public.doubted
		}
	case !w.inGloas(question.Slot) && released != nil && released.broadcast && !released.badPayload && released.broadcastAt+released.importTime <= w.now:
		sighting.Root, sighting.Supported, sighting.Everywhere = released.Root, !released.unprovable, true
		sighting.Proposer = &released.Proposer
	default:
		return
	}
	p.stepAfter(w.between(ms, 10*ms), node.Sighted{Sighting: sighting})
}

// hasVotes reports whether a block is on the chain, and known to stay there.
func (w *world) hasVotes(signed *block) bool {
	public := w.ledger.public[signed.Slot]
	return public != nil && public.block == signed && public.votesAt <= w.now
}

// expectEnvelope demands an envelope within a second, if one relay's node holds the block and it may be revealed.
func (w *world) expectEnvelope(public *publicBlock, r *relay) {
	timely, supported := !public.doubted && w.now+sightTime < w.lateAt(public.Slot)-w.clockError(), w.hasVotes(public.block)
	if !r.up() || int(r.ID) >= len(public.heldAt) || public.heldAt[r.ID] > w.now || !timely && !supported || public.broadcast {
		return
	}
	d, voting := w.newAttempt(public.block, r), w.voting(public.Slot)
	w.at(max(w.now, w.slotStart(d.Slot))+deliveryLimit, func() {
		if !w.isFaithful(d.block) || !r.feed.soundSince(d.sentAt) || d.swallowed && (!r.Voter || r == d.peerless) {
			return // a peerless node's word ends a follower's duty, and no voter's but its own relay's
		}
		if excuse := w.deliveryExcuse(d, voting); excuse != "" {
			w.excuses("no envelope in 1 s, as "+excuse, !d.broadcast)
			return
		}
		if w.count("checked: envelope in 1 s"); !timely {
			w.count("checked: envelope on votes")
		}
		if !d.broadcast {
			w.violate(Revealed, "block %d has had no envelope in the %v that the node of %v has held it", numberOf(d.Root), deliveryLimit, d.process)
		}
	})
}
