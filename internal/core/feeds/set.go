package feeds

import (
	"maps"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// roots has the parent's beacon root for each of some auctions.
type roots map[auction.Key]auction.Hash

// Set is all of a relay's feeds. The zero value has none.
type Set struct {
	feeds   []*Feed // in order of preference
	watched roots
	turns   int
	// misnamed are the latest auctions whose root is known to hold another parent hash.
	misnamed []auction.Key
	// wellNamed are the roots that are known to hold a hash, for whichever slot they were read.
	wellNamed []naming
}

type naming struct{ root, hash auction.Hash }

// Add takes in a feed, which is believed after the others when they are as far on.
func (s *Set) Add(f *Feed) *Feed {
	s.feeds, f.turns = append(s.feeds, f), &s.turns
	return f
}

// Watch has the views speak of an auction even if no node announced it. Streams
// do not replay, so a relay that starts late hears of it only from peers.
func (s *Set) Watch(key auction.Key, parentRoot auction.Hash) {
	if s.watched == nil {
		s.watched = roots{}
	}
	maps.DeleteFunc(s.watched, func(old auction.Key, _ auction.Hash) bool { return old.Slot+openSlots <= key.Slot })
	s.watched[key] = parentRoot
	for _, f := range s.feeds {
		f.opened = max(f.opened, key.Slot)
	}
}

// Misnamed notes that an auction's root is not its parent's. That block's place on the chain then vouches for nothing.
func (s *Set) Misnamed(key auction.Key) {
	if !slices.Contains(s.misnamed, key) {
		s.misnamed = appendBounded(s.misnamed, key, maxAnnounced)
	}
}

// WellNamed notes that a beacon block holds an execution block.
func (s *Set) WellNamed(root, hash auction.Hash) {
	if named := (naming{root, hash}); !slices.Contains(s.wellNamed, named) {
		s.wellNamed = appendBounded(s.wellNamed, named, maxBlocks)
	}
}

// Wanted returns the blocks to ask a node about: the next of its head's ancestors, and the parents that it may
// have taken up and dropped before the stream opened. The latest slot's come first, as that is being served.
func (s *Set) Wanted(f *Feed) (wanted []auction.Hash) {
	if f.awaitsHead {
		return nil // they could not be placed
	}
	if root, missing := f.forks.missingHeader(); missing {
		wanted = append(wanted, root)
	}
	for _, key := range slices.Backward(slices.SortedFunc(maps.Keys(s.watched), auction.Key.Compare)) {
		if root := s.watched[key]; f.knowsHead() && key.Slot <= f.joined && !f.forks.find(root).resolved && !slices.Contains(wanted, root) {
			wanted = append(wanted, root)
		}
	}
	return wanted
}

// Header returns one that some node has given.
func (s *Set) Header(root auction.Hash) (_ Header, known bool) {
	for _, f := range s.feeds {
		if b := f.forks.find(root); b.resolved {
			return Header{Root: root, Parent: b.parent, Slot: b.slot, Payload: b.payload}, true
		}
	}
	return Header{}, false
}

// View merges the feeds. Any of them can open an auction, and all have a say on its parent. Of the live attributes for one slot and parent, only
// the best feed's latest count as announced, so that a node can correct itself. From Gloas on each root on the chain keeps its own.
func (s *Set) View() auction.FeedView {
	feeds := slices.SortedStableFunc(slices.Values(s.feeds), Compare)
	best := feeds[0]
	view := auction.FeedView{Connected: best.Connected, Missed: best.joined}
	view.Ailing = best.Connected && !slices.ContainsFunc(feeds, func(f *Feed) bool { return f.Connected && !f.Ailing })
	view.Unvouching = view.Publishes() && !slices.ContainsFunc(feeds, func(f *Feed) bool { return f.Connected && !f.Ailing && !f.Unvouching })
	if best.stream == 0 {
		view.Missed = math.MaxUint64
	}
	var latest auction.Slot
	for _, f := range feeds {
		if !f.isAhead() || best.isAhead() {
			latest = max(latest, f.latest)
		}
	}
	for _, f := range feeds {
		s.addAnnounced(&view, f, latest)
	}
	s.addWatched(&view, best)
	slices.SortFunc(view.Openings, func(a, b auction.Opening) int { return a.Key.Compare(b.Key) })
	slices.SortFunc(view.Words, func(a, b auction.Word) int { return a.Key.Compare(b.Key) })
	slices.SortFunc(view.Unplaced, auction.Key.Compare)
	return view
}

func (s *Set) addAnnounced(view *auction.FeedView, f *Feed, latest auction.Slot) {
	for i, a := range slices.Backward(f.announced) {
		key := a.key()
		if key.Slot+openSlots <= latest || key.Slot > latest || !a.isNamed() || hasWord(view, key) {
			continue
		}
		word := s.word(key, a.Root)
		hasRival := func(meets func(auction.Word) bool) bool {
			return slices.ContainsFunc(view.Words, func(w auction.Word) bool { return w.Key.Bare() == key.Bare() && !w.Stance.IsAbandoned() && meets(w) })
		}
		isPlaced := func(f *Feed) bool { return f.stanceOn(key, a.Root, s.watched).IsOnChain() }
		word.Placed = a.inGloas() && word.Stance.IsOnChain() && slices.ContainsFunc(s.feeds, isPlaced) && !hasRival(func(w auction.Word) bool { return w.Root == a.Root })
		word.Announced = word.Stance.IsAbandoned() || !hasRival(func(w auction.Word) bool { return w.Announced }) && (f.isCurrent(i) || word.Stance.IsOnChain())
		if a.inGloas() {
			word.Root = a.Root
		}
		if word.Announced || word.Placed {
			word.Elsewhere = word.Elsewhere || word.Stance == auction.Unknown && s.isOutranked(f, key, a.Root)
			view.Openings, view.Words = append(view.Openings, a.Opening), append(view.Words, word)
		}
	}
}

func hasWord(view *auction.FeedView, key auction.Key) bool {
	return auction.WordOn(view.Words, key) != auction.Word{}
}

func (s *Set) addWatched(view *auction.FeedView, f *Feed) {
	asking := f.stream == 0 || f.awaitsHead || f.Connected && slices.ContainsFunc(s.Wanted(f), func(root auction.Hash) bool { return !slices.Contains(f.lacked, root) })
	for key, root := range s.watched {
		if s.isUnplaced(key, root) {
			view.Unplaced = append(view.Unplaced, key.Bare())
		}
		word := s.word(key, root)
		word.Elsewhere = word.Elsewhere || word.Stance == auction.Unknown && f.isElsewhere(key.Slot, root)
		mayChange := asking && (f.stream == 0 || key.Slot <= f.joined) && (root != f.forks.head || f.awaitsHead) && !word.Stance.IsAbandoned() && !word.Shaken
		if !mayChange && !hasWord(view, key) {
			view.Words = append(view.Words, word)
		}
	}
}
