package feeds

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// maxBlocks is how many of the blocks that a node mentioned are remembered.
	maxBlocks = 128
	// maxDepth is how far back from the head its ancestors are looked up.
	maxDepth = 6
	// maxEchoes bounds the head changes that await their second report.
	maxEchoes = 8
)

// forkChoice works out which blocks a reorg has taken off one node's chain.
//
// No event names a block's parent, and clients disagree on what a reorg's depth
// counts, so it gathers facts and calls a block orphaned only on proof.
// The events alone prove a replaced head to be off the chain. Deeper blocks
// need the headers that missingHeader asks for.
type forkChoice struct {
	head   auction.Hash
	blocks map[auction.Hash]*block
	order  []auction.Hash // of first mention
	// drops counts the times that a block has been orphaned, or may have been unheard.
	drops int
	// gapAt is the count of drops after the latest gap in the stream.
	gapAt int

	// A reorg is reported twice, as a head and as a chain_reorg event, in either
	// order. Only the first report moves the head: a late second one would undo
	// whatever came in between.
	seenAsHead, seenAsReorg []move
}

type move struct{ from, to auction.Hash }

// block is what is known of a beacon block. Zero stands for unknown.
type block struct {
	slot     auction.Slot
	number   uint64 // of its execution block
	parent   auction.Hash
	payload  auction.Hash // from Gloas on
	builtOn  auction.Hash // that payload's parent
	resolved bool         // its header has been read
	// latestSlot is what a child's header shows of its slot.
	latestSlot auction.Slot
	// replaced are heads that the node dropped for this block.
	replaced []auction.Hash
	standing standing
	// wasSeen is set once it has been known as the head or its ancestor. DroppedAt is then the count of drops when it was last orphaned.
	wasSeen   bool
	droppedAt int
	// timesDropped counts its own.
	timesDropped int
	// placedAt is the count of drops when it was last known as the head or its ancestor.
	placedAt int
	// threatened is set from a reorg whose depth covers it until it is placed again.
	threatened bool
	// seenToGo is set if it was an event that last orphaned it.
	seenToGo bool
}

func (b block) isOrphaned() bool   { return b.standing == orphaned }
func (b block) isThreatened() bool { return b.threatened && !b.isOrphaned() }

type standing uint8

const (
	// neverOnChain includes a block whose attributes outran its head event.
	neverOnChain standing = iota
	onChain
	orphaned
)

func newForkChoice() *forkChoice { return &forkChoice{blocks: map[auction.Hash]*block{}} }

func (f *forkChoice) onHead(root auction.Hash, slot auction.Slot) {
	f.block(root).slot = slot
	if i := slices.IndexFunc(f.seenAsReorg, func(m move) bool { return m.to == root }); i >= 0 {
		f.seenAsReorg = f.seenAsReorg[i+1:]
	} else if root != f.head {
		f.seenAsHead = appendBounded(f.seenAsHead, move{f.head, root}, maxEchoes)
		f.seenAsReorg = nil
		f.head = root
	}
	f.judgeEvent()
}

func (f *forkChoice) onReorg(from, to auction.Hash, slot, depth auction.Slot) {
	old := f.block(from)
	if old.standing == neverOnChain {
		old.standing = onChain
	}
	for _, b := range f.blocks {
		at := cmp.Or(b.slot, b.latestSlot)
		b.threatened = b.threatened || b.standing == onChain && at < old.slot && old.slot-at < depth
	}
	b := f.block(to)
	b.slot = slot
	b.replaced = appendBounded(b.replaced, from, maxEchoes)
	if i := slices.Index(f.seenAsHead, move{from, to}); i >= 0 {
		f.seenAsHead = f.seenAsHead[i+1:]
	} else if to != f.head {
		f.seenAsReorg = appendBounded(f.seenAsReorg, move{from, to}, maxEchoes)
		f.head = to
	}
	f.judgeEvent()
}

// forgetEchoes is for when a stream has been lost.
func (f *forkChoice) forgetEchoes() { f.seenAsHead, f.seenAsReorg = nil, nil }

// afterGap unplaces every block but the head, which has just been learned, and its known ancestors.
func (f *forkChoice) afterGap() {
	f.drops++
	f.gapAt = f.drops
	f.judge()
}

// onLookedUp takes the header of a block that the node may have had as its head while nobody listened.
// A canonical child of the head is an exception, as it has only outrun its event.
func (f *forkChoice) onLookedUp(h Header) {
	if b := f.block(h.Root); b.standing == neverOnChain && (h.Parent != f.head || h.OffChain) {
		b.standing = onChain
	}
	f.onHeader(h)
}

func (f *forkChoice) onHeader(h Header) {
	b := f.block(h.Root)
	b.slot, b.parent, b.payload, b.builtOn, b.resolved = h.Slot, h.Parent, h.Payload, cmp.Or(h.BuiltOn, b.builtOn), true
	if h.Slot > 0 {
		f.block(h.Parent).latestSlot = h.Slot - 1
	}
	f.judge()
}

