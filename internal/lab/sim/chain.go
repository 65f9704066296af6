package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// chain is the true state of the tip, which each relay learns of through its beacon node.
type chain struct {
	// parents lists every auction opened, and head the one that a slot's proposer would use.
	parents map[auction.Slot][]auction.Key
	head    map[auction.Slot]auction.Key
	on      map[auction.Key]parent
	// tip is nil before the first block.
	tip    *chainBlock
	blocks int
}

// chainBlock is a beacon block. Its payload has a hash, and was built on another.
type chainBlock struct {
	root, hash, builtOn auction.Hash
	slot                auction.Slot
	number              uint64
	parent              *chainBlock
}

// descendsFrom is true of the block itself too. Nil stands for genesis.
func (l *chainBlock) descendsFrom(other *chainBlock) bool {
	for l != nil && (other == nil || l.number > other.number) {
		l = l.parent
	}
	return l == other
}

// depthFrom returns the slots from another head back to the common ancestor. Genesis comes just before slot 0.
func (l *chainBlock) depthFrom(old *chainBlock) auction.Slot {
	for b := old; b != nil; b = b.parent {
		if l.descendsFrom(b) {
			return old.slot - b.slot
		}
	}
	return old.slot + 1
}

// parent is the block that an auction is meant for.
type parent struct {
	*chainBlock
	// named is the beacon root that its attributes give, and wrong is set if any of them is false.
	named auction.Hash
	wrong bool
}

// news is a beacon node's turning to an auction's parent.
type news struct{ opened auction.Key }

// open starts an auction on a new block. If the slot has one, the proposer turns to its parent, as it does when the block is late.
func (w *world) open(slot auction.Slot) auction.Key {
	key, opened := w.chain.head[slot]
	if !opened {
		key = w.newKey(slot)
	} else if b := w.chain.on[key]; b.parent != nil && b.slot+1 == slot {
		key = w.keyOn(slot, b.builtOn, parent{chainBlock: b.parent, named: b.parent.root})
	}
	w.reorg(key)
	return key
}

// newKey returns an auction on a new block, which would replace the slot's parent if it has one.
func (w *world) newKey(slot auction.Slot) auction.Key {
	b := w.newBlock(slot, w.chain.tip)
	return w.keyOn(slot, b.hash, parent{chainBlock: b, named: b.root})
}

// newBlock returns a parent for a slot, on as much of a chain as is earlier.
func (w *world) newBlock(slot auction.Slot, below *chainBlock) *chainBlock {
	c := &w.chain
	for below != nil && below.slot+1 >= slot {
		below = below.parent
	}
	c.blocks++
	b := &chainBlock{root: hashOf(c.blocks), hash: hashOf(c.blocks), slot: max(slot, 1) - 1, number: 1, parent: below}
	if below != nil {
		b.number, b.builtOn = below.number+1, below.hash
	}
	return b
}

// keyOn finds or makes an auction.
func (w *world) keyOn(slot auction.Slot, hash auction.Hash, p parent) auction.Key {
	c := &w.chain
	if c.on == nil {
		c.parents, c.head, c.on = map[auction.Slot][]auction.Key{}, map[auction.Slot]auction.Key{}, map[auction.Key]parent{}
	}
	for _, key := range c.parents[slot] {
		if key.Parent == hash && c.on[key] == p {
			return key
		}
	}
	key := auction.Key{Slot: slot, Parent: hash, Attributes: hashOf(int(slot)<<8 + len(c.parents[slot]) + 1)}
	c.parents[slot], c.on[key] = append(c.parents[slot], key), p
	w.ledger.reorged[key] = w.ledger.dropped[p.chainBlock] // a node that lags may still have it off the chain
	return key
}

// rivalOf returns an auction on another beacon block that wraps the same execution block.
func (w *world) rivalOf(key auction.Key) auction.Key {
	w.chain.blocks++
	twin := *w.chain.on[key].chainBlock
	twin.root = hashOf(w.chain.blocks)
	return w.keyOn(key.Slot, key.Parent, parent{chainBlock: &twin, named: twin.root})
}

