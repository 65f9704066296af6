package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const now = time.Hour

func rank(wei uint64) *auction.Rank { return &auction.Rank{Value: auction.Wei(wei)} }

func offer(wei uint64, source string, listed bool) *Waiting {
	return &Waiting{Offer: Offer{Rank: *rank(wei), Source: source, Listed: listed}, Since: now}
}

func TestQueueSplitsAtARank(t *testing.T) {
	low, twin, otherTwin, high := offer(1, "", true), offer(2, "", true), offer(2, "", true), offer(3, "", true)
	var q Queue
	for _, w := range []*Waiting{twin, high, low, otherTwin} {
		q.Add(w)
	}
	assert.Len(t, q.Unparked(rank(2)), 3, "a bid does not park itself")

	q.Remove(twin)
	assert.Same(t, otherTwin, q.Unparked(rank(2))[0])
	assert.Equal(t, []*Waiting{low}, q.TakeBelow(rank(2)), "nor outbid itself")
	assert.Equal(t, []*Waiting{high}, q.TakeIf(func(w *Waiting) bool { return w == high }))
	assert.Equal(t, 1, q.Len())
}

func TestGateGrantsTheBestWantOncePerInterval(t *testing.T) {
	var g Gate
	g.Want(1, *rank(5), now)
	g.Want(2, *rank(9), now)
	relay, granted := g.Grant(rank(0), now)
	require.True(t, granted)
	assert.Equal(t, roster.RelayID(2), relay)

	_, granted = g.Grant(rank(0), now+TurnInterval-1)
	assert.False(t, granted)
	relay, _ = g.Grant(rank(0), now+TurnInterval)
	assert.Equal(t, roster.RelayID(1), relay)
}

func TestGateStaysShutWhileAPayloadTravels(t *testing.T) {
	var g Gate
	g.Want(1, *rank(5), now)
	g.Grant(rank(0), now)
	g.Launched(Passage{ID: auction.Hash{1}, Transfer: 3 * TurnInterval, Due: now})
	g.Want(2, *rank(6), now)
	at, wanted := g.OpensAt(now)
	assert.Equal(t, now+3*TurnInterval, at)
	assert.True(t, wanted)
}

func TestQueueGivesUpEachOfferAtItsOwnAge(t *testing.T) {
	var q Queue
	first, second, requeued := &Waiting{Since: 10}, &Waiting{Since: 20}, &Waiting{Since: 5}
	q.Add(second)
	q.Add(first)
	assert.Empty(t, q.TakeOlder(10))
	assert.Equal(t, []*Waiting{first}, q.TakeOlder(11))
	q.Add(requeued)
	assert.Equal(t, []*Waiting{requeued}, q.TakeOlder(12))
	assert.Equal(t, []*Waiting{second}, q.TakeOlder(21))
}

func TestPaceSlowsForAQueueButNotForOneLateLaunch(t *testing.T) {
	var p Pace
	storeLate := func(id byte, late time.Duration) {
		p.Launched(Passage{ID: auction.Hash{id}, Due: now - late})
		p.Stored(auction.Hash{id}, now)
	}
	storeLate(1, 200*time.Millisecond)
	assert.Equal(t, TurnInterval, p.Interval(now))
	storeLate(2, 200*time.Millisecond)
	assert.Equal(t, 100*time.Millisecond, p.Interval(now))
	storeLate(3, 0)
	storeLate(4, 0)
	assert.Equal(t, TurnInterval, p.Interval(now), "the queue has drained")

	p.Launched(Passage{ID: auction.Hash{5}, Due: now})
	assert.Equal(t, TurnInterval, p.Interval(now+120*time.Millisecond))
	p.Launched(Passage{ID: auction.Hash{6}, Due: now})
	assert.Equal(t, 60*time.Millisecond, p.Interval(now+120*time.Millisecond), "two are overdue")
}

func TestPaceIsThriftyWithARunOfNewPayloadsButNotTheFirstFew(t *testing.T) {
	var p Pace
	for id, launch := range []struct {
		newBytes int
		interval time.Duration
	}{
		{1_500_000, TurnInterval},
		{900_000, TurnInterval},
		{10_000_000, 90 * time.Millisecond},
		{10_000_000, 90 * time.Millisecond},
		{10_000_000, longestThrift},
		{30_000, TurnInterval},
	} {
		p.Launched(Passage{ID: auction.Hash{byte(id)}, NewBytes: launch.newBytes, Due: now})
		assert.Equal(t, launch.interval, p.Interval(now), "after launch %d", id)
	}
}

