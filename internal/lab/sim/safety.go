package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Property is something that a run checks.
type Property string

// The promises, and what else must hold for them to mean anything.
const (
	Durable    Property = "P1-durable"
	Kept       Property = "P1-kept"
	Fresh      Property = "P2-fresh"
	CutOff     Property = "P2-cut-off"
	SameParent Property = "P3-parent"
	Abandoned  Property = "P3-abandoned"
	Attributes Property = "P3-attributes"
	InTime     Property = "P4-time-to-sign"
	Delivered  Property = "P4-delivered"
	Agreed     Property = "P5-agreed"
	Secret     Property = "P6-secret"
	OneBlock   Property = "P6-one-block"

	Truthful  Property = "true-refusal"
	Denied    Property = "true-denial"
	OneAnswer Property = "one-answer"
	Available Property = "available"
	Progress  Property = "progress"
	Rejoins   Property = "rejoins"
	Bounded   Property = "bounded"
	NoSpin    Property = "no-spin"
	NoPanic   Property = "no-panic"
)

const (
	staleLimit = 400 * ms
	// clockError is how far network time may be out when every wall clock is right.
	clockError        = 100 * ms
	delayedClockError = 600 * ms
	// clockMemory is how long a wrong wall clock can colour network time.
	clockMemory = 4500 * ms
)

// ledger is the truth against which answers are judged.
type ledger struct {
	bids    map[auction.Hash]*bid
	byKey   map[auction.Key][]*bid
	byBlock map[auction.Hash][]*bid
	acked   []*bid
	// dropped has the blocks that have ever left the chain. Reorged has the auctions whose parent has, and withheld those whose payload has.
	dropped           map[*chainBlock]bool
	reorged, withheld map[auction.Key]bool
	// announcers has the relays whose feeds have ever announced an auction.
	announcers map[auction.Key][]*relay
	strayed    map[*chainBlock][]*relay
	// announcedAt is when a feed last had news of a slot and parent.
	announcedAt map[auction.Key]time.Duration

	blocks   map[auction.Hash]*block
	signed   map[turn]int
	released map[turn]*block
	public   map[auction.Slot]*publicBlock
	recorded []*bid

	// onLeading, if set, hears of each change in what a relay would serve.
	onLeading func(*process, *bid)
}

func newLedger() ledger {
	return ledger{
		bids: map[auction.Hash]*bid{}, byKey: map[auction.Key][]*bid{}, byBlock: map[auction.Hash][]*bid{},
		strayed: map[*chainBlock][]*relay{}, dropped: map[*chainBlock]bool{}, reorged: map[auction.Key]bool{}, withheld: map[auction.Key]bool{},
		announcers: map[auction.Key][]*relay{}, announcedAt: map[auction.Key]time.Duration{},
		blocks: map[auction.Hash]*block{}, signed: map[turn]int{}, released: map[turn]*block{}, public: map[auction.Slot]*publicBlock{},
	}
}

func (l *ledger) add(b *bid) {
	l.bids[b.ID] = b
	l.byKey[b.Key] = append(l.byKey[b.Key], b)
	l.byBlock[b.Rank.BlockHash] = append(l.byBlock[b.Rank.BlockHash], b)
}

func (l *ledger) find(b *auction.Bid) *bid {
	if b == nil {
		return nil
	}
	return l.bids[b.ID]
}

// stored reports whether disks in most regions have synced a bid. A disk that a
// fault has destroyed since still counts, for no relay could know.
func (w *world) stored(b *bid) bool {
	return len(b.syncedAt) > 0 && w.underSomeRoster(func(r *relay) bool { return slices.Contains(b.syncedAt, r) }, most)
}

func (w *world) checkBidAnswer(p *process, b *bid, a host.Answer) {
	w.logf("%v answers bid %d: %v", p, numberOf(b.ID), w.outcome(a))
	b.refusal = a.Refusal
	switch {
	case a.Refusal == nil:
		w.count("bid: saved")
		w.checkAck(p, b)
		w.checkSeconded(p, b)
	case saysBeaten(a.Refusal):
		w.checkOutbid(p, b, a.Refusal)
	case a.Refusal == gossip.AheadOfQuorum, a.Refusal.Code == auction.WrongAttributes && b.flaw == nil:
		w.checkOverruled(p, b)
	default:
		w.checkReorgRefusal(p, b.Key, a.Refusal)
		if b.builder < honestBuilders && b.canBeSeconded() && !w.excuses("a bid, as nobody vouches for an auction that it may be for", a.Refusal == gossip.Unvouched && w.lostItsAuction(p, b)) {
			w.checkAvailable(p, b.Key, a.Refusal, b.offeredAt)
		}
	}
}

