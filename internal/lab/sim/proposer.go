package sim

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// block is a signed block, and what has truly become of it.
type block struct {
	delivery.SignedBlock
	Slot auction.Slot
	bid  *bid
	// invalid is set if beacon nodes will reject it.
	invalid bool
	// badPayload is set if they will blame its payload.
	badPayload bool
	execution
	// unserved is set if no relay gave the proposer this bid, which may never have been stored.
	unserved bool
	// doubted is set if some beacon node's spec has a rule against it.
	doubted bool
	// stray is set if it is another validator's, on a branch that the chain does not follow.
	stray bool
	// peerless is a relay whose node has lost its peers, and swallowed is set once that has taken the envelope.
	peerless    *relay
	swallowed   bool
	firstSentAt time.Duration
	broadcast   bool
	// publisher is the run whose beacon node first broadcast it.
	publisher   *process
	broadcastAt time.Duration
	// importTime is how long other nodes then refuse it, and unprovable is set if they never vouch for it.
	importTime time.Duration
	unprovable bool
	// importedBy, if set, has nodes broadcast it without a verdict, and says whether a relay's have imported it by now.
	importedBy group
	// takenBy lists the runs whose nodes have taken its payload from them.
	takenBy []*process
	// blamedBy lists the relays whose nodes have blamed its payload.
	blamedBy []*relay
	// publications counts the times that it went to a beacon node.
	publications int
}

// turn is one validator's right to propose in a slot.
type turn struct {
	slot     auction.Slot
	proposer auction.PublicKey
}

// proposerOf gives a slot's auctions to two validators by turns, as two branches of the chain may.
func proposerOf(key auction.Key) auction.PublicKey {
	return auction.PublicKey{byte(1 + numberOf(key.Attributes)%2)}
}

func turnOf(key auction.Key) turn { return turn{key.Slot, proposerOf(key)} }

func (b *block) turn() turn { return turn{b.Slot, b.Proposer} }

// isUnrivalled reports whether a block is all that its proposer has signed.
func (w *world) isUnrivalled(b *block) bool { return w.ledger.signed[b.turn()] == 1 }

// mischief is what a proposer does wrong.
type mischief string

const (
	honest         mischief = "is honest"
	signsTwice     mischief = "signs twice"
	playsBothSides mischief = "sends a block to each side of a partition"
	signsInvalid   mischief = "signs an invalid block"
	altersHeader   mischief = "alters the header"
	inventsBlock   mischief = "signs an unknown block"
	sendsLate      mischief = "sends late"
)

// probe asks a relay about every recent auction, only so that the answers are checked.
func (w *world) probe(r *relay) {
	onSale := w.slotOnSale(w.now)
	for slot := onSale - min(onSale, 2); slot <= onSale; slot++ {
		for _, key := range w.chain.parents[slot] {
			w.query(r, w.queryOn(key, w.chance(0.2)), nil)
		}
	}
}

// poll asks a group for one auction's winner as of now, however late it is.
func (w *world) poll(g group, key auction.Key, heard func(*relay, host.Answer)) {
	w.pollWith(g, headers.Query{Key: key}, heard)
}

func (w *world) pollWith(g group, q headers.Query, heard func(*relay, host.Answer)) {
	key, asOf := q.Key, w.now
	q.Moment = &asOf
	var first *host.Answer
	for _, r := range w.list(g) {
		w.after(w.upTo(10*ms), func() {
			w.query(r, q, func(a host.Answer) {
				switch {
				case a.Refusal != nil:
				case first == nil:
					first = &a
				default:
					w.checkAgreement(r, key, asOf, *first, a)
				}
				heard(r, a)
			})
		})
	}
}

// propose polls the relays, and signs the first header that comes back.
func (w *world) propose(slot auction.Slot) {
	does := honest
	if w.chance(w.mischiefRate) {
		does = pick(w.dice, signsTwice, signsTwice, signsTwice, playsBothSides, signsInvalid, altersHeader, inventsBlock, sendsLate)
	}
	// Most proposers know only a few relays. The other answers are then only checked.
	signing, asksAll := false, w.chance(0.3)
	w.pollWith(everyone, w.queryOn(w.chain.head[slot], true), func(r *relay, a host.Answer) {
		if asksAll || !signing {
			w.noteServed(r.process, a.Bid)
		}
		if a.Bid == nil || signing {
			return
		}
		signing = true
		served := w.ledger.find(a.Bid)
		w.count("proposer " + string(does))
		w.logf("the proposer takes %v from %v, and %s", served, r, does)
		if w.chance(0.2) {
			w.rebidAtRandom(served)
		}
		w.reach(moment{kind: headerServed, relay: r, bid: served})
		w.after(w.between(2*ms, 50*ms), func() { w.signAndSend(served, does) })
	})
}

