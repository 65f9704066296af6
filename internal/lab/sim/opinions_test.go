package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// tellOfStake opens an auction in Gloas, where a simulator takes up to 100 ms.
func tellOfStake(t *testing.T, script func(story, auction.Key)) {
	t.Helper()
	tellInSlotsOf(t, 6*time.Second, func(s story) {
		s.gloasFrom, s.simulation = 1, 100*ms
		key := s.open(1)
		s.runFor(settleTime)
		script(s, key)
	})
}

// stake offers a bid of stake in some regions, and waits for it to be acknowledged.
func (s story) stake(key auction.Key, wei uint64, foolsOnly roster.Regions, entries ...*relay) *bid {
	b := s.newBid(key, wei, 1)
	b.staked, b.foolsOnly = true, foolsOnly
	for _, entry := range entries {
		s.offer(b, entry)
	}
	s.runWhile(func() bool { return !b.acked() && b.refusal == nil })
	require.Nil(s.t, b.refusal)
	return b
}

// signedAt returns what a proposer gets, and how long it waits.
func (s story) signedAt(r *relay, key auction.Key) (b *bid, waited time.Duration) {
	asked, answered := s.now, false
	s.query(r, headers.Query{Key: key, ToSign: true}, func(a host.Answer) { b, waited, answered = s.ledger.find(a.Bid), s.now-asked, true })
	s.runWhile(func() bool { return !answered })
	return b, waited
}

// An earlier release saved bids on one opinion, and its checkpoints may have them.
func TestNoBlockIsSignedForThoughItWasSavedOnOneSimulatorsWord(t *testing.T) {
	tellOfStake(t, func(s story, key auction.Key) {
		b := s.save(key, 1, usEast)
		b.staked, b.foolsOnly = true, roster.Regions(0).With(usEast)
		s.runFor(staleLimit)
		for region := range s.roster.Regions() {
			signed, _ := s.signedAt(s.follower(region), key)
			require.Nil(t, signed)
		}
		// No right answer is left: the bid is firm and acknowledged, so P2 forbids a lower one.
		s.violations = slices.DeleteFunc(s.violations, func(v Violation) bool { return v.Property == Available })
	})
}

func TestNoBlockIsSignedForOnOneSimulatorsWord(t *testing.T) {
	tellOfStake(t, func(s story, key auction.Key) {
		sound := s.stake(key, 1, 0, s.follower(usEast))
		// Two relays of one region are one opinion.
		flawed := s.newBid(key, 3, 1)
		flawed.staked, flawed.foolsOnly = true, roster.Regions(0).With(usEast)
		s.offer(flawed, s.follower(usEast))
		s.offer(flawed, s.voters(usEast)[1])
		s.runWhile(func() bool { return !flawed.acked() && flawed.refusal == nil })
		s.runFor(staleLimit)
		require.False(t, flawed.acked())
		for region := range s.roster.Regions() {
			signed, _ := s.signedAt(s.follower(region), key)
			require.Same(t, sound, signed)
		}
		better := s.stake(key, 2, 0, s.follower(usEast))
		s.runFor(staleLimit)
		signed, _ := s.signedAt(s.follower(tokyo), key)
		require.Same(t, better, signed)
	})
}

// Runs that are not even may differ by 50 ms.
func TestASecondOpinionTakesOneRunAndKeepsNoProposerWaiting(t *testing.T) {
	t.Parallel()
	for even, after := range map[bool]time.Duration{true: 50 * ms, false: 100 * ms} {
		t.Run(after.String(), func(t *testing.T) {
			tellOfStake(t, func(s story, key auction.Key) {
				s.evenRuns = even
				for entry := range s.roster.Regions() {
					start := s.now
					s.save(key, 2*uint64(entry)+1, entry)
					plain := s.now - start
					s.runFor(staleLimit)
					start = s.now
					b := s.stake(key, 2*uint64(entry)+2, 0, s.follower(entry))
					if took := s.now - start; took > plain+after+50*ms { // the verdict reaches voters by way of the second region
						s.violate(Available, "stake was saved in %v, and a plain bid in %v", took, plain)
					}
					s.runFor(after)
					for _, r := range s.relays {
						signed, waited := s.signedAt(r, key)
						require.Same(t, b, signed)
						if waited > 0 {
							s.violate(Available, "a proposer at %v waited %v for a second opinion", r, waited)
						}
					}
					runs := 2
					if entry == usEast { // no one seconder is on the way to both Europe and Tokyo
						runs++
					}
					require.Equal(t, runs, b.passedBy.Len())
				}
			})
		})
	}
}

func TestStakeIsSoldThoughTheSecondOpinionFails(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(s story) (passedOnlyBy roster.Regions){
		"the nearest region refuses the block": func(story) roster.Regions { return roster.Regions(0).With(euWest).With(usEast) },
		"it has just died": func(s story) roster.Regions {
			for _, r := range s.list(in(euNorth)) {
				s.stop(r, crash, time.Minute)
			}
			return 0
		},
		"the verdicts are lost": func(s story) roster.Regions {
			s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Judged]()}}, 250*ms)
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfStake(t, func(s story, key auction.Key) {
				b := s.stake(key, 1, strike(s), s.follower(euWest))
				s.runFor(600 * ms)
				signed, waited := s.signedAt(s.follower(tokyo), key)
				require.Same(t, b, signed)
				if waited > 10*ms {
					s.violate(Available, "a proposer waited %v for opinions that the voters could have sought", waited)
				}
			})
		})
	}
}

func TestStakeIsSoldThoughEveryRelayHasForgottenItsOpinions(t *testing.T) {
	tellOfStake(t, func(s story, key auction.Key) {
		b := s.stake(key, 1, 0, s.follower(euWest))
		for _, r := range s.relays {
			s.stop(r, crash, 100*ms)
		}
		s.runFor(2 * time.Second)
		signed, waited := s.signedAt(s.follower(tokyo), key)
		require.Same(t, b, signed)
		if waited > 10*ms {
			s.violate(Available, "a proposer waited %v for opinions that the voters could have sought", waited)
		}
	})
}