func saysBeaten(refusal *auction.Refusal) bool {
	_, named := refusal.BeatenOn()
	return named || refusal.Code == auction.Outbid
}

// checkOutbid demands a better bid on the same attributes, or on the other root that a not_needed names. An unread bid does not show
// its own, so any with that root may do if the relay had no cause to expect those: its feed lacks them, and most regions' have.
func (w *world) checkOutbid(p *process, b *bid, refusal *auction.Refusal) {
	keys, own := []auction.Key{b.Key}, w.chain.on[b.Key].named
	root, named := refusal.BeatenOn()
	if !named || b.namesRoot || refusal.Code == auction.Outbid {
		root = own
	}
	if _, live := p.view.liveSince[b.Key]; (!live || !p.view.said[b.Key]) && !w.settledOn(p, b.Key) || w.ledger.reorged[b.Key] {
		keys = slices.DeleteFunc(w.rivals(b.Key), func(k auction.Key) bool { return w.chain.on[k].named != root })
	}
	for _, key := range keys {
		if slices.ContainsFunc(w.ledger.byKey[key], func(rival *bid) bool {
			return rival.sequence == 0 && rival.flaw == nil && rival.isSeconded() && w.stored(rival) && rival.Rank.Beats(&b.Rank)
		}) {
			return
		}
	}
	w.violate(Truthful, "%v called %v outbid, but no better firm bid is stored", p, b)
}

// settledOn reports whether a relay must know that a quorum announces an auction, and none ever did a rival.
func (w *world) settledOn(p *process, key auction.Key) bool {
	return w.steadySince(w.now-settleTime) && p.runningSince(w.now-settleTime) && w.isTheAuction(key) && w.isRemembered(key)
}

// isRemembered reports whether a quorum has announced an auction, and has not lost its memory since.
func (w *world) isRemembered(key auction.Key) bool {
	return w.inMostRegionsOf(w.rosterOf(key.Slot).Members, func(r *relay) bool {
		if r.process == nil {
			return false
		}
		since, live := r.process.view.remembers(key)
		return live && since <= w.now-staleLimit
	}, most)
}

// isTheAuction reports whether a quorum's feeds have had an auction live for 400 ms, and no quorum ever had a rival.
func (w *world) isTheAuction(key auction.Key) bool {
	members := w.rosterOf(key.Slot).Members
	announces := func(r *relay) bool {
		if r.process == nil {
			return false
		}
		since, live := r.process.view.liveSince[key]
		return live && since <= w.now-staleLimit
	}
	return w.inMostRegionsOf(members, announces, most) && !slices.ContainsFunc(w.rivals(key), func(rival auction.Key) bool {
		return rival != key && w.inMostRegionsOf(members, only(w.ledger.announcers[rival]...), most)
	})
}

func (w *world) checkAck(p *process, b *bid) {
	p.noteWork(b.Key.Slot)
	w.checkNotOverruled(p, b)
	if !w.underSomeRoster(only(b.durableAt...), most) {
		w.violate(Durable, "%v acknowledged %v, which only %v have synced as valid", p, b, b.durableAt)
	}
	if b.acked() || b.sequence != 0 {
		return
	}
	b.ackedAt = w.now
	w.ledger.acked = append(w.ledger.acked, b)
	w.reach(moment{kind: bidAcked, relay: p.relay, bid: b})
	w.askAllWhenDue(b.Key)
}

// askAllWhenDue follows a promise, which is hardest to keep at the instant that it falls due.
func (w *world) askAllWhenDue(key auction.Key) {
	w.after(staleLimit, func() {
		for _, r := range w.relays {
			w.askHeader(r, key, nil, nil)
		}
	})
}

func (w *world) checkReorgRefusal(p *process, key auction.Key, refusal *auction.Refusal) {
	switch {
	case refusal.Code != auction.AbandonedParent:
	case !slices.ContainsFunc(w.rivals(key), func(k auction.Key) bool { return w.reorgedFor(p, k) || w.namesBlockLeftBy(p, k) }):
		w.violate(Truthful, "%v called %s abandoned, but no reorg has touched it", p, describeKey(key))
	case len(w.rivals(key)) == 1 && w.backEverywhereSince(p, w.chain.head[key.Slot], w.now-settleTime) && w.chain.head[key.Slot].Bare() == key.Bare():
		w.violate(Truthful, "%v called %s abandoned, though every feed has had it back for %v", p, describeKey(key), settleTime)
	}
}