// withPayload returns the auction on the same beacon block with or without its payload, as Gloas allows.
func (w *world) withPayload(key auction.Key, full bool) auction.Key {
	p := w.chain.on[key]
	if full {
		return w.keyOn(key.Slot, p.hash, p)
	}
	return w.keyOn(key.Slot, p.builtOn, p)
}

// mayLackPayload reports whether an auction's parent is a Gloas block of the slot before.
func (w *world) mayLackPayload(key auction.Key) bool {
	p := w.chain.on[key]
	return p.parent != nil && p.slot+1 == key.Slot && w.inGloas(p.slot)
}

// rivals returns every auction for a key's slot and parent.
func (w *world) rivals(key auction.Key) []auction.Key {
	return slices.DeleteFunc(slices.Clone(w.chain.parents[key.Slot]), func(other auction.Key) bool { return other.Bare() != key.Bare() })
}

// recent returns the auctions of a slot and the two on either side.
func (w *world) recent(slot auction.Slot) (keys []auction.Key) {
	for s := slot - min(slot, 2); s <= slot+2; s++ {
		keys = append(keys, w.chain.parents[s]...)
	}
	return keys
}

// withholds reports whether a node that turns to one auction leaves out the payload on which another is built.
func (w *world) withholds(opened, other auction.Key) bool {
	a, b := w.chain.on[opened], w.chain.on[other]
	return opened.Slot == other.Slot && a.chainBlock == b.chainBlock && other.Parent == b.hash && opened.Parent != b.hash
}

// falsify returns an auction with a wrong prev_randao, a root that no block has, or that of the block before.
func (w *world) falsify(right auction.Key) auction.Key {
	p := w.chain.on[right]
	named := []auction.Hash{p.root, {0xff}}
	if p.parent != nil && !w.inGloas(right.Slot) {
		named = append(named, p.parent.root)
	}
	return w.keyOn(right.Slot, right.Parent, parent{chainBlock: p.chainBlock, named: pick(w.dice, named...), wrong: true})
}

// mislead has some feeds announce wrong attributes for a slot's head. It returns
// the auction that they open, and a function by which they correct themselves.
func (w *world) mislead(g group, slot auction.Slot) (wrong auction.Key, correct func()) {
	wrong = w.falsify(w.chain.head[slot])
	w.logf("%v announce %s under root %d, in place of %s", w.list(g), describeKey(wrong), numberOf(w.chain.on[wrong].named), describeKey(w.chain.head[slot]))
	if b := w.chain.on[wrong].chainBlock; !w.chain.tip.descendsFrom(b) { // the chain has left it, so these nodes reorg
		for old := w.chain.tip; !b.descendsFrom(old); old = old.parent {
			if !w.ledger.dropped[old] || w.ledger.strayed[old] != nil {
				w.ledger.dropped[old], w.ledger.strayed[old] = true, append(w.ledger.strayed[old], w.list(g)...)
			}
		}
		w.noteReorged(slot)
	}
	w.ledger.reorged[wrong], w.ledger.withheld[wrong] = w.ledger.reorged[w.chain.head[slot]], w.ledger.withheld[w.chain.head[slot]]
	for _, r := range w.list(g) {
		r.tell(news{opened: wrong})
	}
	return wrong, func() {
		if !w.chain.tip.descendsFrom(w.chain.on[w.chain.head[slot]].chainBlock) {
			return
		}
		w.logf("%v correct themselves", w.list(g))
		for _, r := range w.list(g) {
			r.tell(news{opened: w.chain.head[slot]})
		}
	}
}

// reorg moves a slot's head to a parent, new or old.
func (w *world) reorg(to auction.Key) { w.announce(to, everyone) }