// onAttributes takes the execution block number from an announced parent. It
// does not move the head, as nodes also announce the parent of a late head.
func (f *forkChoice) onAttributes(parent auction.Hash, number uint64) {
	f.block(parent).number = number
	f.judge()
}

// find returns what is known of a block, which may be nothing.
func (f *forkChoice) find(root auction.Hash) block {
	if b := f.blocks[root]; b != nil {
		return *b
	}
	return block{}
}

// droppedSince reports whether a block from before a slot has been orphaned since there had been so many drops.
func (f *forkChoice) droppedSince(drops int, before auction.Slot) bool {
	for _, b := range f.blocks {
		if b.wasSeen && b.droppedAt > drops && b.slot < before {
			return true
		}
	}
	return false
}

// droppedAbove is the same for a branch that is still orphaned, and that begins after a slot.
func (f *forkChoice) droppedAbove(drops int, after, before auction.Slot) bool {
	for _, b := range f.blocks {
		if b.wasSeen && b.isOrphaned() && !f.find(b.parent).isOrphaned() && b.droppedAt > drops && after < b.slot && b.slot < before {
			return true
		}
	}
	return false
}

// missingHeader names the block whose header would extend the known chain.
func (f *forkChoice) missingHeader() (root auction.Hash, missing bool) {
	chain := f.chain()
	if len(chain) == 0 || len(chain) > maxDepth {
		return root, false
	}
	root = chain[len(chain)-1]
	return root, !f.blocks[root].resolved
}

// chain returns the head and its known ancestors, newest first.
func (f *forkChoice) chain() (roots []auction.Hash) {
	roots = make([]auction.Hash, 0, len(f.blocks))
	for root, b := f.head, f.blocks[f.head]; root != (auction.Hash{}) && b != nil && len(roots) < maxBlocks; root, b = b.parent, f.blocks[b.parent] {
		roots = append(roots, root)
	}
	return roots
}

// carriesAfter reports whether a Gloas payload is that of a block above another on the chain, and not of that block too.
func (f *forkChoice) carriesAfter(root, payload auction.Hash) bool {
	chain := f.chain()
	above := chain[:max(slices.Index(chain, root), 0)]
	return f.find(root).payload != payload && slices.ContainsFunc(above, func(later auction.Hash) bool { return f.blocks[later].payload == payload })
}

// leavesOut reports whether an auction needs a block's payload, and a block of an earlier slot has gone on without it.
// A proposer that builds past a late block makes the same choice of payload as that block did.
func (f *forkChoice) leavesOut(key auction.Key, root auction.Hash) bool {
	chain := f.chain()
	at := slices.Index(chain, root)
	if at < 1 || f.blocks[root].payload != key.Parent {
		return false
	}
	child := f.blocks[chain[at-1]]
	return child.slot < key.Slot && child.builtOn != auction.Hash{} && child.builtOn != key.Parent
}

func (f *forkChoice) judgeEvent() {
	before := f.drops
	f.judge()
	for _, b := range f.blocks {
		b.seenToGo = b.seenToGo || b.droppedAt > before
	}
}

func (f *forkChoice) judge() {
	chain, next := f.chain(), f.drops+1
	for root, b := range f.blocks {
		switch {
		case slices.Contains(chain, root):
			b.standing, b.wasSeen, b.threatened, b.seenToGo = onChain, true, false, false
		case b.standing == onChain && f.rulesOut(chain, root):
			b.standing, b.droppedAt, f.drops = orphaned, next, next
			b.timesDropped++
		}
	}
	for _, root := range chain {
		f.blocks[root].placedAt = f.drops
	}
}

// rulesOut reports whether what is known of a chain proves that a block is not on it.
func (f *forkChoice) rulesOut(chain []auction.Hash, root auction.Hash) bool {
	b := f.find(root)
	return !slices.Contains(chain, root) && slices.ContainsFunc(chain, func(link auction.Hash) bool { return f.blocks[link].cannotDescendFrom(root, &b) })
}

func (b *block) cannotDescendFrom(root auction.Hash, other *block) bool {
	return (b.slot != 0 || b.resolved) && other.slot >= b.slot ||
		b.resolved && other.slot+1 == b.slot && root != b.parent ||
		b.number != 0 && other.number >= b.number ||
		slices.Contains(b.replaced, root)
}

// block returns a block's record, making room for it if it is new.
func (f *forkChoice) block(root auction.Hash) *block {
	if f.blocks[root] == nil {
		if len(f.order) == maxBlocks {
			delete(f.blocks, f.order[0])
		}
		f.order = appendBounded(f.order, root, maxBlocks)
		f.blocks[root] = &block{}
	}
	return f.blocks[root]
}

// appendBounded appends an item, dropping the oldest beyond a limit.
func appendBounded[T any](items []T, item T, limit int) []T {
	items = append(items, item)
	return items[max(0, len(items)-limit):]
}
