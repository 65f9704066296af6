package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (r *relay) hear(from roster.RelayID, m message.Message) {
	r.step(func() { r.Receive(host.Direct(from), m) })
}

func (r *relay) want(from roster.RelayID, wei uint64) {
	r.hear(from, &message.Want{Key: onSale, Rank: rank(wei, byte(wei))})
}

// ship has a neighbour say that all of a bid has left.
func (r *relay) ship(from roster.RelayID, wei uint64, bytes int) {
	r.hear(from, &message.Sent{Key: onSale, Rank: rank(wei, byte(wei)), ID: auction.Hash{byte(wei)}, Bytes: bytes, Done: true})
}

func (r *relay) receipt(wei uint64, region roster.Region) {
	r.hear(3, &message.Receipt{Write: message.Write{ID: auction.Hash{byte(wei)}, Entry: 1}, Receipt: register.Receipt{Region: region}})
}

func (r *relay) store(wei uint64) {
	r.step(func() { r.Stored(&auction.Bid{Key: onSale, Rank: rank(wei, byte(wei))}) })
}

// granted returns the relays that have had a grant since the last call.
func (r *relay) granted() (relays []roster.RelayID) {
	for _, send := range r.sent {
		if grant, ok := send.Message.(*message.Grant); ok && grant.Granted {
			relays = append(relays, send.To...)
		}
	}
	r.sent = nil
	return relays
}

// untilGranted has a neighbour want a better bid each millisecond, or else the same one, and returns how long it waits.
func (r *relay) untilGranted(rising bool) (waited time.Duration) {
	for wei, from := uint64(100), r.Now; ; r.wait(ms) {
		if r.want(2, wei); r.granted() != nil {
			return r.Now - from
		}
		if rising {
			wei++
		}
	}
}

// next returns how long it is until the scheduler's flights let another follow.
func (r *relay) next() time.Duration {
	r.scheduler.forget()
	return max(r.scheduler.next(r.scheduler.list)-r.Now, 0)
}

// untimed is the gap after a launch, until one has been timed.
func untimed(bytes int) time.Duration { return newRelay().scheduler.cost(bytes) }

func TestTheFirstBidGoesAtOnceAndThenTheBest(t *testing.T) {
	r := newRelay()
	r.want(1, 5)
	assert.Equal(t, []roster.RelayID{1}, r.granted())
	r.want(1, 6)
	r.want(2, 9)
	r.ship(1, 5, 0)
	r.wait(untimed(0))
	assert.Equal(t, []roster.RelayID{2}, r.granted())
}

func TestAnAuctionWithHighBidsDoesNotStarveAnother(t *testing.T) {
	r := newRelay()
	r.scheduler.usualBytes = 2 * largeBid
	r.want(1, 100)
	r.want(1, 101)
	r.hear(2, &message.Want{Key: auction.Key{Slot: 2}, Rank: rank(5, 1)})
	r.wait(stall)
	r.want(1, 102)
	r.wait(stall)
	assert.Equal(t, []roster.RelayID{1, 1, 2}, r.granted())
}

func TestAuctionsTakeTurnsThoughOneHasManyRelaysWaiting(t *testing.T) {
	r := newRelay()
	r.scheduler.usualBytes = 2 * largeBid
	r.want(1, 100)
	r.want(1, 101)
	r.want(3, 102)
	r.hear(2, &message.Want{Key: auction.Key{Slot: 2}, Rank: rank(5, 1)})
	r.wait(2 * stall)
	assert.Equal(t, []roster.RelayID{1, 3, 2}, r.granted())
}

func TestBeatenAndSilentWantsAreDropped(t *testing.T) {
	r := newRelay()
	r.ship(1, 1, 10*largeBid)
	r.want(1, 9)
	r.wait(wantLife + ms)
	r.bar = rank(6, 6)
	r.want(2, 5)
	r.wait(longestFlight)
	r.want(2, 5) // so that it is not silent too
	assert.Empty(t, r.granted())
	r.want(2, 7)
	assert.Equal(t, []roster.RelayID{2}, r.granted())
}

