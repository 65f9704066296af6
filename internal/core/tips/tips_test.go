package tips

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

var (
	members   = rostertest.Voters(3, 3, 3)
	key       = auction.Key{Slot: 5, Parent: auction.Hash{1}, Attributes: auction.Hash{1}}
	reorged   = saying(auction.Word{Key: key, Announced: true, Stance: auction.Orphaned})
	revived   = saying(auction.Word{Key: key, Announced: true, Stance: auction.OnChain})
	allFresh  = freshUpTo(2)
	lastStale = freshUpTo(1)
)

func freshUpTo(last roster.Region) Fresh {
	return Fresh{
		Region: func(region roster.Region) time.Duration { return time.Duration(int(last) - int(region)) },
		Since:  func(at time.Duration) bool { return at >= 0 },
	}
}

// hearFrom has a table know that some voters' tips are current.
func hearFrom(table *Table, voters ...roster.RelayID) {
	for _, voter := range voters {
		table.asOf[voter] = 0
	}
}

func saying(words ...auction.Word) auction.FeedView {
	return auction.FeedView{Connected: true, Words: words}
}

// started returns the table of a relay that has listened all along, and may speak.
func started(self roster.RelayID) *Table {
	table := NewTable(members, self)
	table.Observe(saying(), 0)
	table.Speak(0, 0)
	return table
}

func pull(to, from *Table, wall time.Duration) {
	for _, tip := range from.NewerThan(to.Versions()) {
		to.Merge(tip, wall)
	}
}

func TestStandingByWhoSawTheReorg(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses []roster.RelayID
		fresh     Fresh
		want      Standing
	}{
		"nobody":                         {nil, lastStale, Live},
		"one whole region":               {[]roster.RelayID{3, 4, 5}, allFresh, Live},
		"one region, and another silent": {[]roster.RelayID{3}, lastStale, Disputed},
		"a witness in most regions":      {[]roster.RelayID{3, 6}, allFresh, Disputed},
		"a quorum":                       {[]roster.RelayID{3, 4, 6, 7}, allFresh, Abandoned},
	} {
		table := started(0)
		table.Observe(revived, 0)
		for _, voter := range c.witnesses {
			table.Merge(Tip{Voter: voter, Version: 1, Words: reorged.Words}, 0)
		}
		assert.Equal(t, c.want, table.Judge(key, c.fresh), name)
		assert.Equal(t, Live, table.Judge(auction.Key{Slot: 5}, c.fresh), "another parent, with %s", name)
	}
}

func TestOneWitnessStandsForNoRegionWhoseOtherVotersAreHeard(t *testing.T) {
	table := started(0)
	table.Observe(revived, 0)
	for _, voter := range []roster.RelayID{3, 6} {
		table.Merge(Tip{Voter: voter, Version: 1, Words: reorged.Words}, 0)
	}
	hearFrom(table, 3, 4, 6, 7)
	assert.Equal(t, Disputed, table.Judge(key, allFresh), "either silent voter may make a majority")
	hearFrom(table, 5)
	assert.Equal(t, Live, table.Judge(key, allFresh))
}

func TestOwnFeedAbandonsAndRevives(t *testing.T) {
	const follower = 99
	for _, self := range []roster.RelayID{0, follower} {
		table := NewTable(members, self)
		table.Observe(reorged, time.Second)
		assert.Equal(t, Abandoned, table.Judge(key, allFresh))
		table.Observe(revived, time.Second)
		assert.Equal(t, Live, table.Judge(key, allFresh))
	}
}

func TestAParentIsRevivedThoughItsNodesComeBackOneByOne(t *testing.T) {
	table := started(0)
	table.Observe(reorged, 0)
	table.Observe(saying(auction.Word{Key: key, Announced: true, Stance: auction.Doubtful, Shaken: true}), 0)
	assert.False(t, table.Revived(key))
	table.Observe(revived, 0)
	assert.True(t, table.Revived(key))
}

func TestWhichDoubtsEndWhenTheBlockIsBack(t *testing.T) {
	var (
		block    = auction.Word{Stance: auction.Doubtful, Shaken: true, OnlyShaken: true}
		payload  = auction.Word{Stance: auction.Doubtful}
		both     = auction.Word{Stance: auction.Doubtful, Shaken: true}
		withheld = auction.Word{Stance: auction.Withheld}
		silent   = auction.Word{}
		back     = auction.Word{Stance: auction.BlockOnChain}
	)
	for name, c := range map[string]struct {
		unannounced bool
		words       []auction.Word
		stands      bool
	}{
		"of the block":                         {words: []auction.Word{block, back}},
		"of the block, across a silence":       {words: []auction.Word{block, silent, back}},
		"of the payload":                       {words: []auction.Word{payload, back}, stands: true},
		"of both":                              {words: []auction.Word{both, back}, stands: true},
		"of the payload, then the block":       {words: []auction.Word{payload, block, back}, stands: true},
		"of the block, the payload, the block": {words: []auction.Word{block, payload, block, back}, stands: true},
		"a withheld payload, then the block":   {words: []auction.Word{withheld, block, back}, stands: true},
		"unannounced, and not back":            {unannounced: true, words: []auction.Word{both, silent}, stands: true},
		"unannounced, and back":                {unannounced: true, words: []auction.Word{block, back}},
		"unannounced, of both":                 {unannounced: true, words: []auction.Word{both, back}, stands: true},
		"unannounced, of a late payload":       {unannounced: true, words: []auction.Word{payload}},
	} {
		for _, restarts := range []bool{false, true} {
			table := started(0)
			for _, w := range c.words {
				if last := table.own; restarts {
					table = started(0)
					table.Merge(last, 0)
				}
				w.Key, w.Announced = key, !c.unannounced
				table.Observe(saying(w), 0)
			}
			assert.Equal(t, c.stands, table.own.doubts(key), "%s, with restarts: %v", name, restarts)
		}
	}
}

