// Package feeds works out what a relay's own beacon nodes say of each auction, from their events and their
// answers. Package beacon brings those from real nodes, and the simulator from ones that are late, wrong or silent.
package feeds

import (
	"cmp"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// openSlots is how many proposal slots a view covers.
	openSlots = 3
	// maxAnnounced bounds the announcements that are kept.
	maxAnnounced = 24
	// lookahead is how many slots past the present one a node may announce.
	lookahead = 2
)

// Header is a block's place in the chain.
type Header struct {
	Root, Parent auction.Hash
	Slot         auction.Slot
	// Payload is the hash of the block's own execution block, from Gloas on.
	Payload auction.Hash
	// OffChain is set if the node said that the block is not canonical.
	OffChain bool
	// BuiltOn is the parent hash of that execution block.
	BuiltOn auction.Hash `level:"9"`
}

// Announcement is a payload attributes event.
type Announcement struct {
	// Opening has no Proposer if the key has yet to be looked up.
	Opening auction.Opening
	// Root is the parent's beacon block, and Number its execution block's, or zero from Gloas on.
	Root   auction.Hash
	Number uint64
}

type announcement struct {
	Announcement
	// stream and drops are the feed's counts when it came.
	stream, drops int
	// returns is how often the node has built the slot without this payload, and come back to it.
	returns int
}

func (a *announcement) key() auction.Key { return a.Opening.Key }
func (a *announcement) inGloas() bool    { return a.Number == 0 }
func (a *announcement) isNamed() bool    { return a.Opening.Proposer != auction.PublicKey{} }

// isOn ignores the attributes, whose digest changes once the proposer is named.
func (a *announcement) isOn(key auction.Key, root auction.Hash) bool {
	return a.key().Bare() == key.Bare() && a.Root == root
}

// Feed is what one beacon node has said.
type Feed struct {
	// Connected says whether the node's events are arriving.
	Connected bool
	// Hung is set while it answers no requests, though its stream may be open.
	Hung bool
	// Ailing is set while it could validate no block. What it says of the chain still counts.
	Ailing bool
	// Unvouching is set if it holds blocks that it has not broadcast.
	Unvouching bool

	// horizon is the furthest slot that this relay's clock allows to be on sale.
	horizon auction.Slot
	forks   *forkChoice
	latest  auction.Slot
	// announced is in order of last announcement.
	announced []announcement

	// stream counts the times that the event stream has opened, and joined is the slot that was on sale the
	// last time. The node may have moved its head unheard up to then, so it is asked about those slots' parents.
	stream     int
	joined     auction.Slot
	awaitsHead bool
	// opened is the latest slot that the relay has an auction for, which may be past both a slow clock and the node's head.
	opened auction.Slot
	// lacked are the blocks that the node has been asked for in vain.
	lacked []auction.Hash
	// confirmed are the questions to which it has answered yes.
	confirmed []Question

	// turns counts what all of a set's nodes have said, and spokeAt is that count at this one's last word.
	turns   *int
	spokeAt int
	// movedAt is the count when its head last became another block, which was movedTo.
	movedAt int
	movedTo auction.Hash
}

// New returns the feed of a node that has said nothing.
func New() *Feed { return &Feed{horizon: math.MaxUint64, forks: newForkChoice(), turns: new(int)} }

func (f *Feed) speak() {
	*f.turns++
	f.spokeAt = *f.turns
}

// SetClock gives the slot that is in progress by this relay's clock.
func (f *Feed) SetClock(now auction.Slot) { f.horizon = now + lookahead }

// Opened notes that a stream has opened, after a gap in which the head may have moved.
func (f *Feed) Opened(now auction.Slot) {
	f.forks.forgetEchoes()
	f.stream, f.joined, f.awaitsHead = f.stream+1, max(now+1, f.opened), true
}

// AwaitsHead reports whether neither Placed nor an event has given the head since the stream opened.
func (f *Feed) AwaitsHead() bool { return f.awaitsHead }

// Placed takes the head that is awaited.
func (f *Feed) Placed(head Header) {
	f.forks.head = head.Root
	f.forks.onHeader(head)
	f.moved()
}

// Joined is Opened and Placed at once.
func (f *Feed) Joined(head Header, now auction.Slot) {
	f.Opened(now)
	f.Placed(head)
}

func (f *Feed) moved() {
	if f.speak(); f.forks.head != f.movedTo {
		f.movedAt, f.movedTo = f.spokeAt, f.forks.head
	}
	if f.awaitsHead {
		f.forks.afterGap()
		f.joined, f.lacked, f.awaitsHead = max(f.joined, f.HeadSlot()+1), nil, false
	}
}

