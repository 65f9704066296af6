package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAnAnswerVouchesForAPayloadOnlyUntilItsNodesNextWord(t *testing.T) {
	full := on('a', 'A')
	for name, next := range map[string]func(*Feed){
		"a gap":                            func(f *Feed) { f.Joined(blockA, 9) },
		"a gap with no head yet":           func(f *Feed) { f.Opened(9) },
		"building without it":              func(f *Feed) { f.Announce(on('g', 'A')) },
		"the same, but under a wrong root": func(f *Feed) { f.Announce(on('g', 'X')) },
	} {
		s, f := joined()
		s.watch(full)
		asked := s.Questions(f)
		require.Len(t, asked, 1)
		f.Confirm(asked[0])
		require.Equal(t, auction.OnChain, s.stanceOn(full))
		require.Empty(t, s.Questions(f))

		next(f)
		f.Confirm(asked[0]) // the event overtook the answer
		require.NotEqual(t, auction.OnChain, s.stanceOn(full), name)
	}
}

func TestANodeIsAskedOnlyAboutWhatItMayHaveSaidInAGap(t *testing.T) {
	full, empty := on('a', 'A'), on('g', 'A')
	for name, c := range map[string]struct {
		before, after []Announcement
		asked         int
	}{
		"the payload may have gone":   {before: []Announcement{empty, full}, asked: 1},
		"the payload may have come":   {before: []Announcement{empty}, asked: 1},
		"it was heard to go":          {before: []Announcement{full, empty}},
		"it is left out since":        {after: []Announcement{empty}},
		"it has been announced since": {after: []Announcement{full}},
	} {
		s, f := joined()
		s.watch(full)
		s.watch(empty)
		for _, a := range c.before {
			f.Announce(a)
		}
		f.Joined(blockA, 9)
		for _, a := range c.after {
			f.Announce(a)
		}
		require.Len(t, s.Questions(f), c.asked, name)
	}
}
