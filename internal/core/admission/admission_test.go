package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const now = time.Hour

func rank(wei uint64) *auction.Rank { return &auction.Rank{Value: auction.Wei(wei)} }

func offer(wei uint64, source string, listed bool) *Waiting {
	return &Waiting{Offer: Offer{Rank: *rank(wei), Source: source, Listed: listed, Stranger: !listed}, Since: now}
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
	assert.Equal(t, []*Waiting{otherTwin, high}, q.TakeAll())
	assert.Zero(t, q.Len())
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

func TestHugeValueBuysAStrangerNoGrant(t *testing.T) {
	s, known, stranger := NewSources(), offer(1, "known", true), offer(1000, "stranger", false)
	offers := []*Waiting{known, stranger}
	assert.Same(t, known, s.ForGrant(offers, now))
	assert.Same(t, stranger, s.ForPrevalidation(offers, now))

	s.BeginUpload(stranger, now)
	assert.Nil(t, s.ForPrevalidation(offers, now), "one upload at a time")
	endUpload(s, stranger, nil, now)
	assert.Same(t, stranger, s.ForGrant(offers, now), "until it has delivered")
}

func TestFailedUploadMeansProbation(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "known", true)}
	s.BeginUpload(offers[0], now)
	endUpload(s, offers[0], corrupt, now)
	assert.Nil(t, s.ForGrant(offers, now+probation))
	assert.NotNil(t, s.ForGrant(offers, now+probation+1))

	s.Forget(now + probation + 1)
	assert.Empty(t, s.byName)
	assert.Empty(t, s.senders)
}

func TestPrevalidationsRotate(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "a", false), offer(2, "b", false)}
	var order []string
	for round := range time.Duration(4) {
		w := s.ForPrevalidation(offers, now+round)
		s.BeginUpload(w, now+round)
		endUpload(s, w, corrupt, now+round)
		order = append(order, w.Source)
	}
	assert.Equal(t, []string{"b", "a", "b", "a"}, order)
}

func TestMadeUpKeysBuyNoMorePrevalidations(t *testing.T) {
	s, honest := NewSources(), offer(1, "honest", false)
	honest.Sender = "elsewhere"
	offers := []*Waiting{honest}
	for key := range 100 {
		offers = append(offers, offer(1000, strconv.Itoa(key), false))
	}
	s.BeginUpload(s.ForPrevalidation(offers, now), now)
	require.Same(t, honest, s.ForPrevalidation(offers, now))

	for range maxUploadsPerSender - 1 {
		s.BeginUpload(s.ForPrevalidation(offers[1:], now), now)
	}
	assert.Nil(t, s.ForPrevalidation(offers[1:], now), "nor can withheld uploads fill every place")
}

func TestForgeriesInABuildersNameCannotBuryItsBid(t *testing.T) {
	s, honest, forged := NewSources(), offer(1, "shared", false), offer(1000, "shared", false)
	forged.Since++
	offers := []*Waiting{honest, forged}
	require.Same(t, forged, s.ForPrevalidation(offers, now))
	s.BeginUpload(forged, now)
	endUpload(s, forged, corrupt, now)
	assert.Same(t, honest, s.ForPrevalidation(offers, now))
}

// One address once proved 200 keys with tiny bids, and then took every grant with huge ones that it never uploaded.
func TestProvenKeysOfOneAddressWasteOneGrantBetweenThem(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "honest", true)}
	for key := range 200 {
		w := offer(1000, strconv.Itoa(key), false)
		s.BeginUpload(w, now)
		endUpload(s, w, nil, now)
		offers = append(offers, w)
	}
	withheld := s.ForGrant(offers, now)
	require.NotSame(t, offers[0], withheld)
	withheld.Granted = true
	s.BeginUpload(withheld, now)
	assert.Same(t, offers[0], s.ForGrant(offers, now))
	endUpload(s, withheld, corrupt, now)
	assert.Same(t, offers[0], s.ForGrant(offers, now+probation))
}

func endUpload(s *Sources, w *Waiting, refusal *auction.Refusal, at time.Duration) {
	s.EndUpload(w)
	s.Judge(w, refusal, at)
}

var corrupt = auction.Refuse(auction.BadPayload, "corrupt")

func TestSilentSimulatorProvesNobody(t *testing.T) {
	s, offers := NewSources(), []*Waiting{offer(1, "stranger", false)}
	s.BeginUpload(offers[0], now)
	endUpload(s, offers[0], auction.Refuse(auction.Unavailable, "no answer"), now)
	assert.Nil(t, s.ForGrant(offers, now))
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
