package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func TestAGradeCountsTheTimeInStallsAndChangesOnlyBetweenAuctions(t *testing.T) {
	v, now := &View{}, time.Duration(0)
	// It has a timer each millisecond, and so only one for a whole stall.
	run := func(stall time.Duration, seconds int) {
		for range seconds * 5 {
			for end := now + 200*time.Millisecond - stall; now < end; {
				now += time.Millisecond
				v.lag.note(now, 0)
			}
			now += stall
			v.lag.note(now, stall)
		}
	}
	run(0, 1)
	v.Regrade(1)
	run(25*time.Millisecond, 30)
	v.Regrade(1)
	assert.Zero(t, v.Prompt(now).Grade())
	v.Regrade(2)
	assert.Equal(t, 2, v.Prompt(now).Grade())
	run(0, 20)
	v.Regrade(3)
	assert.Zero(t, v.Prompt(now).Grade())
}

// Three are starved and one is busy. They are most of their region, but the load is not to blame.
func TestABusyVoterIsChosenBeforeStarvedOnes(t *testing.T) {
	members := rostertest.Voters(7, 1, 1)
	view := func() *View { return NewView(members, roster.Member{Voter: true}) }
	v, starved, busy, idle := view(), view(), view(), view()
	for range 10 {
		starved.Woke(now, now-4*lateLimit)
	}
	busy.Busy(now)
	for seat, voter := range []*View{starved, starved, starved, busy, idle, idle, idle} {
		v.regions[0].voters[seat], v.regions[0].at = message.Answers|voter.Prompt(now), now
	}
	assert.ElementsMatch(t, []roster.RelayID{3, 4, 5, 6}, v.QuickestFirst(v.VotersUp(0, now))[:4])
	assert.ElementsMatch(t, []roster.RelayID{3, 4, 5, 6}, v.QuickVoters(0, now))
}

func TestRolesGoToTheQuickestVoters(t *testing.T) {
	const strained = message.Strained
	for _, c := range []struct {
		grades        [3]int
		sorted, quick []roster.RelayID
	}{
		{[3]int{0, 0, 0}, []roster.RelayID{0, 1, 2}, []roster.RelayID{0, 1, 2}},
		{[3]int{1, 0, 0}, []roster.RelayID{1, 2, 0}, []roster.RelayID{0, 1, 2}},
		{[3]int{3, 1, 0}, []roster.RelayID{2, 1, 0}, []roster.RelayID{1, 2}},
		{[3]int{strained, strained - 1, strained - 1}, []roster.RelayID{1, 2, 0}, []roster.RelayID{1, 2}},
		{[3]int{strained, strained, 0}, []roster.RelayID{0, 1, 2}, []roster.RelayID{0, 1, 2}},
	} {
		v := NewView(rostertest.Voters(3, 1, 1), roster.Member{Voter: true})
		for seat, grade := range c.grades {
			v.regions[0].voters[seat], v.regions[0].at = message.Answers|message.Graded(grade), now
		}
		assert.Equal(t, c.sorted, v.QuickestFirst(v.VotersUp(0, now)), c.grades)
		assert.Equal(t, c.quick, v.QuickVoters(0, now), c.grades)
	}
}
