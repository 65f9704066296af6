package agreement

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

const (
	follower roster.RelayID = 99
	noLimit  message.Milli  = 1 << 30
)

var key = auction.Key{Slot: 5, Attributes: auction.Hash{1}}

func bidOf(wei int) *auction.Bid {
	if wei == 0 {
		return nil
	}
	return &auction.Bid{ID: auction.Hash{byte(wei)}, Key: key, Rank: auction.Rank{Value: auction.Wei(uint64(wei))}}
}

func anyBid(name message.BidName) *auction.Bid { return bidOf(int(name[0])) }

// echoing has three regions of one voter, the first of which echo the given values for the moments from 0 to 100.
func echoing(values ...int) *Words {
	w := New(rostertest.Voters(1, 1, 1))
	for voter, wei := range values {
		var said []Echo
		if wei > 0 {
			said = []Echo{{Bid: bidOf(wei)}}
		}
		w = w.Say(roster.RelayID(voter), 0, 100, 0, said, 0)
	}
	return w
}

func (w *Words) hearing(teller *Words, self roster.RelayID) *Words {
	return w.Merge(new(teller.Describe(Everyone, 7)), self, noLimit, anyBid)
}

// value returns the winner's, zero for none, or -1 if there is no proof.
func (w *Words) value(k auction.Key, moment message.Milli) int {
	switch winner, proved := w.Winner(k, moment); {
	case !proved:
		return -1
	case winner == nil:
		return 0
	default:
		return int(winner.ID[0])
	}
}

func TestTheWinnerIsNamedOnlyIfTheMissingWordsCannotMatter(t *testing.T) {
	assert.Equal(t, -1, echoing(3).value(key, 50))
	assert.Equal(t, 3, echoing(3, 3).value(key, 50))
	assert.Equal(t, -1, echoing(3, 3).value(key, 100))
	assert.Equal(t, 0, echoing(0, 0).value(key, 50))
	assert.Equal(t, -1, echoing(0, 0).value(key, -1), "their last runs may have echoed a bid")
	assert.Equal(t, -1, echoing(3, 0).value(key, 50))
	assert.Equal(t, -1, echoing(3, 5).value(key, 50))
	assert.Equal(t, 4, echoing(3, 5, 4).value(key, 50))
}

// Voters say anything, relays pass on what they have and forget at their own pace, and each answer is compared with the definition.
func TestEveryAnswerIsTheBestBidThatAQuorumEchoedOrBeat(t *testing.T) {
	random, answers := rand.New(rand.NewPCG(1, 1)), 0
	for _, r := range []*roster.Roster{rostertest.Voters(1, 1, 1), rostertest.Voters(3, 1, 3), rostertest.Voters(1, 3, 1, 1), rostertest.Voters(3, 3, 3)} {
		for range 50 {
			voters := r.AllVoters()
			known, said := make([]*Words, len(voters)), make([][]int, len(voters))
			for i := range known {
				known[i] = New(r)
			}
			for step := range 400 {
				i, now := random.IntN(len(voters)), step/10
				if from := len(said[i]); from <= now {
					wei := 1 + now/8 + random.IntN(2)
					for range now + 1 - from {
						said[i] = append(said[i], wei)
					}
					known[i] = known[i].Say(voters[i], message.Milli(from), message.Milli(now+1), 0, []Echo{{Bid: bidOf(wei), From: message.Milli(from)}}, 0)
				}
				known[i] = known[i].hearing(known[random.IntN(len(voters))], voters[i]).Forget(0, message.Milli(now-3-random.IntN(9)), noLimit)
				moment := max(now-random.IntN(12), 0)
				if got := known[i].value(key, message.Milli(moment)); got >= 0 {
					answers++
					require.True(t, r.IsQuorum(func(v roster.RelayID) bool { return moment < len(said[v]) && said[v][moment] >= got }))
					require.False(t, r.IsQuorum(func(v roster.RelayID) bool { return moment >= len(said[v]) || said[v][moment] > got }))
				}
			}
		}
	}
	assert.Greater(t, answers, 20_000)
}

