package sim

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	payloadBytes = 1_500_000
	// sharedBytes is what is new in a payload that mostly repeats the last.
	sharedBytes  = 30_000
	frameBytes   = 1000
	blobBytes    = 137_264
	blobsInBlock = 21
)

var zeros = make([]byte, payloadBytes)

// bid is a builder's bid, and what has truly become of it.
type bid struct {
	auction.Bid
	builder int
	// sender is the address of a bid that comes whole, or from a builder that is not listed.
	sender    string
	network   uint64
	wholeBody bool
	namesRoot bool
	// chunkEvery is set if its builder is slower than its link.
	chunkEvery time.Duration
	// overpays is set if its block ends by paying more than it bids.
	overpays bool
	// staked is set if it pays the wallet, and fitsOneBranch if another branch's preferences would rule it out.
	staked, fitsOneBranch bool
	// foolsOnly, if set, has the regions whose simulators overlook its flaw. passedBy are those that have run and passed it.
	foolsOnly, passedBy roster.Regions
	// doubted is set by a story that makes the bid unsellable.
	doubted bool
	// sequence is the highest that it has been sent with. Its payload does not show that.
	sequence uint64
	// Transactions with one ID are the same piece. cut is the payload, once it has been needed.
	transactions []traffic.Tx
	blobs        []auction.Hash
	list         accessList
	cut          payload.Payload
	// flaw is what validation will find, and unfit what a story has its relay find in the trace.
	flaw, unfit *auction.Refusal
	// fate adds up what relays have said of its end.
	fate *auction.Fate
	// pledge is nil unless it has been offered on collateral.
	pledge *pledge

	offeredAt time.Duration
	entry     *relay
	// origin, if set, is in the region from which its builder sends it to every relay.
	origin *relay
	// standbys are those of its relays that are asked to stand by.
	standbys []*relay
	// syncedAt lists the relays whose disks have ever had it, and durableAt those that had it as a valid bid.
	syncedAt, durableAt []*relay
	// ackedAt is the first acknowledgement, or never.
	ackedAt time.Duration
	refusal *auction.Refusal
	// served is set once a proposer has been given its header, and announced once a relay has asked for notes of that.
	served, announced bool
	// recorder is the first relay to record it as delivered.
	recorder   *relay
	recordedAt time.Duration
	// valueStated is set once a row for it is not contested.
	valueStated bool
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

// fill gives a bid transactions of its own, in as few pieces as exercise every way that they can go.
func (b *bid) fill(bytes int) {
	b.transactions = nil
	parts := 2 + bytes/payloadBytes
	for part := range parts {
		b.transactions = append(b.transactions, traffic.Tx{ID: numberOf(b.ID)*4 + uint32(part), Size: uint32(bytes / parts)})
	}
}

func (b *bid) transactionBytes() (bytes int) {
	for _, tx := range b.transactions {
		bytes += int(tx.Size)
	}
	return bytes
}

// pieces returns the payload. Only the pieces that a coder reads have real bytes.
func (b *bid) pieces() payload.Payload {
	if b.cut == nil {
		b.cut = payload.Payload{pieceOf('f', b.Key.Slot, int(numberOf(b.ID)), frameBytes)}
		b.cut = append(b.cut, b.listRuns()...)
		for _, tx := range b.transactions {
			b.cut = append(b.cut, transactionOf(b.Key.Slot, tx))
		}
		for _, name := range b.blobs {
			b.cut = append(b.cut, payload.Piece{Name: name, Data: zeros[:blobBytes]})
		}
		b.Root = b.cut.Root()
	}
	return b.cut
}

func pieceOf(kind byte, slot auction.Slot, number, size int) payload.Piece {
	piece := payload.Piece{Name: auction.Hash{0, kind, byte(slot), byte(slot >> 8)}, Data: zeros[:size]}
	binary.BigEndian.PutUint64(piece.Name[4:], uint64(number))
	piece.Name[0] = byte(crc32.ChecksumIEEE(piece.Name[:])) // relays share out work by it
	return piece
}

func blobOf(slot auction.Slot, number int) payload.Piece {
	return pieceOf('b', slot, number, blobBytes)
}

func (w *world) newBid(key auction.Key, wei uint64, builder int) *bid {
	number := len(w.ledger.bids) + 1
	b := &bid{builder: builder, list: w.lists, offeredAt: w.now, ackedAt: never}
	b.ID, b.Key, b.Seal = hashOf(number), key, hashOf(number)
	b.fill(sharedBytes)
	b.Rank = auction.Rank{Value: auction.Wei(wei), BlockHash: hashOf(number), Builder: builderKey(builder)}
	w.ledger.add(b)
	return b
}

// copyBid makes another builder's bid for the very same block and value.
func (w *world) copyBid(original *bid) *bid {
	b := &bid{Bid: original.Bid, builder: (original.builder + 1) % honestBuilders, transactions: original.transactions, blobs: original.blobs, list: original.list, offeredAt: w.now, ackedAt: never}
	b.ID, b.Rank.Builder = hashOf(len(w.ledger.bids)+1), builderKey(b.builder)
	w.ledger.add(b)
	return b
}

// spoil makes a twin of a bid: the same signed trace and block, with bad proofs for a blob.
func (w *world) spoil(original *bid) *bid {
	b := w.copyBid(original)
	b.builder, b.Rank, b.flaw = original.builder, original.Rank, badProofs
	return b
}

func builderKey(builder int) auction.PublicKey {
	return auction.PublicKey{byte(builder >> 8), byte(builder)}
}

// wayIn returns how long the links take from a bid's builder to a relay.
func (w *world) wayIn(b *bid, r *relay) time.Duration {
	if b.origin == nil || b.origin.Region == r.Region {
		return 0
	}
	return w.latency(b.origin, r)
}

func (w *world) offer(b *bid, r *relay) {
	if !r.up() {
		return
	}
	p := r.process
	b.entry = r
	w.logf("%v is offered %v", r, b)
	var root auction.Hash
	if b.namesRoot {
		root = w.chain.on[b.Key].named
	}
	bidder, sequence := &request{what: "bid"}, b.sequence
	bidder.upload = func(job admission.Validate) { p.upload(job, b) }
	bidder.answered = func(a host.Answer) {
		w.noteFailure(b, sequence, a)
		if w.checkBidAnswer(p, b, a); sequence != 0 {
			w.noteReplacement(p, b, sequence, a)
		}
	}
	p.ask(bidder, func(request host.RequestID) node.Event {
		return node.Offer{
			Request: request, Key: b.Key.Bare(), Rank: b.Rank, ParentRoot: root, Sender: b.sender, Network: b.network,
			Listed: b.listed(), Authenticated: !b.wholeBody, Sequence: sequence, Standby: slices.Contains(b.standbys, r), Refusal: b.unfit,
		}
	})
}

// The first builders are honest, and the next few send junk with huge values. Keys from madeUpBuilders on are not listed.
const (
	unlistedBuilder = 0
	honestBuilders  = 4
	hostileBuilders = 2
	madeUpBuilders  = 1 << 15
)

// planBids schedules a slot's bids: a trickle, and a burst as the proposer asks.
func (w *world) planBids(slot auction.Slot, opensAt, askAt time.Duration) {
	for range pick(w.dice, 1, 3, 6) {
		w.at(w.between(opensAt, askAt), func() { w.bidAtRandom(slot) })
	}
	for range pick(w.dice, 0, 3, 12) {
		w.at(max(opensAt, askAt-w.upTo(300*ms)), func() { w.bidAtRandom(slot) })
	}
	if w.standbys {
		w.planStandbys(slot, opensAt, askAt)
	}
	if w.pledges && w.chance(0.6) {
		w.at(max(opensAt, askAt-w.upTo(600*ms)), func() { w.pledgeInvalid(slot) })
	}
}

// price rises with noise, in steps coarse enough to tie.
func (w *world) price(slot auction.Slot) uint64 {
	return uint64((w.now-w.slotStart(slot-1)+w.upTo(100*ms))/(20*ms)) + 1
}

func (w *world) bidAtRandom(slot auction.Slot) {
	key := w.chain.head[slot]
	if w.chance(0.2) {
		key = pick(w.dice, w.chain.parents[slot]...)
	}
	wei := w.price(slot)
	builder, flaw := w.random.IntN(honestBuilders), (*auction.Refusal)(nil)
	if w.chance(w.junkRate) {
		wei, builder, flaw = wei*1000, honestBuilders+w.random.IntN(hostileBuilders), pick(w.dice, flaws...)
	}
	b := w.newBid(key, wei, builder)
	b.flaw, b.wholeBody, b.namesRoot = flaw, w.chance(0.2), builder%2 == 1
	b.overpays = numberOf(b.ID)%16 == 0
	b.fill(pick(w.dice, sharedBytes, sharedBytes, payloadBytes))
	if w.chance(0.3) {
		b.blobs = []auction.Hash{blobOf(slot, w.random.IntN(2)).Name}
	}
	if w.replacing && w.chance(0.7) {
		w.replaceAtRandom(w.sequence(b))
	}
	if flaw == nil && w.chance(w.junkRate/2) {
		w.offer(w.spoil(b), pick(w.dice, w.relays...))
	}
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

func (b *bid) listed() bool { return b.builder != unlistedBuilder && b.builder < madeUpBuilders }