// namesBlockLeftBy reports whether an auction gives an ancestor's root by mistake, and a reorg has that ancestor off the
// chain of the relay's own node. The true parent is then off that chain too, and no header shows that the root is wrong.
func (w *world) namesBlockLeftBy(p *process, key auction.Key) bool {
	on := w.chain.on[key]
	return on.parent != nil && on.named == on.parent.root && w.ledger.dropped[on.parent] && p.feed.blocks[on.parent.root] != nil && p.view.head != nil && !p.view.head.descendsFrom(on.parent)
}

// backEverywhereSince reports whether every relay has been able to hear, from its feed and from its peers, that a parent is on the chain.
func (w *world) backEverywhereSince(asked *process, key auction.Key, at time.Duration) bool {
	behind := func(r *relay) bool {
		// A stall closes the stream too. That matters only if it hid the parent's return from a voter, or from the relay asked.
		unheard := r.feed.stalled.active() && (r.Voter || r == asked.relay) && r.process != nil && !r.process.view.head.descendsFrom(w.chain.on[key].chainBlock)
		deaf := unheard || !r.feed.broken.absentSince(at) || !r.feed.blockless.absentSince(at-lookupRetry)
		return !w.isLiveAt(r, key) || deaf || r.feed.busyUntil > at || r.process != nil && !r.process.runningSince(at)
	}
	return w.steadySince(at) && !w.net.off && len(w.list(behind)) == 0 && len(w.list(w.side(w.relays[0], at))) == len(w.relays)
}

func (w *world) checkHeader(p *process, q headers.Query, a host.Answer) {
	key := q.Key
	if q.ToSign && w.keepsTimeSince(w.now) {
		left := w.votesDueAt(key.Slot) - w.now - w.attestationsDue(key.Slot)/4
		if !w.inGloas(key.Slot) && w.slotDuration >= 12*time.Second {
			left = w.votesDueAt(key.Slot) - deliveryLimit - w.now - w.slotDuration/12
		}
		if a.Bid != nil && left < -w.clockError() || a.Refusal != nil && a.Refusal.Code == auction.TooLate && left > w.clockError() {
			w.violate(InTime, "%v answered %v with %v left to sign", p, w.outcome(a), w.lateAt(key.Slot)-w.now)
		}
	}
	if a.Refusal != nil {
		if w.checkReorgRefusal(p, key, a.Refusal); q.ParentRoot != nil {
			w.checkRootRefused(p, key, *q.ParentRoot, a.Refusal)
		}
		if !q.ToSign || w.now < w.slotStart(key.Slot+1)-w.clockError() && !w.rightlyUnbacked(p, key.Slot, a.Refusal) { // a proposer is owed only a refusal once its slot has ended
			w.checkAvailable(p, key, a.Refusal, w.now)
		}
		return
	}
	if q.Held != nil && a.Bid == nil {
		return // a stream sends nothing
	}
	if q.ToSign && a.Bid != nil {
		w.checkDeliverable(p, key.Slot)
		w.checkSeconded(p, w.ledger.find(a.Bid))
	}
	w.checkServed(p, key, q.ParentRoot, w.ledger.find(a.Bid))
	w.checkReplacements(p, q, w.ledger.find(a.Bid))
	w.checkWithdrawn(p, q, w.ledger.find(a.Bid))
	if !w.hearsQuorum(p.relay) {
		w.violate(CutOff, "%v answered with no word from a quorum in %v", p, staleLimit)
	}
}

// noteLeading judges the stream of top bids as it would a header.
func (w *world) noteLeading(p *process, key auction.Key, leader *auction.Bid) {
	b := w.ledger.find(leader)
	w.checkServed(p, key.Bare(), nil, b)
	w.checkReplacements(p, headers.Query{Key: key.Bare()}, b)
	w.checkWithdrawn(p, headers.Query{}, b)
	if w.ledger.onLeading != nil {
		w.ledger.onLeading(p, b)
	}
}