func TestLaterTipWinsThoughTheClockStepsBack(t *testing.T) {
	voter, peer := started(3), started(0)
	voter.Observe(reorged, time.Minute)
	old := voter.NewerThan(peer.Versions())[0]
	voter.Observe(revived, time.Second)
	pull(peer, voter, 0)
	assert.False(t, peer.Merge(old, 0))
	assert.Equal(t, Live, peer.Judge(key, lastStale))
}

func TestRestartedVoterInheritsItsReorgs(t *testing.T) {
	voter, peer := started(3), started(0)
	voter.Observe(reorged, time.Minute)
	pull(peer, voter, 0)

	peer.Observe(revived, 0)
	voter = started(3)
	pull(voter, peer, time.Second)
	hearFrom(voter, 0)
	assert.Equal(t, Disputed, voter.Judge(key, allFresh), "not served, but its feed may yet revive it")
	pull(peer, voter, 0)
	assert.Equal(t, Disputed, peer.Judge(key, lastStale), "it is still a witness")

	voter.Observe(revived, time.Second)
	pull(peer, voter, 0)
	assert.Equal(t, Live, peer.Judge(key, lastStale))
}

func TestRestartedVoterLearnsOfAReorgBackThatItMissed(t *testing.T) {
	voter, peer := started(3), started(0)
	voter.Observe(reorged, time.Minute)
	pull(peer, voter, 0)

	voter = started(3)
	pull(voter, peer, time.Second)
	voter.Observe(saying(auction.Word{Key: key, Stance: auction.OnChain}), time.Second)
	assert.Equal(t, Live, voter.Judge(key, allFresh))
	pull(peer, voter, 0)
	assert.Equal(t, Live, peer.Judge(key, lastStale))
}

func TestAVoterThatLostItsMemoryTakesNothingBack(t *testing.T) {
	voter, peer := started(3), started(0)
	voter.Observe(revived, time.Second)
	pull(peer, voter, 0)

	voter = NewTable(members, 3)
	voter.Observe(saying(auction.Word{Key: auction.Key{Slot: 6}, Announced: true}), time.Minute)
	pull(peer, voter, 0)
	pull(voter, peer, time.Minute)
	voter.Speak(6, time.Minute)
	pull(peer, voter, 0)
	assert.True(t, peer.tipOf(3).announces(key))
	assert.True(t, peer.tipOf(3).announces(auction.Key{Slot: 6}))
}

func TestAPeerRemembersWhatAVoterNeverLearnedThatItAnnounced(t *testing.T) {
	peer := started(0)
	peer.Merge(Tip{Voter: 3, Version: 1, Words: revived.Words}, 0)
	peer.Merge(Tip{Voter: 3, Version: 2, Missed: key.Slot}, 0)
	assert.True(t, peer.tipOf(3).announces(key))
}

func TestTipOfAStrangerIsIgnored(t *testing.T) {
	assert.False(t, NewTable(members, 0).Merge(Tip{Voter: 99, Version: 1}, 0))
}

func TestARivalsGoingDoesNotProveThatABlockHasGone(t *testing.T) {
	table, ancestor := started(0), key
	ancestor.Attributes = auction.Hash{2}
	for _, elsewhere := range []bool{false, true} {
		table.Observe(saying(auction.Word{Key: key, Announced: true, Stance: auction.Orphaned, Elsewhere: true}, auction.Word{Key: ancestor, Elsewhere: elsewhere}), 0)
		assert.Equal(t, Abandoned, table.Judge(ancestor, allFresh))
		assert.Equal(t, elsewhere, table.IsStillGone(ancestor, allFresh))
	}
}

func TestAStandingFollowsEachTipThatIsMerged(t *testing.T) {
	table := started(0)
	table.Observe(revived, 0)
	for version, c := range []struct {
		view auction.FeedView
		want Standing
	}{{reorged, Abandoned}, {revived, Live}, {reorged, Abandoned}} {
		for _, voter := range []roster.RelayID{3, 4, 6, 7} {
			table.Merge(Tip{Voter: voter, Version: int64(version + 1), Words: c.view.Words}, 0)
			table.Judge(key, allFresh)
		}
		assert.Equal(t, c.want, table.Judge(key, allFresh))
	}
	for slot := range auction.Slot(3 * maxTallies) {
		table.QuorumAnnounces(auction.Key{Slot: slot})
	}
	assert.LessOrEqual(t, len(table.tallies), maxTallies)
}
