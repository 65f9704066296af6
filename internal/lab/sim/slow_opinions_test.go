package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// Proposers ask each region for stake from when the better of two bids has its first opinion, until after it is saved.
func TestStakeIsSoldThoughOnlyOneRegionsSimulatorIsQuick(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 700 * ms} {
		t.Run(lag.String(), func(t *testing.T) {
			tellOfStake(t, func(s story, key auction.Key) {
				s.evenRuns = true
				s.stake(key, 1, 0, s.follower(usEast))
				s.runFor(staleLimit)

				late := s.newBid(key, 2, 1)
				late.staked = true
				s.offer(late, s.follower(usEast))
				s.runWhile(func() bool { return s.simulators[usEast].running == 0 })
				s.simulation += lag // for every run but the entry's, which has started
				ask := func() {
					for region := range s.roster.Regions() {
						s.query(s.follower(region), headers.Query{Key: key, ToSign: true}, func(a host.Answer) {
							if a.Bid == nil {
								s.violate(Available, "a proposer got no header, though two regions had passed a bid: %v", a.Refusal)
							}
						})
					}
				}
				for ; !late.acked() && late.refusal == nil; s.runFor(50 * ms) {
					ask()
				}
				require.Nil(t, late.refusal)
				s.runFor(200 * ms)
				ask()
				s.runFor(time.Second)
			})
		})
	}
}

// Receipts come long before the second opinion, which waits its turn at a busy simulator.
func TestNoDateWaitsForALateSecondOpinion(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{0, 100 * ms, 300 * ms, 700 * ms} {
		t.Run(lag.String(), func(t *testing.T) {
			tellOfStake(t, func(s story, key auction.Key) {
				s.evenRuns = true
				s.stake(key, 1, 0, s.follower(usEast))
				s.runFor(50 * ms) // its answer comes before its date
				askFor := func(span time.Duration) {
					for end := s.now + span; s.now < end; s.runFor(20 * ms) {
						for region := range s.roster.Regions() {
							asked, r := s.now, s.follower(region)
							s.query(r, headers.Query{Key: key, ToSign: true, Moment: &asked}, func(a host.Answer) {
								if waited := s.now - asked; a.Bid == nil || waited > 200*ms {
									s.violate(Available, "a proposer waited %v, and was refused with: %v", waited, a.Refusal)
								}
							})
						}
					}
				}
				askFor(staleLimit)
				late := s.newBid(key, 2, 1)
				late.staked = true
				s.offer(late, s.follower(usEast))
				s.runWhile(func() bool { return s.simulators[usEast].running == 0 })
				s.simulation += lag // for every run but the entry's, which has started
				askFor(lag + 600*ms)
				s.runFor(time.Second)
				require.True(t, late.acked())
			})
		})
	}
}
