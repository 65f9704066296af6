package sim

import (
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// firstOfCrowd is past the builders that have a part of their own.
const firstOfCrowd = 100

// crowd has builders replace bids of theirs, which no relay has seen yet, with ones of little value. It returns the replaced bids.
func (s story) crowd(key auction.Key, builders int) (replaced []*bid) {
	s.replacing = true
	for i := range builders {
		high, low := s.sequence(s.newBid(key, 1000, firstOfCrowd+i)), s.sequence(s.newBid(key, 1, firstOfCrowd+i))
		s.after(time.Duration(i)*time.Second/time.Duration(builders), func() { s.offer(low, s.follower(roster.Region(i%3))) })
		replaced = append(replaced, high)
	}
	return replaced
}

// comeLate offers bids that have been replaced.
func (s story) comeLate(replaced []*bid, at *relay) {
	for _, b := range replaced {
		s.offer(b, at)
	}
	s.pester(everyone, replaced[0].Key, time.Second)
}

func TestACrowdShutsOutNoBetterBuilder(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key := s.open(1)
		s.save(key, 50, euWest)
		s.crowd(key, 140)
		s.runFor(2500 * ms)
		s.settleOn(key, s.store(key, 100, 2, s.follower(tokyo)))
	})
}

func TestNoBidOfACrowdComesBack(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(story){
		"every relay crashes": func(s story) {
			s.runFor(2500 * ms)
			for _, r := range s.relays {
				s.stop(r, crash, 10*ms)
			}
			s.runFor(1500 * ms)
		},
		"a region is cut off for some rounds, and then gets later ones": func(s story) {
			s.runFor(1000 * ms)
			s.partition(in(tokyo, euNorth), 200*ms)
			s.runFor(1500 * ms)
		},
		"rounds are lost here and there": func(s story) {
			s.storm(weather{loss: 0.5, kinds: []reflect.Type{reflect.TypeFor[*message.Cuts](), reflect.TypeFor[*message.State]()}}, 2200*ms)
			s.runFor(3 * time.Second)
		},
		"no cut is pushed": func(s story) {
			s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Batches]()}}, 4*time.Second)
			s.runFor(2500 * ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellInSlotsOf(t, 12*time.Second, func(s story) {
				key := s.open(1)
				floor := s.save(key, 50, euWest)
				stale := s.sequence(s.newBid(key, 1000, 2))
				leader := s.store(key, 100, 2, s.follower(usEast))
				replaced := s.crowd(key, 40)
				fault(s)
				s.comeLate(append(replaced, stale), s.follower(tokyo))
				for _, b := range replaced {
					require.NotNil(t, b.refusal)
					require.Equal(t, auction.StaleSequence, b.refusal.Code)
				}
				s.settleOn(key, leader)
				s.replace(key, 1, 2, s.follower(tokyo))
				s.settleOn(key, floor)
			})
		})
	}
}

// One voter with a whole checkpoint would make good what the rest had lost. So there are few, and they crash after different numbers of votes.
func TestNoBidOfACrowdComesBackFromCheckpointsThatContinueOthers(t *testing.T) {
	t.Parallel()
	three := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range 3 {
		three.regions = append(three.regions, region{site: site, voters: 1, followers: 1})
	}
	for more := range 3 {
		t.Run(strconv.Itoa(more), func(t *testing.T) {
			tellOn(t, three, func(s story) {
				key := s.open(1)
				floor, replaced := s.save(key, 50, euWest), s.crowd(key, 300)
				s.runFor(2500 * ms)
				for range 2 * more {
					s.replace(key, 1, 2, s.follower(usEast))
				}
				for _, r := range s.relays {
					s.stop(r, crash, 10*ms)
				}
				s.runFor(1500 * ms)
				s.comeLate(replaced, s.follower(usEast))
				s.settleOn(key, floor)
			})
		})
	}
}

// No cut or echo tells of it, since its replacement was stored in time and does not lead.
func TestARelayLearnsOfARunnerUpThatWasReplacedWhileItWasCutOff(t *testing.T) {
	tellInSlotsOf(t, 12*time.Second, func(s story) {
		key := s.open(1)
		s.store(key, 100, 2, s.follower(usEast))
		s.settleOn(key, s.store(key, 200, 3, s.follower(usEast)))
		s.partition(in(tokyo), time.Second)
		runnerUp := s.store(key, 101, 2, s.follower(usEast))
		s.runFor(2 * time.Second)
		s.bar(3)
		s.pester(everyone, key, time.Second)
		s.settleOn(key, runnerUp)
	})
}
