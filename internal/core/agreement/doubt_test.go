package agreement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func TestADoubtedVoterBreaksNoTie(t *testing.T) {
	tied := echoing(5).Say(1, 0, 100, 0, []Echo{{Bid: bidOf(3)}}, 1<<2)
	assert.Equal(t, 5, echoing().hearing(tied, follower).value(key, 50))
	for _, wei := range []int{1, 3, 4, 5, 9} {
		assert.Equal(t, 5, tied.Say(2, 0, 100, 0, []Echo{{Bid: bidOf(wei)}}, 0).value(key, 50))
	}
}

func TestAVoterDoubtsOnlyWhatAQuorumCanSpare(t *testing.T) {
	assert.EqualValues(t, 0b010, echoing(1, 1, 1).Spare([]roster.Region{1, 2}))
	assert.EqualValues(t, 0b100, echoing(1, 1).Spare([]roster.Region{1}))
	assert.Zero(t, echoing(1).Spare([]roster.Region{1}))
}

// Voters echo and doubt anything, and relays pass on what they have and forget at their own pace.
func TestAMomentHasOneWinnerWhateverIsDoubtedOrForgotten(t *testing.T) {
	random, compared := rand.New(rand.NewPCG(1, 1)), 0
	for _, r := range []*roster.Roster{rostertest.Voters(1, 1, 1), rostertest.Voters(3, 1, 3), rostertest.Voters(1, 3, 1, 1), rostertest.Voters(1, 1, 1, 1, 1)} {
		for range 50 {
			voters, winners := r.AllVoters(), map[message.Milli]int{}
			known, spoken := make([]*Words, len(voters)), make([]message.Milli, len(voters))
			for i := range known {
				known[i] = New(r)
			}
			for step := range message.Milli(600) {
				i, now := random.IntN(len(voters)), step/10
				if from := spoken[i]; from <= now {
					var said []Echo
					if random.IntN(4) == 0 {
						said = []Echo{{Bid: bidOf(1 + random.IntN(2)), From: from}}
					}
					known[i], spoken[i] = known[i].Say(voters[i], from, now+1, 0, said, known[i].Region(roster.Region(random.IntN(3)))*random.Uint64N(2)), now+1
				}
				known[i] = known[i].hearing(known[random.IntN(len(voters))], voters[i]).Forget(0, now-3-message.Milli(random.IntN(9)), noLimit)
				moment := now - message.Milli(random.IntN(12))
				if got := known[i].value(key, moment); got >= 0 {
					if first, named := winners[moment]; named {
						compared++
						require.Equal(t, first, got)
					}
					winners[moment] = got
				}
			}
		}
	}
	assert.Greater(t, compared, 20_000)
}

func TestVotersWhoseWordsTrailCanBeSparedIfThatLeavesAQuorum(t *testing.T) {
	w := New(rostertest.Voters(3, 3, 3))
	for voter := range roster.RelayID(9) {
		w = w.Say(voter, 0, 100+message.Milli(voter), 0, nil, 0)
	}
	assert.EqualValues(t, 0b011, w.OrTrailing(0, 101))
	assert.Zero(t, w.OrTrailing(0, 104))
}

func TestADoubtIsKeptUntilNoEchoIsFromItsTime(t *testing.T) {
	w := New(rostertest.Voters(1, 1, 1)).Say(0, 0, 100, 1, []Echo{{Bid: bidOf(3), From: 50}}, 1<<2).Say(0, 100, 1000, 1, nil, 0)
	doubts := func(oldest auction.Slot) []message.Doubt {
		return w.Forget(oldest, 500, noLimit).Describe(Everyone, 0).Spans[0].Doubts
	}
	assert.Equal(t, []message.Doubt{{From: 100}}, doubts(key.Slot))
	assert.Empty(t, doubts(key.Slot+1))
}

func TestAPeerIsToldOnlyTheWordsThatGoFurtherThanItsOwn(t *testing.T) {
	theirs := New(rostertest.Voters(1, 1, 1, 1)).Say(0, 0, 100, 0, nil, 0).Say(1, 0, 100, 0, nil, 0).Say(2, 0, 100, 0, nil, 0)
	ours := New(theirs.roster).Say(0, 0, 99, 0, nil, 0).Say(1, 0, 100, 0, nil, 0).Say(2, 0, 101, 0, nil, 0).Say(3, 0, 1, 0, nil, 0)
	told := func(has message.Spoken) Voters { return ours.Describe(ours.Beyond(has), 0).Voters }
	assert.EqualValues(t, 0b1100, told(theirs.Spoken(90)))
	assert.EqualValues(t, 0b1111, told(message.Spoken{}))
	assert.EqualValues(t, 0b1111, told(theirs.Spoken(1e6)), "with a clock far ahead")
	assert.EqualValues(t, 0b1111, told(theirs.Spoken(-1e6)), "or far behind")
}

func TestAVoterLagsOnlyBehindItsOwnRegion(t *testing.T) {
	until := func(reaches ...message.Milli) *Words {
		w := New(rostertest.Voters(3, 3, 3))
		for seat, reach := range reaches {
			w = w.Say(w.roster.AllVoters()[seat], 0, reach, 0, nil, 0)
		}
		return w
	}
	assert.EqualValues(t, 0b011, until(113, 113, 145, 50, 50, 60, 200, 200, 200).OrLagging(0, 15))
	assert.EqualValues(t, 0b011, until(113, 113, 145, 20, 20, 60, 200, 200, 200).OrLagging(0, 15), "no quorum can spare both pairs")
}
