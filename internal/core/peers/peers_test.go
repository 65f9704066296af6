package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

const now = time.Hour

// hear gives a view one voter's word on which seats of region 1 are up.
func hear(v *View, from roster.RelayID, at time.Duration, seats ...int) {
	state := &message.State{Asked: message.Stamp{At: at}, Presence: []message.Presence{{Age: now}, {}}}
	for _, seat := range seats {
		state.Presence[1].Voters[seat] = message.Answers
	}
	v.Heard(from, state, true, at)
}

func TestOneIsolatedVoterDoesNotHideItsRegion(t *testing.T) {
	v := NewView(rostertest.Voters(1, 3, 1), roster.Member{Voter: true})
	up := func(at time.Duration) []roster.RelayID { return v.VotersUp(1, at) }

	hear(v, 1, now+time.Millisecond, 0)
	hear(v, 2, now, 1, 2)
	hear(v, 1, now+2*time.Millisecond, 0)
	assert.ElementsMatch(t, []roster.RelayID{2, 3}, up(now))

	hear(v, 1, now+regionSilence, 0)
	assert.Equal(t, []roster.RelayID{1}, up(now+regionSilence), "it is believed once the others fall silent")
}

func TestALongQueueDoesNotPassForDistance(t *testing.T) {
	v := NewView(rostertest.Voters(1, 3, 1), roster.Member{Voter: true})
	for range 100 {
		v.Heard(1, &message.State{Asked: message.Stamp{At: now}}, true, now+2*time.Second)
	}
	assert.InDelta(t, longestRoundTrip, v.RoundTrip(1), float64(time.Millisecond))
}

func TestANeighbourIsTheLastResortForARegionThatIsCutOff(t *testing.T) {
	const neighbour, third, far = 1, 3, 4
	v := NewView(rostertest.Voters(3, 1, 1), roster.Member{Voter: true})
	hopAfter := func(from roster.RelayID, onward message.Path, at time.Duration) roster.RelayID {
		v.Heard(from, &message.State{Asked: message.Stamp{At: at}, Paths: []message.Path{{}, {}, onward}}, true, at)
		v.Refresh(message.Answers, at)
		return v.Hop(far)
	}
	v.Pulled(2, now)
	assert.EqualValues(t, far, hopAfter(neighbour, message.Path{}, now), "its own link may yet answer")
	assert.EqualValues(t, neighbour, hopAfter(neighbour, message.Path{}, now+time.Second))
	assert.EqualValues(t, far, hopAfter(neighbour, message.Path{Cut: true}, now+2*time.Second), "the neighbour is cut off too")
	assert.EqualValues(t, neighbour, hopAfter(neighbour, message.Path{}, now+3*time.Second))
	assert.EqualValues(t, third, hopAfter(third, message.Path{}, now+3*time.Second))
}

func TestEveryVoterIsListedAndEachOffsetStartsAtAnother(t *testing.T) {
	v := NewView(rostertest.Voters(1, 5, 1), roster.Member{Voter: true})
	hear(v, 1, now, 0, 1, 2, 3, 4)
	firsts := map[roster.RelayID]bool{}
	for entry := range roster.Region(5) {
		able := v.AbleVoters(1, 9+uint64(entry), message.Answers, now)
		assert.ElementsMatch(t, []roster.RelayID{1, 2, 3, 4, 5}, able)
		firsts[able[0]] = true
	}
	assert.Len(t, firsts, 5)
}