func TestOnlyLargePayloadsThatAreOverdueShutTheGate(t *testing.T) {
	const later = now + time.Second
	overdue := func(launches byte, newBytes int) *Pace {
		var p Pace
		for id := range launches {
			p.Launched(Passage{ID: auction.Hash{id}, NewBytes: newBytes, Due: now})
		}
		return &p
	}
	assert.Equal(t, longestSpacing, overdue(5, 30_000).Interval(later))
	assert.Equal(t, TurnInterval, overdue(1, 1_500_000).Interval(later), "one may just be lost")
	assert.Equal(t, 600*time.Millisecond, overdue(2, 1_500_000).Interval(later))

	p := overdue(5, 1_500_000)
	assert.Equal(t, longestShutdown, p.Interval(later))
	p.Stored(auction.Hash{4}, later)
	assert.Equal(t, longestThrift, p.Interval(later), "those that it passed were lost, not queued")
}

func TestGateDropsBeatenAndSilentWants(t *testing.T) {
	var g Gate
	g.Want(1, *rank(9), now-wantLife-1)
	g.Want(2, *rank(5), now)
	_, granted := g.Grant(rank(6), now)
	assert.False(t, granted)
}

func TestHugeValueBuysAStrangerNoTurn(t *testing.T) {
	s, known, stranger := NewSources(), offer(1, "known", true), offer(1000, "stranger", false)
	offers := []*Waiting{known, stranger}
	assert.Same(t, known, s.ForTurn(offers, now))
	assert.Same(t, stranger, s.ForSideTurn(offers, now))

	s.BeginUpload(stranger, now)
	assert.Nil(t, s.ForSideTurn(offers, now), "one upload at a time")
	s.EndUpload(stranger, nil, now)
	assert.Same(t, stranger, s.ForTurn(offers, now), "until it has delivered")
}

func TestFailedUploadMeansProbation(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "known", true)}
	s.BeginUpload(offers[0], now)
	s.EndUpload(offers[0], corrupt, now)
	assert.Nil(t, s.ForTurn(offers, now+probation))
	assert.NotNil(t, s.ForTurn(offers, now+probation+1))

	s.Forget(now + probation + 1)
	assert.Empty(t, s.byName)
	assert.Empty(t, s.senders)
}

func TestSideTurnsRotate(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "a", false), offer(2, "b", false)}
	var order []string
	for turn := range time.Duration(4) {
		w := s.ForSideTurn(offers, now+turn)
		s.BeginUpload(w, now+turn)
		s.EndUpload(w, corrupt, now+turn)
		order = append(order, w.Source)
	}
	assert.Equal(t, []string{"b", "a", "b", "a"}, order)
}

func TestMadeUpKeysBuyNoMoreSideTurns(t *testing.T) {
	s, honest := NewSources(), offer(1, "honest", false)
	honest.Sender = "elsewhere"
	offers := []*Waiting{honest}
	for key := range 100 {
		offers = append(offers, offer(1000, strconv.Itoa(key), false))
	}
	s.BeginUpload(s.ForSideTurn(offers, now), now)
	require.Same(t, honest, s.ForSideTurn(offers, now))

	for range maxUploadsPerSender - 1 {
		s.BeginUpload(s.ForSideTurn(offers[1:], now), now)
	}
	assert.Nil(t, s.ForSideTurn(offers[1:], now), "nor can withheld uploads fill every place")
}

func TestForgeriesInABuildersNameCannotBuryItsBid(t *testing.T) {
	s, honest, forged := NewSources(), offer(1, "shared", false), offer(1000, "shared", false)
	forged.Since++
	offers := []*Waiting{honest, forged}
	require.Same(t, forged, s.ForSideTurn(offers, now))
	s.BeginUpload(forged, now)
	s.EndUpload(forged, corrupt, now)
	assert.Same(t, honest, s.ForSideTurn(offers, now))
}

var corrupt = auction.Refuse(auction.BadPayload, "corrupt")

func TestSilentSimulatorProvesNobody(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "stranger", false)}
	s.BeginUpload(offers[0], now)
	s.EndUpload(offers[0], auction.Refuse(auction.Unavailable, "no answer"), now)
	assert.Nil(t, s.ForTurn(offers, now))
}

func TestOneSourceCannotFillTheQueue(t *testing.T) {
	s, greedy := NewSources(), &Offer{Source: "greedy", Listed: true}
	for range MaxWaitingPerSource {
		require.True(t, s.Enter(greedy))
	}
	assert.False(t, s.Enter(greedy))
	assert.True(t, s.Enter(&Offer{Source: "other", Listed: true}))
	s.Leave(greedy)
	assert.True(t, s.Enter(greedy))
}

func TestMadeUpKeysCannotFillTheQueue(t *testing.T) {
	s := NewSources()
	for key := range MaxWaitingPerSource {
		require.True(t, s.Enter(&Offer{Source: strconv.Itoa(key), Sender: "noisy"}))
	}
	assert.False(t, s.Enter(&Offer{Source: "one more", Sender: "noisy"}))
	assert.True(t, s.Enter(&Offer{Source: "neighbour", Sender: "noisy", Listed: true}))
	assert.True(t, s.Enter(&Offer{Source: "stranger", Sender: "quiet"}))
}