func TestAVoterCannotTakeItsWordBack(t *testing.T) {
	assert.Panics(t, func() { echoing(3).Say(0, 99, 200, 0, nil, 0) })
	assert.Panics(t, func() { echoing(3).Say(0, 100, 200, 0, []Echo{{Bid: bidOf(4), From: 99}}, 0) })
}

func TestAnEchoOfAnUnknownBidCountsOnceThatComes(t *testing.T) {
	w := echoing().Merge(new(echoing(3, 3).Describe(Everyone, 0)), follower, noLimit, func(message.BidName) *auction.Bid { return nil })
	assert.Equal(t, []message.BidName{{3}}, w.Unknown(8))
	assert.Equal(t, 3, w.Identify(bidOf(3)).value(key, 50))
	assert.Equal(t, -1, w.value(key, 50), "and a snapshot does not change")
}

func TestNoBidIsNotInferredFromAnAuctionThatIsForgottenOrUnknown(t *testing.T) {
	forgetful := echoing(3, 3).Forget(key.Slot+1, 0, noLimit)
	assert.Equal(t, -1, echoing().hearing(forgetful, follower).value(key, 50))
	assert.Equal(t, -1, echoing(3, 3).value(key.Bare(), 50))
}

func TestAWordFromAWrongClockDoesNotOutlastTheFault(t *testing.T) {
	assert.False(t, echoing().Merge(new(echoing(3, 3).Describe(Everyone, 0)), follower, 99, anyBid).Reach(0))
	assert.False(t, echoing(3, 3).Forget(0, 0, 99).Reach(0))
}

func TestOnlyTheLastEchoesBeforeTheHorizonAreKept(t *testing.T) {
	w := echoing(3, 3).Say(0, 100, 200, 0, []Echo{{Bid: bidOf(4), From: 110}}, 0).Say(1, 100, 200, 0, []Echo{{Bid: bidOf(4), From: 120}}, 0).Forget(0, 150, noLimit)
	assert.Len(t, w.of(key), 1)
	assert.Zero(t, register.Compare(bidOf(4), w.Last(0, key)))
	assert.Equal(t, 4, w.value(key, 120))
	assert.Equal(t, -1, w.value(key, 119))
}

func FuzzMerge(f *testing.F) {
	f.Add(message.Encode(&message.Said{Words: echoing(3, 5, 4).Describe(Everyone, 9)}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if m, _ := message.Decode(data); m != nil {
			if said, is := m.(*message.Said); is {
				w := echoing(3).Merge(&said.Words, 0, noLimit, anyBid).Forget(0, 10, noLimit).Say(0, 100, 200, 0, nil, 0)
				echoing().hearing(w, follower).value(key, 50)
			}
		}
	})
}

func TestAWinnerFallsOnceNoQuorumEchoesIt(t *testing.T) {
	told := echoing(5, 5, 5).Say(0, 100, 200, 0, []Echo{{Key: key, From: 110}}, 0).Say(
		1, 100, 200, 0, []Echo{{Bid: bidOf(3), From: 120}, {Key: key, From: 130}}, 0).Say(
		2, 100, 200, 0, nil, 0)

	for _, w := range []*Words{told, echoing().hearing(told, follower)} {
		for moment, want := range map[message.Milli]int{115: 5, 125: 3, 135: 0} {
			assert.Equal(t, want, w.value(key, moment))
			assert.Equal(t, want == 5, w.InEveryQuorum(bidOf(5), moment))
			assert.False(t, w.InEveryQuorum(bidOf(3), moment), "the other two may have voted for its replacement")
		}
		assert.Empty(t, w.Unknown(1))
	}
}

func TestAQuorumNamesAWinnerThoughItsWordsDiffer(t *testing.T) {
	var breach error
	if echoing(3, 5).value(key, 50) == -1 {
		breach = errors.New("the word that is missing would decide")
	}
	knownbug.Expect(t, "R13", breach)
}
