package headers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

func TestARequestThatComesLateGetsNoOtherWinner(t *testing.T) {
	r := newRelay().at(start)
	r.store(1, 0)
	r.store(2, start+10*ms)
	r.at(start+500*ms).hear(start+500*ms).Ask(1, dated(start))
	require.Equal(t, []host.Answer{{Request: 1, Refusal: forgotten}}, r.answers())
}

// So is a stream's last look, if network time steps back while its timer runs.
func TestARequestThatComesEarlyGetsNoOtherWinner(t *testing.T) {
	r := newRelay().at(start)
	r.store(1, 0)
	r.hear(start+ms).Ask(1, dated(start+150*ms))
	require.Empty(t, r.answers())
	high := r.store(2, start+140*ms)
	require.Equal(t, []host.Answer{{Request: 1, Bid: high}}, r.at(start+160*ms).hear(start+160*ms).answers())
}

// A far peer's words can prove a date that is older than the relay's own memory.
func TestAnOldDateGetsNothingBelowAStoredBid(t *testing.T) {
	r := newRelay().at(start).refresh()
	low := r.store(1, 0)
	r.gossip.Merge(&auction.Bid{ID: auction.Hash{2}, Key: key, Rank: auction.Rank{Value: auction.Wei(2)}, Sequence: 1}, start+10*ms, nil)
	a := r.hear(start + ms).Snapshot().auctions[0]
	for age, want := range map[time.Duration]*auction.Refusal{250 * ms: nil, 420 * ms: passed} {
		v := view{key: key, register: &a.register, lanes: a.lanes, words: r.gossip.Visibility.Words(), now: start + age, networkTime: start + age}
		bid, refusal := v.winner(start)
		require.Equal(t, low, bid)
		require.Equal(t, want, refusal)
	}
}

// With slow disks, the receipts of a bid that voters have echoed can come after their words have been dropped.
func TestAProvedWinnerIsAwaitedForLongerThanItsWordsAreKept(t *testing.T) {
	r := newRelay().at(start)
	r.store(1, 0)
	var echoes []register.Step
	for wei, date := range []time.Duration{start - 10*ms, start + 20*ms} {
		bid := &auction.Bid{ID: auction.Hash{byte(2 + wei)}, Key: key, Rank: auction.Rank{Value: auction.Wei(uint64(2 + wei))}}
		r.gossip.Visibility.Expect(bid, message.Date{At: message.MilliOf(date), Entry: 1, To: 0b111})
		echoes = append(echoes, register.Step{Bid: bid, VisibleAt: date})
	}
	r.Ask(1, dated(start))
	for now := start + 30*ms; now <= start+380*ms; now += 70 * ms {
		require.Empty(t, r.at(now).hearOf(1, now, echoes...).hearOf(2, now, echoes...).answers(), "at %v", now-start)
	}
	r.at(start+390*ms).gossip.Merge(echoes[0].Bid, echoes[0].VisibleAt, nil)
	require.Equal(t, []host.Answer{{Request: 1, Bid: echoes[0].Bid}}, r.refresh().answers())
}
