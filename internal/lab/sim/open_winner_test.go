package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// countSplits asks every relay for each date of a span, some time ahead of it, and counts those that get two winners.
func (s story) countSplits(key auction.Key, span, ahead time.Duration) (splits *int) {
	splits = new(int)
	for wait := time.Duration(0); wait < span; wait += 10 * ms {
		s.after(wait, func() {
			date, winners := s.now+ahead, map[*bid]bool{}
			for _, r := range s.relays {
				s.askHeader(r, key, &date, func(a host.Answer) {
					if winner := s.ledger.find(a.Bid); a.Refusal == nil && !winners[winner] {
						winners[winner] = true
						*splits += len(winners) - 1
					}
				})
			}
		})
	}
	return splits
}

// splitByACut cuts a group off some time after a bid has come to one of them, whose simulator
// takes 200 to 400 ms. It counts the dates that then have two winners.
func (s story) splitByACut(entry *relay, cutOff group, bothWays bool, after, span time.Duration) int {
	key := s.open(1)
	s.save(key, 1, usEast)
	s.runFor(staleLimit)
	s.simulation = 400 * ms
	s.offer(s.newBid(key, 2, 1), entry)
	s.runFor(after)
	splits := s.countSplits(key, 1100*ms, 0)
	if s.cut(cutOff, cutOff.others, span); bothWays {
		s.cut(cutOff.others, cutOff, span)
	}
	s.runFor(1500 * ms)
	return *splits
}

// The others take the issuer for dead, and prove the lower bid. It has the higher in its register when it comes back.
func TestOneWinnerThoughAnIssuerStampsWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	for _, who := range []string{"voter", "follower", "region"} {
		t.Run(who, func(t *testing.T) {
			tell(t, func(s story) {
				entry := s.voters(usEast)[0]
				if who == "follower" {
					entry = s.follower(usEast)
				}
				cutOff := only(entry)
				if who == "region" {
					cutOff = in(usEast)
				}
				if splits := s.splitByACut(entry, cutOff, true, 180*ms, 450*ms); splits > 0 {
					s.violate(Agreed, "%d dates had two winners", splits)
				}
			})
		})
	}
	// The entry relay is cut off too, or it would soon have another region's receipt in place of the last.
	t.Run("coordinator", func(t *testing.T) {
		tell(t, func(s story) {
			if splits := s.splitByACut(s.voters(tokyo)[0], in(tokyo, usEast), true, 290*ms, 450*ms); splits > 0 {
				s.violate(Agreed, "%d dates had two winners", splits)
			}
		})
	})
}

// Nobody pulls from a follower, so it may be the only relay to have a step.
func TestAFollowerThatOutlivesEveryVotersMemoryProvesLaterDates(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 9, usEast)
		s.runFor(staleLimit)
		stopping(powerLoss).strike(s.world, func(r *relay) bool { return r.Voter }, 120*ms)
		s.runUntil(s.slotStart(2))
		b := s.save(s.open(3), 5, usEast)
		s.runFor(staleLimit)
		var answer host.Answer
		s.askHeader(s.follower(tokyo), b.Key, new(s.now), func(a host.Answer) { answer = a })
		s.runFor(200 * ms)
		require.Nil(t, answer.Refusal)
		require.Same(t, b, s.ledger.find(answer.Bid))
	})
}

func TestOneWinnerThoughAnEntryRelayIsCutOffWhileItSimulates(t *testing.T) {
	tell(t, func(s story) {
		key, entry := s.open(1), s.voters(usEast)[0]
		s.save(key, 1, usEast)
		s.runFor(staleLimit)
		s.simulation = 600 * ms
		s.offer(s.newBid(key, 2, 1), entry)
		s.runFor(250 * ms)
		splits := s.countSplits(key, 1200*ms, 0)
		s.cut(only(entry), only(entry).others, 600*ms)
		s.cut(only(entry).others, only(entry), 600*ms)
		if s.runFor(1500 * ms); *splits > 0 {
			s.violate(Agreed, "%d dates had two winners", *splits)
		}
	})
}