// announce moves a slot's head, and tells a group's beacon nodes.
func (w *world) announce(to auction.Key, told group) {
	c := &w.chain
	if b := c.on[to].chainBlock; !c.tip.descendsFrom(b) {
		w.dropFor(b)
		c.tip = b
	}
	c.head[to.Slot] = to
	w.logf("the chain turns to %s, on block %d", describeKey(to), numberOf(c.on[to].root))
	for _, key := range w.recent(to.Slot) {
		w.ledger.withheld[key] = w.ledger.withheld[key] || w.withholds(to, key)
	}
	w.noteReorged(to.Slot)
	for _, r := range w.list(told) {
		r.tell(news{opened: to})
	}
}

// dropFor records the blocks that a node leaves when it turns from the tip to another.
func (w *world) dropFor(b *chainBlock) {
	for old := w.chain.tip; !b.descendsFrom(old); old = old.parent {
		w.ledger.dropped[old] = true
		delete(w.ledger.strayed, old)
	}
}

func (w *world) noteReorged(around auction.Slot) {
	for _, key := range w.recent(around) {
		w.ledger.reorged[key] = w.ledger.withheld[key] || w.ledger.dropped[w.chain.on[key].chainBlock]
	}
}

// planChain schedules a slot's openings and reorgs, and returns when the first auction opens.
func (w *world) planChain(slot auction.Slot) (opensAt time.Duration) {
	opensAt = w.slotStart(slot-1) + w.between(w.slotDuration/20, w.slotDuration/3)
	w.at(opensAt, func() { w.openAtRandom(slot) })
	at := opensAt
	for more := w.chance(w.reorgRate); more; more = w.chance(0.5) {
		at = w.between(at, w.slotStart(slot))
		w.at(at, func() { w.moveTip(slot) })
	}
	if w.turmoil {
		w.planTurmoil(slot, opensAt)
	}
	return opensAt
}

func (w *world) openAtRandom(slot auction.Slot) {
	key := w.newKey(slot)
	switch {
	case w.chance(w.reorgRate / 4):
		w.count("chain: wrong attributes from the start")
		misled := w.someRegion()
		w.announce(key, misled.others)
		w.mislead(misled, slot)
	case w.mayLackPayload(key) && w.chance(w.reorgRate/2):
		if w.lateBlocks {
			w.count("chain: a late block")
			w.openLate(key)
			return
		}
		w.count("chain: a block without its payload")
		w.reorg(w.keyOn(slot, w.chain.on[key].builtOn, w.chain.on[key]))
	default:
		w.reorg(key)
	}
}

func (w *world) misleadAWhile(g group, slot auction.Slot) {
	w.count("chain: wrong attributes")
	_, correct := w.mislead(g, slot)
	w.after(w.upTo(w.slotDuration), correct)
}

func (w *world) someRegion() group {
	region := pick(w.dice, w.relays...).Region
	return func(r *relay) bool { return r.Region == region }
}

func (w *world) moveTip(slot auction.Slot) {
	head := w.chain.head[slot]
	others := slices.DeleteFunc(slices.Clone(w.chain.parents[slot]), func(k auction.Key) bool { return k == head || w.chain.on[k].wrong })
	switch full := head.Parent == w.chain.on[head].hash; {
	case w.mayLackPayload(head) && w.chance(0.6):
		w.count("chain: a payload comes or goes")
		w.reorg(w.withPayload(head, !full))
	case len(others) > 0 && w.chance(0.7):
		w.count("chain: reorg back")
		w.reorg(pick(w.dice, others...))
	case w.chain.on[head].chainBlock == w.chain.tip && w.chance(0.2):
		w.count("chain: reorg on the same execution parent")
		w.reorg(w.rivalOf(head))
	case w.chance(0.2):
		w.misleadAWhile(w.someRegion(), slot)
	case w.chance(0.25):
		w.count("chain: second live parent")
		w.open(slot)
	default:
		w.count("chain: reorg")
		w.reorg(w.newKey(slot))
	}
}