func (w *world) signAndSend(served *bid, does mischief) {
	signed, wait := w.sign(served), time.Duration(0)
	if w.chance(0.3) {
		signed.importTime, signed.unprovable = w.upTo(700*ms), w.chance(0.3)
	}
	if n := numberOf(signed.Root); n%3 == 0 {
		signed.hasty = time.Duration(1+n%7) * 100 * ms
	}
	switch does {
	case honest:
		w.signStray(signed)
	case signsTwice:
		rival := w.sign(pick(w.dice, served, pick(w.dice, w.ledger.byKey[served.Key]...)))
		rival.unserved = rival.bid != served
		w.scatter(rival, pick(w.dice, 0, w.upTo(200*ms), w.upTo(2*time.Second)))
	case playsBothSides:
		w.playBothSides(signed, w.sign(served))
		return
	case signsInvalid:
		signed.invalid, signed.badPayload = true, w.chance(0.5)
	case altersHeader:
		*pick(w.dice, &signed.Seal, &signed.Key.Attributes) = auction.Hash{}
	case inventsBlock:
		signed.BlockHash = auction.Hash{}
	case sendsLate:
		wait = w.lateAt(signed.Slot) - w.now + w.upTo(time.Second)
	}
	w.scatter(signed, wait)
}

// signStray has the slot's other validator, if it has one, send a block first.
func (w *world) signStray(rival *block) {
	for _, key := range w.chain.parents[rival.Slot] {
		if bids := w.ledger.byKey[key]; turnOf(key) != rival.turn() && len(bids) > 0 {
			w.count("another validator signs too")
			stray := w.sign(pick(w.dice, bids...))
			stray.stray, stray.unserved, stray.invalid = true, true, w.chance(0.5) || stray.invalid
			w.deliver(stray, pick(w.dice, w.relays...), false)
			return
		}
	}
}

func (w *world) votesDueAt(slot auction.Slot) time.Duration {
	return w.slotStart(slot) + w.attestationsDue(slot)
}

// lateAt is the last moment at which a block is sure to reach the attesters.
func (w *world) lateAt(slot auction.Slot) time.Duration {
	return w.votesDueAt(slot) - w.slotDuration/24
}

func (w *world) sign(b *bid) *block {
	root := hashOf(len(w.ledger.blocks) + 1)
	signed := &block{Slot: b.Key.Slot, bid: b, firstSentAt: never}
	if b.flaw != nil && (b.pledge != nil || w.pledges && b.builder == honestBuilders) {
		signed.invalid, signed.badPayload = true, true
	} else if b.flaw != nil && w.inGloas(b.Key.Slot) {
		signed.invalid = true // no relay has signed its bid
	}
	signed.SignedBlock = delivery.SignedBlock{Key: b.Key, Proposer: proposerOf(b.Key), BlockHash: b.Rank.BlockHash, Seal: b.Seal, Root: root}
	if w.inGloas(b.Key.Slot) && numberOf(root)%3 > 0 { // or else a cap hides the value
		signed.Worth = auction.Span{Least: b.Rank.Value, Most: b.Rank.Value}
	}
	w.ledger.blocks[root] = signed
	w.ledger.signed[signed.turn()]++
	return signed
}

// authenticated is a block as a relay reads it. Every other Gloas block first fits an auction with other withdrawals, which has no bids.
func (w *world) authenticated(b *block) delivery.SignedBlock {
	signed := b.SignedBlock
	if w.inGloas(b.Slot) && numberOf(b.Root)%2 == 0 {
		signed.Key.Attributes, signed.Twins = auction.Hash{0xff, 0xff}, []auction.Key{b.Key}
	}
	return signed
}

// scatter sends a block to a few relays. In Gloas it most often goes to the chain too, or only there.
func (w *world) scatter(signed *block, wait time.Duration) {
	relays := shuffled(w.dice, w.relays)[:pick(w.dice, 1, 2, 3)]
	if w.inGloas(signed.Slot) && w.chance(0.8) {
		w.count("proposer broadcasts its block")
		relays = relays[:pick(w.dice, 0, 0, 1, len(relays))]
		if len(relays) > 0 && w.chance(0.3) {
			signed.peerless = relays[0]
		}
		w.at(max(w.now+wait, w.slotStart(signed.Slot)), func() { w.gossip(signed, pick(w.dice, 0, 0, w.upTo(2*w.attestationsDue(signed.Slot)))) })
	}
	for _, r := range relays {
		w.after(wait+w.upTo(30*ms), func() {
			w.leaveTimeToClaim(signed, r)
			w.deliver(signed, r, w.chance(0.7) && !w.inGloas(signed.Slot))
		})
	}
}

// attempt is one request to unblind a block.
type attempt struct {
	*block
	process *process
	sentAt  time.Duration
	// holders had the payload on disk when the request came.
	holders group
	answer  *host.Answer
}

func (w *world) newAttempt(signed *block, r *relay) *attempt {
	holders := only(w.list(func(r *relay) bool { return r.disk.has(signed.bid) })...)
	return &attempt{block: signed, process: r.process, sentAt: w.now, holders: holders}
}

func (w *world) deliver(signed *block, r *relay, reveal bool) *attempt {
	d := w.newAttempt(signed, r)
	if !r.up() {
		return d
	}
	p := r.process
	signed.firstSentAt = min(signed.firstSentAt, w.now)
	w.logf("%v is sent block %d for %v", r, numberOf(signed.Root), signed.bid)
	sender := &request{what: "signed block", answered: func(a host.Answer) {
		w.logf("%v answers block %d: %v", p, numberOf(signed.Root), w.outcome(a))
		d.answer = &a
		w.checkDeliveryAnswer(d, a)
		w.checkRejection(d, a.Refusal)
	}}
	p.ask(sender, func(request host.RequestID) node.Event {
		return node.Deliver{Request: request, Block: w.authenticated(signed), Reveal: reveal}
	})
	w.expectDelivery(d)
	return d
}
