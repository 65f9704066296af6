package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// stream looks at every relay as a bid stream does, and returns the values that each would send. None may step down to a builder that does not lead.
func (s story) stream(key auction.Key, length time.Duration) map[*relay][]uint64 {
	sent, held := map[*relay][]uint64{}, map[*relay]*auction.Rank{}
	for end := s.now + length; s.now < end; s.runFor(10 * ms) {
		for _, r := range s.relays {
			s.query(r, headers.Query{Key: key, Passed: true, Held: held[r]}, func(a host.Answer) {
				if a.Bid != nil {
					winner, sure := r.process.snapshot.Winner(headers.Query{Key: key}, r.clocks().Mono)
					stepsDown := held[r] != nil && held[r].Beats(&a.Bid.Rank)
					require.False(s.t, sure && stepsDown && winner.Rank.Builder != a.Bid.Rank.Builder, "%v dips after %v", r, sent[r])
					held[r] = &a.Bid.Rank
					sent[r] = slices.Compact(append(sent[r], a.Bid.Rank.Value.Big().Uint64()))
				}
			})
		}
	}
	return sent
}

// tellOfAPledger begins with that builder's bid of 50, which has passed, over a firm one of 5.
func tellOfAPledger(t *testing.T, script func(story, auction.Key)) {
	tellOfCollateral(t, func(s story) {
		s.gloasFrom = 1
		key := s.open(1)
		s.save(key, 5, euWest)
		s.settleOn(key, s.store(key, 50, secured, s.follower(usEast)))
		script(s, key)
	})
}

// streamReplacements has a builder replace its bid by a step every 100 ms, and returns what each relay streams in 2 s.
func (s story) streamReplacements(key auction.Key, simulation time.Duration, step int) map[*relay][]uint64 {
	s.lodge(secured, 2000)
	s.settleOn(key, s.store(key, 1000, secured, s.follower(usEast)))
	s.simulation = simulation
	for i := range 20 {
		s.after(time.Duration(i)*100*ms, func() {
			s.offer(s.sequence(s.newBid(key, uint64(1000+step*(i+1)), secured)), s.follower(usEast))
		})
	}
	return s.stream(key, 2*time.Second)
}

// Each run takes the mean of those that the next test draws.
func TestStreamsSendOverFiveValuesWhileRunsAreEven(t *testing.T) {
	t.Parallel()
	for _, simulation := range []time.Duration{150 * ms, 375 * ms} {
		t.Run(simulation.String(), func(t *testing.T) {
			tellOfAPledger(t, func(s story, key auction.Key) {
				s.evenRuns = true
				sent := s.streamReplacements(key, simulation, 1)
				for _, r := range s.relays {
					require.Greater(t, len(sent[r]), 5, "%v sent %v", r, sent[r])
				}
			})
		})
	}
}

func TestStreamsFollowABuilderThatReplacesFasterThanItIsSimulated(t *testing.T) {
	t.Parallel()
	for _, simulation := range []time.Duration{200 * ms, 500 * ms} {
		for _, step := range []int{1, -1} {
			t.Run(fmt.Sprint(simulation, step), func(t *testing.T) {
				tellOfAPledger(t, func(s story, key auction.Key) {
					sent := s.streamReplacements(key, simulation, step)
					if step < 0 {
						return // a lowered bid is cut at once, and so may be gone before it has passed
					}
					led := s.ledSince(s.now - 2*time.Second)
					require.GreaterOrEqual(t, len(led), 3)
					for _, r := range s.relays {
						// One may be cut as it lands, for the sake of the answers that wait behind it.
						missed := slices.DeleteFunc(slices.Clone(led), func(value uint64) bool { return slices.Contains(sent[r], value) })
						require.LessOrEqual(t, len(missed), 1, "%v sent %v of %v", r, sent[r], led)
					}
				})
			})
		}
	}
}

// A voter is cut off while a bid passes. It has the later pledge already, so its lane's top shows no gap.
func TestAStreamDropsAReplacedBidThoughAPledgeHidesItsReplacement(t *testing.T) {
	tellOfThreeOn(t, shape{gloasFrom: 1}, func(s story) {
		key, entry := s.open(1), s.relays[1]
		s.store(key, 50, secured, entry)
		s.runFor(staleLimit)
		next, last := s.sequence(s.newBid(key, 55, secured)), s.sequence(s.newBid(key, 60, secured))
		s.simulation, last.flaw = 200*ms, hangs
		s.offer(next, entry)
		s.runFor(40 * ms)
		s.offer(last, entry)
		s.runFor(70 * ms)
		s.partition(only(s.relays[4]), 450*ms)
		s.cut(only(entry), only(s.relays[4]), time.Second)
		require.Contains(t, s.stream(key, time.Second)[s.relays[0]], uint64(55))
	})
}

func TestAStreamDropsALoweredBidWhileTheLowerOneIsSimulated(t *testing.T) {
	tellOfThreeOn(t, shape{gloasFrom: 1}, func(s story) {
		key, entry := s.open(1), s.relays[1]
		s.offer(s.newBid(key, 5, 1), entry)
		s.store(key, 100, secured, entry)
		s.runFor(staleLimit)
		lower := s.sequence(s.newBid(key, 10, secured))
		s.simulation, lower.flaw = 200*ms, hangs
		s.offer(lower, entry)
		s.runFor(300 * ms)
		require.Equal(t, []uint64{5}, s.stream(key, 100*ms)[entry])
	})
}

// ledSince returns the values that were stored, and not at once replaced. The simulator's times are drawn, and say how many those are.
func (s story) ledSince(since time.Duration) (led []uint64) {
	for _, b := range s.replacements.answered {
		overtakes := func(later replacement) bool {
			return later.stored && later.sequence > b.sequence && later.at < b.at+30*ms
		}
		if b.stored && b.at > since && b.at < s.now-50*ms && !slices.ContainsFunc(s.replacements.answered, overtakes) {
			led = append(led, b.Rank.Value.Big().Uint64())
		}
	}
	return led
}
