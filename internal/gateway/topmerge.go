package gateway

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// topLag is how far a healthy relay's frames may be behind another's.
	topLag      = 400 * time.Millisecond
	maxUnplaced = 64
)

// topMerge makes one series of several relays' top bids. Values may fall, so they cannot say which frame is the later.
// But all relays tell one story, each late and with gaps. So a frame is news if its relay has given the last that was shown.
type topMerge struct {
	changed func(builder.TopBid)

	mu      sync.Mutex
	stories map[auction.Key]*story
}

// story is what has been shown for one slot and parent hash.
type story struct {
	changed func(builder.TopBid)
	shown   []builder.TopBid
	shownAt time.Time
	// fell has each auction that was shown, and whether its top has ever fallen.
	fell    map[auction.Hash]bool
	tellers []*teller
}

// teller is a relay's place in a story.
type teller struct {
	relay *link
	gone  bool
	// returnedAt is when it last gave a new stream's first frame, which is what it served just then.
	returnedAt time.Time
	// told is the length of the story up to the last frame that it shares, and unplaced has its frames since.
	told     int
	unplaced []builder.TopBid
	latest   builder.TopBid
}

func rankOf(top builder.TopBid) *auction.Rank {
	return &auction.Rank{Value: top.Value, BlockHash: top.BlockHash, Builder: top.Builder}
}

func sameAs(top builder.TopBid) func(builder.TopBid) bool {
	return func(other builder.TopBid) bool {
		return other.Attributes == top.Attributes && *rankOf(other) == *rankOf(top)
	}
}

func (m *topMerge) take(relay *link, top builder.TopBid) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.story(auction.Key{Slot: top.Slot, Parent: top.Parent})
	t := s.teller(relay)
	if t.gone {
		t.returnedAt = time.Now()
	}
	t.gone, t.latest = false, top
	from := max(t.told-1, 0)
	if at := slices.IndexFunc(s.shown[from:], sameAs(top)); at >= 0 {
		t.told, t.unplaced = from+at+1, nil
	} else if s.isForemost(t) || !slices.ContainsFunc(s.tellers, s.isForemost) || s.isPlainlyNew(top) {
		s.show(t, top)
	} else {
		t.unplaced = append(t.unplaced[max(len(t.unplaced)+1-maxUnplaced, 0):], top)
	}
}

func (m *topMerge) story(key auction.Key) *story {
	if m.stories == nil {
		m.stories = map[auction.Key]*story{}
	}
	if m.stories[key] == nil {
		maps.DeleteFunc(m.stories, func(other auction.Key, _ *story) bool { return other.Slot+1 < key.Slot })
		m.stories[key] = &story{changed: m.changed, fell: map[auction.Hash]bool{}}
	}
	return m.stories[key]
}

func (s *story) teller(relay *link) *teller {
	at := slices.IndexFunc(s.tellers, func(t *teller) bool { return t.relay == relay })
	if at < 0 {
		at, s.tellers = len(s.tellers), append(s.tellers, &teller{relay: relay})
	}
	return s.tellers[at]
}

func (s *story) last() builder.TopBid { return s.shown[len(s.shown)-1] }

func (s *story) isForemost(t *teller) bool { return !t.gone && t.told == len(s.shown) }

// isPlainlyNew reports whether a frame opens an auction, or raises one that has only risen.
func (s *story) isPlainlyNew(top builder.TopBid) bool {
	fell, known := s.fell[top.Attributes]
	return !known || !fell && s.isRaisedBy(top)
}

func (s *story) isRaisedBy(top builder.TopBid) bool {
	return top.Attributes == s.last().Attributes && rankOf(top).Beats(rankOf(s.last()))
}

// show adds a relay's frames. Another relay may prove to have passed them already, and then goes on from there.
func (s *story) show(from *teller, frames ...builder.TopBid) {
	for _, top := range frames {
		s.fell[top.Attributes] = s.fell[top.Attributes] || len(s.shown) > 0 && s.last().Attributes == top.Attributes && !s.isRaisedBy(top)
		s.shown, s.shownAt = append(s.shown, top), time.Now()
		s.changed(top)
	}
	from.told, from.unplaced = len(s.shown), nil
	for _, t := range s.tellers {
		if at := slices.IndexFunc(t.unplaced, sameAs(s.last())); at >= 0 {
			s.show(t, t.unplaced[at+1:]...)
		}
	}
}

// catchUp moves on each story whose foremost relays have stopped, if another ends it with a frame that is dated later.
// It may return a relay whose last frame is older. That has either strayed or missed a rise and its fall, and a new stream will show which.
func (m *topMerge) catchUp(now time.Time) (askAgain *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.stories {
		if now.Sub(s.shownAt) < topLag {
			continue
		}
		upheld := slices.ContainsFunc(s.tellers, func(t *teller) bool { return !t.gone && sameAs(t.latest)(s.last()) })
		at := slices.IndexFunc(s.tellers, func(t *teller) bool {
			isLater := t.latest.Attributes == s.last().Attributes && t.latest.Time.Sub(s.last().Time) > topLag
			goesOn := t.latest.Time.After(s.last().Time) && (!upheld || len(t.unplaced) > 0 && (isLater || s.isRaisedBy(t.latest)))
			return !t.gone && (goesOn || !upheld && t.returnedAt.Sub(s.shownAt) >= topLag)
		})
		if at >= 0 {
			s.show(s.tellers[at], s.tellers[at].latest)
		} else if at = slices.IndexFunc(s.tellers, func(t *teller) bool { return !t.gone }); at >= 0 && !upheld {
			askAgain = s.tellers[at].relay
		}
	}
	return askAgain
}

// forget keeps a relay whose stream has ended from holding back the rest.
func (m *topMerge) forget(relay *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.stories {
		s.teller(relay).gone = true
	}
}