// OnHead takes a head event.
func (f *Feed) OnHead(root auction.Hash, slot auction.Slot) {
	f.forks.onHead(root, slot)
	f.moved()
}

// OnReorg takes a chain_reorg event, whose depth is the slots from the common ancestor to the old head, or
// in some clients more. The node may now have the blocks that it lacked.
func (f *Feed) OnReorg(from, to auction.Hash, slot, depth auction.Slot) {
	f.forks.onReorg(from, to, slot, depth)
	f.moved()
	f.lacked = nil
}

// OnHeader takes the answer about a block that Set.Wanted named. In a gap it may be the new head, which the old one would rule out.
func (f *Feed) OnHeader(h Header) {
	if next, _ := f.forks.missingHeader(); f.knowsHead() || h.Root == next {
		f.forks.onLookedUp(h)
	}
}

// Outruns reports whether a block that the node calls canonical may be on a branch that its events have yet to reach.
// Such an answer must not go to OnHeader.
func (f *Feed) Outruns(h Header) bool {
	return !h.OffChain && f.forks.find(h.Root).standing == neverOnChain && h.Parent != f.forks.head && !slices.Contains(f.forks.chain(), h.Root)
}

func (f *Feed) knowsHead() bool { return f.Connected && !f.awaitsHead }

// Lacks notes that the node gave no such answer. The block stays wanted, since a node may deny one that it has.
func (f *Feed) Lacks(root auction.Hash) {
	if !slices.Contains(f.lacked, root) {
		f.lacked = appendBounded(f.lacked, root, maxBlocks)
	}
}

// NextAncestor returns the block whose header would extend the known chain. A root fixes its block's
// parent, slot and payload, so if the node fails to give that header, any other's will do.
func (f *Feed) NextAncestor() (root auction.Hash, missing bool) { return f.forks.missingHeader() }

// IsStray reports whether both the clock and the node's own head say that a slot cannot be on sale yet.
func (f *Feed) IsStray(slot auction.Slot) bool { return slot > max(f.horizon, f.HeadSlot()+lookahead) }

// Announce takes a payload attributes event.
func (f *Feed) Announce(a Announcement) {
	key := a.Opening.Key
	if f.IsStray(key.Slot) {
		return
	}
	f.speak()
	if key.Slot+openSlots <= f.latest { // it has come back to the present
		f.latest = 0
	}
	f.latest = max(f.latest, key.Slot)
	if b := f.forks.find(a.Root); b.standing == neverOnChain || b.slot+1 == key.Slot { // an older block's root may be given by mistake
		f.forks.onAttributes(a.Root, a.Number)
	}
	returns, isRepeat := f.returnsTo(key, a.Root)
	if isRepeat && f.buildsAround(key, a.Root) {
		returns++
	}
	f.announced = slices.DeleteFunc(f.announced, func(old announcement) bool { return old.isOn(key, a.Root) || old.key().Slot > f.latest })
	// Age decides what goes, and not the slot, so that a leap ahead erases nothing that is still on sale.
	f.announced = appendBounded(f.announced, announcement{a, f.stream, f.forks.drops, returns}, maxAnnounced)
}

func (f *Feed) returnsTo(key auction.Key, root auction.Hash) (returns int, announced bool) {
	for i := range f.announced {
		if a := &f.announced[i]; a.isOn(key, root) {
			return a.returns, true
		}
	}
	return 0, false
}

// Unnamed returns the latest opening whose proposer's key has to be looked up.
func (f *Feed) Unnamed() (auction.Opening, bool) {
	for _, a := range slices.Backward(f.announced) {
		if !a.isNamed() {
			return a.Opening, true
		}
	}
	return auction.Opening{}, false
}

// Name replaces an opening that Unnamed gave with one that has the proposer's key.
func (f *Feed) Name(unnamed auction.Key, named auction.Opening) {
	for i := range f.announced {
		if f.announced[i].key() == unnamed {
			f.announced[i].Opening = named
		}
	}
}

// Latest returns the latest slot for which the node has opened an auction.
func (f *Feed) Latest() auction.Slot { return f.latest }

// HeadSlot returns that of the node's newest block.
func (f *Feed) HeadSlot() auction.Slot { return f.forks.find(f.forks.head).slot }

// isAhead reports whether the node is further on than the clock allows. Either may be the one that is wrong.
func (f *Feed) isAhead() bool { return f.latest > f.horizon }

// Compare orders feeds by whom to believe: those connected, then those that agree with the clock, then those furthest on.
func Compare(a, b *Feed) int { return cmp.Compare(b.progress(), a.progress()) }

func (f *Feed) progress() auction.Slot {
	switch {
	case !f.Connected:
		return 0
	case f.latest == 0 || f.Hung:
		return 1
	case f.isAhead():
		return 2
	}
	return 3 + f.latest
}
