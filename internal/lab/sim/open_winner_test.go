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

// splitByACut cuts off a bid's entry relay just before it vouches for the bid, and counts the dates that then have two winners.
func (s story) splitByACut(span time.Duration) int {
	key, entry := s.open(1), s.voters(usEast)[0]
	s.save(key, 1, usEast)
	s.runFor(staleLimit)
	s.simulation = 600 * ms
	s.offer(s.newBid(key, 2, 1), entry)
	s.runFor(250 * ms)
	splits := s.countSplits(key, 1200*ms, 0)
	s.cut(only(entry), only(entry).others, span)
	s.cut(only(entry).others, only(entry), span)
	s.runFor(1500 * ms)
	return *splits
}

// The receipts of the first try still count, so the entry relay's word alone makes the bid visible.
func TestOneWinnerThoughARefusedBidIsSentAgain(t *testing.T) {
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

func TestOneWinnerThoughAnIssuerIsCutOffAsItStamps(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		if splits := s.splitByACut(600 * ms); splits > 0 {
			breach = fmt.Errorf("%d dates had two winners", splits)
		}
	})
	knownbug.Expect(t, "C11", breach)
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
