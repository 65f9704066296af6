package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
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
	g.Charge(3 * TurnInterval)
	at, wanted := g.OpensAt()
	assert.Equal(t, now+3*TurnInterval, at)
	assert.False(t, wanted)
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
	assert.Same(t, stranger, s.ForSideTurn(offers, now, 0))

	s.BeginUpload("stranger", now)
	assert.Nil(t, s.ForSideTurn(offers, now, 0), "one upload at a time")
	s.EndUpload("stranger", true, now)
	assert.Same(t, stranger, s.ForTurn(offers, now), "until it has delivered")
}

func TestFailedUploadMeansProbation(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "known", true)}
	s.BeginUpload("known", now)
	s.EndUpload("known", false, now)
	assert.Nil(t, s.ForTurn(offers, now+probation))
	assert.NotNil(t, s.ForTurn(offers, now+probation+1))

	s.Forget(now + probation + 1)
	assert.Empty(t, s.byName)
}

func TestSideTurnsRotate(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "a", false), offer(2, "b", false)}
	var order []string
	for turn := range time.Duration(4) {
		source := s.ForSideTurn(offers, now+turn, 0).Source
		s.BeginUpload(source, now+turn)
		s.EndUpload(source, false, now+turn)
		order = append(order, source)
	}
	assert.Equal(t, []string{"b", "a", "b", "a"}, order)
}

func TestStarvedOfferGoesRoundTheGate(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "known", true)}
	assert.Nil(t, s.ForSideTurn(offers, now, now-1))
	assert.NotNil(t, s.ForSideTurn(offers, now, now))
}

func TestOneSourceCannotFillTheQueue(t *testing.T) {
	s := NewSources()
	for range MaxWaitingPerSource {
		require.True(t, s.Enter("greedy"))
	}
	assert.False(t, s.Enter("greedy"))
	assert.True(t, s.Enter("other"))
	s.Leave("greedy")
	assert.True(t, s.Enter("greedy"))
}