func TestALargeUploadWidensTheGapAsItsBytesLeave(t *testing.T) {
	r := newRelay()
	r.want(1, 1)
	r.granted()
	for n := range uint64(20) { // 10 MB in 80 ms
		r.hear(1, &message.Sent{Key: onSale, Rank: rank(1, 1), Bytes: 500_000})
		r.want(2, 2+n)
		r.wait(4 * ms)
	}
	assert.Empty(t, r.granted())
	r.ship(1, 1, 0)
	assert.Greater(t, r.next(), 20*ms)
}

func TestAnUploadHoldsBackWorseBidsUntilItStallsAndBetterOnesOnlyByItsWeight(t *testing.T) {
	waits := func(uploading uint64, usualBytes int) time.Duration {
		r := newRelay()
		r.scheduler.usualBytes = usualBytes
		r.want(1, uploading)
		r.granted()
		return r.untilGranted(true)
	}
	assert.Equal(t, stall, waits(900, 0))
	assert.InDelta(t, untimed(unknownBytes), waits(1, 0), float64(ms))
	assert.Equal(t, stall, waits(1, 2*largeBid), "it is taken to be of the usual size")
}

func TestABidWaitsForTheVerdictOnABetterOneButNotForLong(t *testing.T) {
	type script map[time.Duration]message.Sent
	grantedAt := func(news script) time.Duration {
		for r := newRelay(); ; r.wait(ms) {
			if m, due := news[r.Now-start]; due {
				m.Key, m.Done = onSale, true
				r.hear(1, &m)
			}
			if r.Now >= start+50*ms {
				r.want(2, 5)
			}
			if r.granted() != nil {
				return r.Now - start
			}
		}
	}
	better := rank(9, 9)
	assert.Equal(t, 90*ms, grantedAt(script{0: {Rank: better}, 90 * ms: {Rank: better, Returned: true}}), "it fails")
	assert.Equal(t, uploadHold, grantedAt(script{0: {Rank: better}}), "its relay dies")
	assert.Equal(t, 50*ms+uploadHold, grantedAt(script{0: {Rank: better}, 150 * ms: {Rank: rank(10, 9)}}), "another follows it")
	assert.Equal(t, 50*ms, grantedAt(script{0: {Rank: better, Replaceable: true}}), "it may be lowered")
	assert.Equal(t, 50*ms, grantedAt(script{0: {Rank: rank(5, 5)}}), "it is the same bid at another relay")
}

func TestAThirdUploadWaitsForOneOfTwo(t *testing.T) {
	r := newRelay()
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(1, 1)})
	r.hear(3, &message.Sent{Key: onSale, Rank: rank(2, 2)})
	assert.Equal(t, stall, r.untilGranted(true))
}

func TestTheLargerALaunchTheLongerTheNextWaits(t *testing.T) {
	waits := func(bytes int) time.Duration {
		r := newRelay()
		r.scheduler.largest, r.scheduler.triedAt = bytes, r.Now
		r.ship(2, 1, bytes)
		return r.untilGranted(true)
	}
	assert.InDelta(t, 18*ms, waits(1_000_000), float64(ms))
	assert.InDelta(t, 6*ms, waits(50_000), float64(ms))
	assert.InDelta(t, 108*ms, waits(8_000_000), float64(ms))
}

func TestALaunchIsAwaitedUntilItsOwnReceiptsComeOrABetterBidIsStored(t *testing.T) {
	r := newRelay()
	awaited := func() bool { return slices.ContainsFunc(r.scheduler.list, r.scheduler.awaited) }
	r.ship(1, 1, largeBid)
	r.receipt(1, 0)
	r.receipt(1, 0)
	r.hear(3, &message.Receipt{Write: message.Write{ID: auction.Hash{1}, Entry: 4}, Receipt: register.Receipt{Region: 1}})
	require.True(t, awaited(), "another entry relay's copy says nothing of this one's")
	r.receipt(1, 1)
	assert.False(t, awaited(), "it may still be being simulated")

	r.ship(1, 2, largeBid)
	r.ship(1, 3, largeBid)
	r.store(3)
	assert.False(t, awaited(), "though every receipt was lost")
}

