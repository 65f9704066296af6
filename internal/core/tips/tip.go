package tips

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// maxKept bounds the words that a tip keeps after its feed has stopped saying them.
const maxKept = 64

// Tip is one voter's view of the chain. The higher version wins a merge.
type Tip struct {
	Voter   roster.RelayID
	Version int64
	// OnSale is the slot that is on sale by both the voter's own clock and its network time.
	OnSale auction.Slot
	// Missed is the last slot of which the voter may have missed events.
	Missed auction.Slot
	// Words are in order of key.
	Words []auction.Word
	// Backed are the auctions in which the voter has voted, and that it has never known a quorum to announce.
	Backed []auction.Key
	// Partial is set while the voter may lack notices that it once stored.
	Partial bool
	// Corrected are the auctions that the voter has announced, and then replaced with others.
	Corrected []auction.Key
}

func (t *Tip) on(key auction.Key) auction.Word { return auction.WordOn(t.Words, key) }

func isLive(w auction.Word) bool { return w.Announced && !w.Stance.IsAbandoned() }

func (t *Tip) announces(key auction.Key) bool { return isLive(t.on(key)) }

// onParent reports whether some word on a key's slot and parent meets a condition, whatever its attributes.
func (t *Tip) onParent(key auction.Key, meets func(auction.Word) bool) bool {
	for i := range t.Words {
		if w := &t.Words[i]; w.Key.SharesParent(&key) && meets(*w) {
			return true
		}
	}
	return false
}

func (t *Tip) announcedParent(key auction.Key) bool {
	return t.onParent(key, func(w auction.Word) bool { return w.Announced })
}

// dropsRival reports whether the voter announced a parent, has seen it go under some attributes, and does not vouch for these.
func (t *Tip) dropsRival(key auction.Key) bool {
	if w := t.on(key); w.Announced || w.Survived || w.Stance.IsOnChain() || key == key.Bare() {
		return false
	}
	return t.announcedParent(key) && t.onParent(key, func(w auction.Word) bool { return w.Stance.IsAbandoned() })
}

// abandons reports whether the voter has seen an auction's parent go, if only under other attributes.
func (t *Tip) abandons(key auction.Key) bool {
	return t.on(key).Stance.IsAbandoned() || t.dropsRival(key) && !t.onParent(key, isLive)
}

// witnesses adds that a connected node is without the auction's own block. That a rival has gone is only a reason not to serve it.
func (t *Tip) witnesses(key auction.Key) bool { return t.abandons(key) && t.on(key).Elsewhere }

// doubtsPayload reports whether a node may have dropped a parent that it built on, although the block is on its chain.
func doubtsPayload(w auction.Word) bool {
	return w.Stance == auction.Withheld || w.Stance == auction.Doubtful && (w.Announced || w.Shaken && !w.OnlyShaken)
}

// isAgainst reports whether a node has dropped a parent, or may have.
func isAgainst(w auction.Word) bool { return w.Stance.IsAbandoned() || w.Shaken || doubtsPayload(w) }

// doubts counts a voter that announced the parent under any attributes, since a later root takes no doubt of the first away.
func (t *Tip) doubts(key auction.Key) bool {
	w := t.on(key)
	w.Announced = t.announcedParent(key)
	return isAgainst(w) || t.dropsRival(key)
}

// mayHaveMissed reports whether the voter's node may have dropped a parent, or only its payload, unheard.
func (t *Tip) mayHaveMissed(key auction.Key, payload bool) bool {
	stance := t.on(key).Stance
	return key.Slot <= t.Missed && stance != auction.OnChain && (payload || stance != auction.BlockOnChain)
}

// vouches reports whether a connected node has a parent on its chain, and cannot have found its payload withheld unheard.
func (t *Tip) vouches(key auction.Key) bool {
	return t.on(key).Stance.IsOnChain() && !t.mayHaveMissed(key, true)
}

// isElsewhere reports whether a node has another parent hash's block in place of an auction's.
func (t *Tip) isElsewhere(key auction.Key) bool {
	return t.on(key).Elsewhere && !t.onParent(key, func(w auction.Word) bool { return w.Stance.IsOnChain() })
}

// remember adds what an older tip announced for the parents of which this one's voter has lost all memory.
func (t *Tip) remember(older *Tip, oldest auction.Slot) {
	for _, w := range older.Words {
		lost := w.Announced && !t.announcedParent(w.Key) || w.Placed && !t.onParent(w.Key, func(own auction.Word) bool { return own.Root == w.Root })
		if lost && oldest <= w.Key.Slot && w.Key.Slot <= t.Missed {
			t.Words = revise([]auction.Word{w}, t.Words, oldest)
		}
	}
}

// revise returns a feed's words, with what was said before wherever the feed does not contradict it.
// A feed that is down, or is new to this run, takes nothing back by saying nothing.
func revise(before, feed []auction.Word, oldest auction.Slot) []auction.Word {
	words := slices.DeleteFunc(slices.Clone(feed), func(w auction.Word) bool { return !w.Announced && w.Stance == auction.Unknown && !w.Elsewhere })
	limit := len(words) + maxKept
	for _, old := range slices.Backward(before) {
		w := auction.WordOn(feed, old.Key)
		replaced := slices.ContainsFunc(feed, func(rival auction.Word) bool { return rival.Key.Bare() == old.Key.Bare() && isLive(rival) })
		w.Key, w.Announced = old.Key, w.Announced || old.Announced && !replaced
		keepRoot(&w, old, feed)
		isBack := w.Stance == auction.OnChain || old.Stance == auction.Orphaned && w.Stance != auction.Unknown
		blockSuffices := old.OnlyShaken || old.Stance == auction.Doubtful && !doubtsPayload(old)
		if isAgainst(old) && !w.Stance.IsAbandoned() && !isBack && (w.Stance != auction.BlockOnChain || !blockSuffices) {
			w.OnlyShaken = old.OnlyShaken && (w.OnlyShaken || w.Stance != auction.Doubtful)
			w.Stance, w.Shaken = old.Stance, old.Shaken || w.Shaken
		}
		gone := func(rival auction.Word) bool { return rival.Key.Bare() == old.Key.Bare() && rival.Stance.IsAbandoned() }
		w.Survived = w.Stance == auction.Unknown && !w.Elsewhere && (old.Survived || old.Stance.IsOnChain() && slices.ContainsFunc(before, gone))
		if at := slices.IndexFunc(words, func(held auction.Word) bool { return held.Key == w.Key }); at >= 0 {
			words[at] = w
		} else if (w.Announced || w.Placed || w.Survived || isAgainst(w)) && w.Key.Slot >= oldest && len(words) < limit {
			words = append(words, w)
		}
	}
	slices.SortFunc(words, func(a, b auction.Word) int { return a.Key.Compare(b.Key) })
	return words
}