func (w *world) checkServed(p *process, key auction.Key, root *auction.Hash, served *bid) {
	w.checkInformed(p, key.Slot)
	// A header names its own attributes. "No bid" is judged by those that had to be served, if any had.
	rivals, isOwed := w.rivals(key), w.isTheAuction
	if root != nil {
		w.count("checked: a root that shares its hash")
		rivals, isOwed = w.onRoot(key, *root), w.isHeldOnRoot
	}
	owed := rivals[0]
	if len(rivals) > 1 {
		owed = key
		if at := slices.IndexFunc(rivals, isOwed); at >= 0 {
			owed = rivals[at]
			w.count("checked: attributes")
		}
	}
	if served != nil && served.Key.Bare() == key {
		if owed != key && served.Key != owed {
			w.violate(Attributes, "%v served %v, though a quorum announces %s", p, served, describeKey(owed))
		}
		owed = served.Key
	}
	for _, b := range w.ledger.acked {
		if b.Key == owed && b.ackedAt <= w.now-staleLimit && (served == nil || b.Rank.Beats(&served.Rank)) {
			w.violate(Fresh, "%v served %v, but %v was acknowledged %v earlier", p, served, b, w.now-b.ackedAt)
		}
	}
	if len(rivals) > 1 && owed != key {
		w.checkNotUndercut(p, owed, served)
	}
	if served == nil {
		return
	}
	if served.Key.Bare() != key {
		w.violate(SameParent, "%v served %v for %s", p, served, describeKey(key))
	}
	if served.flaw != nil && !w.isSecured(served) {
		w.violate(Truthful, "%v served %v, which is invalid", p, served)
	}
	if !w.stored(served) {
		w.violate(Durable, "%v served %v, which only %v have synced", p, served, served.syncedAt)
	}
	w.checkVouched(p, served)
	if w.ledger.reorged[served.Key] {
		w.checkNotAbandoned(p, served)
	}
}

func (w *world) checkNotAbandoned(p *process, served *bid) {
	sawReorgBy := func(at time.Duration) group {
		return func(r *relay) bool {
			if r.process == nil {
				return false
			}
			since, saw := r.process.view.abandonedSince[served.Key]
			return saw && since <= at
		}
	}
	switch {
	case sawReorgBy(w.now)(p.relay):
		w.violate(Abandoned, "%v served %v after its own feed saw the reorg", p, served)
	case w.inMostRegionsOf(w.rosterOf(served.Key.Slot).Members, sawReorgBy(w.now-staleLimit), most):
		w.violate(Abandoned, "%v served %v %v after a quorum saw the reorg", p, served, staleLimit)
	case w.ledger.withheld[served.Key] && w.wasFoundWithheld(p, served.Key, sawReorgBy(w.now-staleLimit)):
		w.violate(Abandoned, "%v served %v, whose parent a quorum's nodes have found withheld", p, served)
	}
}

// wasFoundWithheld counts the voters that were down when their nodes left out a payload. They cannot
// ask about that, so some region must have heard it, and been able to tell a relay ever since.
func (w *world) wasFoundWithheld(p *process, key auction.Key, saw group) bool {
	members, since := w.rosterOf(key.Slot).Members, w.now-staleLimit
	found := func(r *relay) bool {
		at, unheard := r.feed.unheardSince[key]
		return saw(r) || unheard && at <= since
	}
	tells := func(region roster.Region) bool {
		return !slices.ContainsFunc(w.named(members.Voters(region)), func(r *relay) bool {
			return !saw(r) || !r.runningSince(since) || r.process.vouchesFrom > key.Slot || r.process.vouchingSince > since
		})
	}
	calm := !w.rosters.changing && w.farLoss == 0 && w.chaos.degraded.absentSince(min(since, p.startedAt))
	for region := range members.Regions() {
		if calm && tells(region) && w.inMostRegionsOf(members, found, most) {
			w.count("checked: a payload found withheld")
			return true
		}
	}
	return false
}

// hearsQuorum reports whether messages sent within the limit link a quorum to a relay.
func (w *world) hearsQuorum(r *relay) bool {
	heard := make([]bool, len(w.relays))
	heard[r.ID] = true
	for queue := []*relay{r}; len(queue) > 0; queue = queue[1:] {
		for _, from := range w.relays {
			if l := w.link(from, queue[0]); !heard[from.ID] && l.carried && l.lastSent >= w.now-staleLimit {
				heard[from.ID], queue = true, append(queue, from)
			}
		}
		if w.underSomeRoster(func(r *relay) bool { return heard[r.ID] }, most) {
			return true
		}
	}
	return false
}