func TestAGrantIsLentOnlyWhileTheRegionIsCalm(t *testing.T) {
	r := newRelay()
	lent := func() (to []roster.RelayID) {
		for _, send := range r.sent {
			if loan, ok := send.Message.(*message.Loan); ok {
				if to = slices.DeleteFunc(to, func(id roster.RelayID) bool { return id == send.To[0] }); loan.Open {
					to = append(to, send.To[0])
				}
			}
		}
		return to
	}
	r.want(1, 1)
	r.ship(1, 1, 1000)
	r.wait(untimed(1000))
	assert.Equal(t, []roster.RelayID{1}, lent())
	r.want(2, 2)
	assert.Empty(t, lent())
	r.wait(stall / 2)
	r.ship(2, 2, largeBid)
	assert.Empty(t, lent())
	r.store(2)
	r.wait(untimed(largeBid))
	assert.Equal(t, []roster.RelayID{2}, lent())
	r.ship(1, 3, 1000)
	r.wait(untimed(1000))
	assert.Equal(t, []roster.RelayID{1}, lent(), "only the relay that sent the latest bid")
}

func TestALoanLetsOneBidLeaveWithNoWordFromTheScheduler(t *testing.T) {
	r := newRelay()
	r.ship(1, 1, 10*largeBid)
	r.hear(1, &message.Loan{Open: true})
	first := r.offer(listed(1), 2)
	r.offer(listed(2), 3)
	assert.Equal(t, []host.RequestID{first}, r.asked())
}

func TestOneBuilderCannotHaveEveryGrantByUsingEveryRelay(t *testing.T) {
	r := newRelay()
	for n := range uint64(2 * maxUnproven) {
		claimed := rank(1000+n, 7)
		r.hear(roster.RelayID(1+n%2), &message.Want{Key: onSale, Rank: claimed})
		r.wait(stall)
	}
	last := r.sent[len(r.sent)-1].Message
	assert.Len(t, r.granted(), maxUnproven)
	assert.Equal(t, &message.Grant{Key: onSale, Doubted: &auction.PublicKey{7}, Pace: r.scheduler.pace()}, last)
}

func TestAWithheldUploadStopsWeighing(t *testing.T) {
	r := newRelay()
	r.scheduler.usualBytes = 2 * largeBid
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(1, 1)})
	require.Positive(t, r.next())
	r.wait(stall)
	assert.Zero(t, r.next())
	r.hear(1, &message.Sent{Key: onSale, Rank: rank(1, 1), Bytes: 4 * largeBid})
	assert.Positive(t, r.next())
}

func TestAnUploadThatDoesNotEndHoldsTheRegionOnlyBriefly(t *testing.T) {
	for name, c := range map[string]struct{ first, then int }{"it breaks off": {8_400_000, 0}, "a larger one does": {20_000_000, 0}, "it trickles": {0, 256 << 10}} {
		t.Run(name, func(t *testing.T) {
			r := newRelay()
			r.hear(1, &message.Sent{Key: onSale, Rank: rank(900, 1), Bytes: c.first})
			for r.granted() == nil {
				if c.then > 0 && (r.Now-start)%(stall/2) == 0 {
					r.hear(1, &message.Sent{Key: onSale, Rank: rank(900, 1), Bytes: c.then})
				}
				r.want(2, 50)
				r.wait(ms)
			}
			assert.Equal(t, uploadHold, r.Now-start)

			r.hear(1, &message.Sent{Key: onSale, Rank: rank(900, 1), ID: auction.Hash{1}, Done: true})
			assert.Greater(t, r.next(), time.Second, "once it has ended it counts until it is stored")
		})
	}
}

// Relay 1 always has a better bid than relay 2.
func TestARelayWhoseBidsDoNotLandLeavesItsNeighboursTheWindow(t *testing.T) {
	longestWait := func(land bool) (longest time.Duration) {
		r, since := newRelay(), start
		for n := uint64(0); r.Now < start+4*time.Second; r.wait(20 * ms) {
			r.want(1, 100+n)
			r.want(2, 1)
			for _, relay := range r.granted() {
				if relay == 2 {
					r.hear(2, &message.Sent{Key: onSale, Returned: true})
					since = r.Now
					continue
				}
				n++
				r.want(1, 100+n)
				if r.ship(1, 99+n, 600_000); land {
					r.receipt(99+n, 0)
					r.receipt(99+n, 1)
				}
			}
			longest = max(longest, r.Now-since)
		}
		return longest
	}
	assert.Less(t, longestWait(false), lostAfter+100*ms)
	assert.Greater(t, longestWait(true), 3*time.Second, "a bid that is about to be outbid is not worth a grant")
}
