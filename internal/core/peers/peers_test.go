package peers

import (
	"slices"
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
	v.Heard(from, state, at)
}

func TestOneIsolatedVoterDoesNotHideItsRegion(t *testing.T) {
	v := NewView(rostertest.Voters(1, 3, 1), roster.Member{Voter: true})
	up := func(at time.Duration) []roster.RelayID { return v.VotersUp(1, at) }

	hear(v, 1, now+time.Millisecond, 0)
	hear(v, 2, now, 1, 2)
	hear(v, 1, now+2*time.Millisecond, 0)
	assert.ElementsMatch(t, []roster.RelayID{2, 3}, up(now))

	hear(v, 1, now+RegionSilence, 0)
	assert.Equal(t, []roster.RelayID{1}, up(now+RegionSilence), "it is believed once the others fall silent")
}

func TestALongQueueDoesNotPassForDistance(t *testing.T) {
	v := NewView(rostertest.Voters(1, 3, 1), roster.Member{Voter: true})
	for range 100 {
		v.Heard(1, &message.State{Asked: message.Stamp{At: now}}, now+2*time.Second)
	}
	assert.InDelta(t, longestRoundTrip, v.RoundTrip(1), float64(time.Millisecond))
}

func TestTheFirstHopThatWorksIsKeptUntilItFailsOrTheLinkHeals(t *testing.T) {
	const neighbour, third, far = 1, 3, 4
	v, at := NewView(rostertest.Voters(3, 1, 1), roster.Member{Voter: true}), now
	hopAfter := func(wait time.Duration, replies ...*roster.RelayID) roster.RelayID {
		at += wait
		v.Pulled(far, false, at)
		for _, hop := range replies {
			v.Heard(far, &message.State{Asked: message.Stamp{At: at}, PulledBy: hop}, at)
		}
		v.Refresh(message.Answers, at)
		return v.Hop(far)
	}
	search := func() []roster.RelayID {
		return v.Search(far, at, func(relays []roster.RelayID) roster.RelayID { return relays[0] })
	}
	byNeighbour, byThird := new(roster.RelayID(neighbour)), new(roster.RelayID(third))

	assert.EqualValues(t, far, hopAfter(0, byThird), "its own link may yet answer")
	assert.Empty(t, search())
	assert.EqualValues(t, far, hopAfter(time.Second))
	assert.Equal(t, []roster.RelayID{neighbour, third}, search())
	assert.Empty(t, search(), "searches are rationed, since a region that has died is never found")
	assert.EqualValues(t, neighbour, hopAfter(0, byNeighbour, byThird))
	assert.Equal(t, Hops{far: neighbour}, v.Hops())
	assert.EqualValues(t, third, hopAfter(linkSilence, byThird))
	assert.EqualValues(t, far, hopAfter(0, nil, byThird))
	assert.Nil(t, v.Hops())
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

func TestANeighbourHasLongerToAnswerOnlyIfItIsShortOfCPUToo(t *testing.T) {
	for theirs, cut := range map[message.Abilities]bool{message.Answers: true, message.Answers | message.Full: false} {
		v := NewView(rostertest.Voters(3, 1, 1), roster.Member{Voter: true})
		for range 100 {
			v.Woke(now, now-20*time.Millisecond)
		}
		v.Heard(1, &message.State{Asked: message.Stamp{At: now}, Abilities: theirs}, now)
		v.Heard(2, &message.State{Asked: message.Stamp{At: now}, Abilities: theirs}, now)
		v.Refresh(message.Answers|v.Prompt(now), now)
		v.Woke(now, now-20*time.Millisecond)
		v.Pulled(1, false, now)
		v.Pulled(1, false, now+2*shortSilence)
		assert.Equal(t, cut, v.Cut(1))
		v.Pulled(1, false, now+RegionSilence)
		assert.True(t, v.Cut(1))
	}
}

func TestLongRoundTripsAreQueueingOnlyOnMostLinksAndWithFullCores(t *testing.T) {
	const usual, extra = 80 * time.Millisecond, 120 * time.Millisecond
	queueing := func(slowRegions roster.RelayID, cores message.Abilities) time.Duration {
		v := NewView(rostertest.Voters(1, 1, 1, 1, 1), roster.Member{Voter: true})
		presence := slices.Repeat([]message.Presence{{Voters: [roster.MaxVotersPerRegion]message.Abilities{message.Answers | cores}}}, 5)
		for round := range 50 {
			for far := roster.RelayID(1); far < 5; far++ {
				asked := now - usual
				if round > 0 && far <= slowRegions {
					asked -= extra
				}
				v.Heard(far, &message.State{Asked: message.Stamp{At: asked}, Presence: presence}, now)
			}
		}
		v.Woke(now, now)
		return v.Queueing()
	}
	assert.InDelta(t, extra-usualQueue, queueing(3, message.Full), float64(time.Millisecond))
	assert.Zero(t, queueing(2, message.Full))
	assert.Zero(t, queueing(4, 0))
}

func TestOnePauseDoesNotMakeTheCoresCountAsFull(t *testing.T) {
	isFullAfter := func(lateness ...time.Duration) bool {
		v := NewView(rostertest.Voters(1, 1, 1), roster.Member{Voter: true})
		usual := slices.Repeat([]time.Duration{time.Millisecond / 2}, 50)
		for _, late := range slices.Concat(usual, lateness, usual) {
			v.Woke(now, now-late)
		}
		return v.CoresFull(now)
	}
	assert.False(t, isFullAfter(11*time.Second))
	assert.True(t, isFullAfter(30*time.Millisecond, 30*time.Millisecond))
}

func TestAFollowerBlamesNoRegionForTheWaitBetweenItsFeeds(t *testing.T) {
	v := NewView(rostertest.Voters(1, 3, 1), roster.Member{ID: 9})
	feed := func(age time.Duration) {
		v.Heard(0, &message.State{Asked: message.Stamp{At: now}, Presence: []message.Presence{{}, {Age: age}}, Paths: make([]message.Path, 3)}, now)
	}
	feed(newsOverdue + time.Millisecond)
	assert.True(t, v.Quiet(1, now), "its upstream finds it quiet")
	feed(newsOverdue - time.Millisecond)
	assert.False(t, v.Quiet(1, now+feedRound))
	assert.True(t, v.Quiet(1, now+feedRound+2*time.Millisecond), "the feed itself is overdue")
}
