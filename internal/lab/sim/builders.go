package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
)

const (
	payloadBytes = 1_500_000
	// sharedBytes is what is new in a payload that mostly repeats the last.
	sharedBytes = 30_000
	uploadLimit = 2 * time.Second
)

var (
	withheld = auction.Refuse(auction.UploadTimedOut, "the builder withheld the payload")
	corrupt  = auction.Refuse(auction.BadPayload, "the payload is corrupt")
	reverts  = auction.Refuse(auction.SimulationFailed, "the block does not pay")
)

// bid is a builder's bid, and what has truly become of it.
type bid struct {
	auction.Bid
	builder  int
	newBytes int
	// flaw is what validation will find.
	flaw *auction.Refusal

	offeredAt time.Duration
	entry     *relay
	// syncedAt lists the relays whose disks have ever had it, and durableAt those that had it as a valid bid.
	syncedAt, durableAt []*relay
	// ackedAt is the first acknowledgement, or never.
	ackedAt time.Duration
	refusal *auction.Refusal
	// served is set once a proposer has been given its header.
	served bool
}

func (b *bid) acked() bool { return b.ackedAt != never }

func (b *bid) noteSynced(r *relay, staged bool) {
	if !slices.Contains(b.syncedAt, r) {
		b.syncedAt = append(b.syncedAt, r)
	}
	if !staged && !slices.Contains(b.durableAt, r) {
		b.durableAt = append(b.durableAt, r)
	}
}

func (b *bid) transferTime() time.Duration {
	return time.Duration(b.newBytes) * time.Second / (4 * bytesPerSecond)
}

func (w *world) newBid(key auction.Key, wei uint64, builder int) *bid {
	number := len(w.ledger.bids) + 1
	b := &bid{builder: builder, newBytes: sharedBytes, offeredAt: w.now, ackedAt: never}
	b.ID, b.Key, b.Root, b.Seal = hashOf(number), key, hashOf(number), hashOf(number)
	b.Rank = auction.Rank{Value: auction.Wei(wei), BlockHash: hashOf(number), Builder: builderKey(builder)}
	w.ledger.add(b)
	return b
}

// copyBid makes another builder's bid for the very same block and value.
func (w *world) copyBid(original *bid) *bid {
	b := &bid{Bid: original.Bid, builder: (original.builder + 1) % honestBuilders, newBytes: sharedBytes, offeredAt: w.now, ackedAt: never}
	b.ID, b.Rank.Builder = hashOf(len(w.ledger.bids)+1), builderKey(b.builder)
	w.ledger.add(b)
	return b
}

func builderKey(builder int) auction.PublicKey {
	return auction.PublicKey{byte(builder >> 8), byte(builder)}
}

func (w *world) offer(b *bid, r *relay) {
	if !r.up() {
		return
	}
	p := r.process
	b.entry = r
	w.logf("%v is offered %v", r, b)
	bidder := &request{what: "bid"}
	bidder.upload = func(request host.RequestID) { p.upload(request, b) }
	bidder.answered = func(a host.Answer) { w.checkBidAnswer(p, b, a) }
	p.ask(bidder, func(request host.RequestID) node.Event {
		return node.Offer{
			Request: request, Key: b.Key.Bare(), Rank: b.Rank, Source: fmt.Sprint(b.builder), Listed: b.builder != unlistedBuilder, Stranger: b.builder == unlistedBuilder,
		}
	})
}

func (p *process) upload(request host.RequestID, b *bid) {
	wait := p.world.between(3*ms, 6*ms) + b.transferTime()
	if b.flaw == withheld {
		wait = uploadLimit
	}
	w, upload := p.world, replication.Upload{Bid: &b.Bid}
	w.after(wait, func() {
		if b.flaw == withheld || b.flaw == corrupt {
			p.step(node.Validated{Request: request, Refusal: b.flaw})
			return
		}
		upload.NewBytes = p.load(b)
		if w.simulation > 0 && b.builder != unlistedBuilder {
			p.step(node.Simulating{Request: request, Upload: upload})
		}
		p.stepAfter(w.between(w.simulation/2, w.simulation), node.Validated{Request: request, Upload: upload, Refusal: b.flaw})
	})
}

// The first builders are honest. The rest send junk with huge values.
const (
	unlistedBuilder = 0
	honestBuilders  = 4
)

// planBids schedules a slot's bids: a trickle, and a burst as the proposer asks.
func (w *world) planBids(slot auction.Slot, opensAt, askAt time.Duration) {
	for range pick(w.dice, 1, 3, 6) {
		w.at(w.between(opensAt, askAt), func() { w.bidAtRandom(slot) })
	}
	for range pick(w.dice, 0, 3, 12) {
		w.at(max(opensAt, askAt-w.upTo(300*ms)), func() { w.bidAtRandom(slot) })
	}
}

func (w *world) bidAtRandom(slot auction.Slot) {
	key := w.chain.head[slot]
	if w.chance(0.2) {
		key = pick(w.dice, w.chain.parents[slot]...)
	}
	// Values rise with noise, in steps coarse enough to tie.
	wei := uint64((w.now-w.slotStart(slot-1)+w.upTo(100*ms))/(20*ms)) + 1
	builder, flaw := w.random.IntN(honestBuilders), (*auction.Refusal)(nil)
	if w.chance(w.junkRate) {
		wei, builder, flaw = wei*1000, honestBuilders+w.random.IntN(2), pick(w.dice, withheld, corrupt, reverts)
	}
	b := w.newBid(key, wei, builder)
	b.flaw, b.newBytes = flaw, pick(w.dice, sharedBytes, sharedBytes, payloadBytes)
	w.offer(b, pick(w.dice, w.relays...))
	if flaw == nil && w.chance(0.1) {
		w.rebidAtRandom(b)
	}
	if flaw == nil && w.chance(0.2) {
		again := b
		if w.chance(0.3) {
			again = w.copyBid(b)
		}
		w.after(w.upTo(200*ms), func() { w.offer(again, pick(w.dice, w.relays...)) })
	}
}

// readBackAtRandom asks for a saved bid, only so that the answer is checked.
func (w *world) readBackAtRandom() {
	if r := pick(w.dice, w.relays...); r.up() && len(w.ledger.acked) > 0 {
		b := pick(w.dice, w.ledger.acked...)
		w.readBack(b, b.Rank.Builder, r, func(host.Answer) {})
	}
}

// readBack asks for a bid's payload in a builder's name, and reports whether it came.
func (w *world) readBack(b *bid, builder auction.PublicKey, r *relay, done func(host.Answer)) {
	p, holders := r.process, only(slices.DeleteFunc(w.named(w.roster.AllVoters()), func(v *relay) bool { return !v.disk.holds(b) })...)
	reader := &request{what: "read back", answered: func(a host.Answer) {
		w.logf("%v reads back %v: %v", p, b, w.outcome(a))
		if a.Refusal == nil && (a.Bid.ID != b.ID || builder != b.Rank.Builder || p.payload(b.Ref()) == nil) {
			w.violate(Secret, "%v gave %v to a builder that did not own it", p, w.outcome(a))
		}
		if a.Refusal != nil && a.Refusal.Code == auction.UnknownBid && builder == b.Rank.Builder && w.survives(b, holders) {
			w.violate(Denied, "%v told its builder that nobody holds %v", p, b)
		}
		done(a)
	}}
	p.ask(reader, func(request host.RequestID) node.Event {
		return node.ReadBack{Request: request, Slot: b.Key.Slot, BlockHash: b.Rank.BlockHash, Builder: builder}
	})
}
