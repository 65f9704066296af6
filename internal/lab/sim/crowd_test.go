package sim

import (
	"reflect"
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
					require.Equal(t, auction.StaleSequence, b.refusal.Code)
				}
				s.settleOn(key, leader)
				s.replace(key, 1, 2, s.follower(tokyo))
				s.settleOn(key, floor)
			})
		})
	}
}