// The receipts of the first try still count, so the entry relay's word alone makes the bid visible.
func TestOneWinnerThoughARefusedBidIsSentAgain(t *testing.T) {
	t.Parallel()
	for _, region := range []roster.Region{usEast, euNorth, tokyo} {
		for _, c := range []struct {
			simulation time.Duration
			restarts   bool
		}{{0, false}, {150 * ms, false}, {0, true}} {
			t.Run(fmt.Sprint(region, c), func(t *testing.T) {
				tell(t, func(s story) {
					key, entry := s.open(1), s.voters(region)[0]
					s.save(key, 1, usEast)
					b := s.newBid(key, 2, 1)
					b.flaw = reverts
					s.offer(b, entry)
					s.runFor(300 * ms)
					require.NotNil(t, b.refusal)
					if c.restarts {
						s.stop(entry, crash, 10*ms)
					}
					s.runFor(time.Second)

					b.flaw, b.refusal, s.simulation = nil, nil, c.simulation
					s.offer(b, entry)
					splits := s.countSplits(key, 400*ms, 45*ms)
					s.runFor(time.Second)
					require.True(t, b.acked())
					if *splits > 0 {
						s.violate(Agreed, "%d dates had two winners", *splits)
					}
				})
			})
		}
	}
}

// Two regions gave receipts the first time, so the nearest one is now enough.
func TestOneWinnerThoughABidThatWasNotSavedIsSentAgain(t *testing.T) {
	t.Parallel()
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		sh.regions = append(sh.regions, region{site: site, voters: 1})
	}
	for _, failing := range [][]roster.Region{{tokyo, usWest, usEast}, {euNorth, euWest, usEast}, {usWest, usEast, euWest}} {
		s := story{newWorld(sh, newDice(1), Trace{}), t}
		s.startAll()
		s.runUntil(0)
		key, entry := s.open(1), s.voters(failing[0])[0]
		s.runFor(staleLimit)
		s.offer(s.newBid(key, 1, 1), entry)
		s.runFor(time.Second)
		b := s.newBid(key, 2, 1)
		s.offer(b, entry)
		for _, r := range s.list(in(failing...)) {
			s.failDisk(r, 4*time.Second)
		}
		s.runFor(6 * time.Second)
		require.NotNil(t, b.refusal)

		s.offer(b, entry)
		splits := s.countSplits(key, 400*ms, 45*ms)
		s.runFor(time.Second)
		require.True(t, b.acked())
		require.Zero(t, *splits, "at %v", entry)
	}
}

// The issuer is the coordinator of the last receipt. Its region still hears the others, so no silence tells it in time that its stamp was lost.
func TestOneWinnerThoughAnIssuerIsCutOffAsItStamps(t *testing.T) {
	t.Parallel()
	for after := 200 * ms; after < 500*ms; after += 20 * ms {
		s := story{newWorld(storyShape(), newDice(0), Trace{}), t}
		s.startAll()
		s.runUntil(0)
		require.Zero(t, s.splitByACut(s.voters(tokyo)[0], in(usEast), false, after, 450*ms), "dates with two winners, for a cut after %v", after)
		require.Empty(t, s.violations)
	}
}

// Two requests with no date reach their relays at different moments, and a bid may become visible in between.
func TestOneWinnerForARoundWithNoDate(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		key := s.open(1)
		s.save(key, 1, usEast)
		s.runFor(staleLimit)
		s.offer(s.newBid(key, 2, 1), s.follower(usEast))
		winners := make([]*bid, 400)
		for i := range winners {
			s.query(s.voters(usEast)[i%2], headers.Query{Key: key, ToSign: true}, func(a host.Answer) { winners[i] = s.ledger.find(a.Bid) })
			s.runFor(ms)
		}
		s.runFor(staleLimit)
		for i, b := range winners[1:] {
			if b != nil && winners[i] != nil && b != winners[i] {
				breach = errors.New("two relays that were asked a millisecond apart named two winners")
			}
		}
	})
	knownbug.Expect(t, "C12", breach)
}