// checkRelease judges a relay's decision to hand a payload to a beacon node.
func (w *world) checkRelease(p *process, signed *block, payload *auction.Bid) {
	if earlier := w.ledger.released[signed.turn()]; earlier != nil && earlier != signed {
		w.violate(OneBlock, "%v released block %d of slot %d after block %d", p, numberOf(signed.Root), signed.Slot, numberOf(earlier.Root))
	}
	w.ledger.released[signed.turn()] = signed
	w.checkLoss(p, signed)
	w.reach(moment{kind: blockReleased, relay: p.relay, slot: signed.Slot})
	switch {
	case payload.Key != signed.Key || payload.Seal != signed.Seal || payload.Rank.BlockHash != signed.BlockHash:
		w.violate(Secret, "%v released %v for a block that does not match it", p, w.ledger.find(payload))
	case w.inGloas(signed.Slot) && signed.invalid && !signed.badPayload:
		w.violate(Secret, "%v signed an envelope for block %d, which no beacon node holds", p, numberOf(signed.Root))
	case !w.keepsTimeSince(signed.firstSentAt):
	case w.now < w.slotStart(signed.Slot)-w.clockError():
		w.violate(Secret, "%v released a block before slot %d began", p, signed.Slot)
	case w.hasVotes(signed):
		if !signed.broadcast && w.now > w.slotStart(signed.Slot)+w.payloadDue(signed.Slot)+w.clockError() {
			w.violate(Secret, "%v released an envelope after it was due", p)
		}
	case signed.doubted:
		w.violate(Secret, "%v released a block that may break a rule, and has no votes", p)
	case !signed.broadcast && w.now > w.votesDueAt(signed.Slot)+w.clockError():
		w.violate(Secret, "%v released a block with no support %v after it became late", p, w.now-w.lateAt(signed.Slot))
	case signed.firstSentAt > w.lateAt(signed.Slot)+w.clockError():
		w.violate(Secret, "%v released a block that was first sent %v late", p, signed.firstSentAt-w.lateAt(signed.Slot))
	}
}

// clockError allows for drift, and for clocks that were compared across a delayed exchange.
func (w *world) clockError() time.Duration {
	if w.chaos.delayed.absentSince(w.now - clockMemory) {
		return clockError
	}
	return delayedClockError
}

func (w *world) checkDeliveryAnswer(d *attempt, a host.Answer) {
	p := d.process
	switch {
	case a.Refusal == nil && !d.broadcast && !d.swallowed:
		w.violate(Secret, "%v revealed %v, but no beacon node has accepted the block", p, d.bid)
	case a.Refusal == nil && a.Bid.Rank.BlockHash != d.BlockHash:
		w.violate(Delivered, "%v delivered %v in place of %v", p, w.outcome(a), d.bid)
	case a.Refusal == nil:
	case a.Refusal.Code == auction.Equivocation && w.ledger.signed[d.turn()] < 2:
		w.violate(Truthful, "%v accused an honest proposer of equivocation", p)
	case a.Refusal.Code == auction.BlockMismatch && d.Seal == d.bid.Seal && d.Key == d.bid.Key:
		w.violate(Truthful, "%v found a mismatch in a faithful block", p)
	case a.Refusal.Code == auction.UnknownBid && d.BlockHash == d.bid.Rank.BlockHash && !d.unserved && w.deliverable(d.bid, d.holders):
		w.violate(Denied, "%v said that nobody holds %v, which it was served", p, d.bid)
	}
}

// deliverable reports whether a disk in the group has a bid, even if it is only staged there.
func (w *world) deliverable(b *bid, g group) bool {
	return slices.ContainsFunc(b.syncedAt, func(r *relay) bool { return g(r) && r.disk.has(b) })
}

// survives reports whether a disk in the group holds a bid as a valid one.
func (w *world) survives(b *bid, g group) bool {
	return slices.ContainsFunc(b.syncedAt, func(r *relay) bool { return g(r) && r.disk.holds(b) })
}

func (w *world) reorgedFor(p *process, k auction.Key) bool {
	left := w.ledger.strayed[w.chain.on[k].chainBlock]
	return w.ledger.reorged[k] && (left == nil || w.ledger.withheld[k] || slices.Contains(left, p.relay) || w.underSomeRoster(only(left...), most))
}
