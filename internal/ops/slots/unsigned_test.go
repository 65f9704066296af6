package slots

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestEarlyAndLateRequestsDoNotHideWhatATimelyProposerGot(t *testing.T) {
	for name, early := range map[string]error{"an early refusal": unavailable, "an early answer with no bid": nil} {
		t.Run(name, func(t *testing.T) {
			r := newRelay()
			r.Leading(ours)
			r.Troubled(slot, status.Health{{Check: "disk_slow", Detail: "a sync takes 2s"}})
			ask := func(at time.Duration, err error) {
				r.now = network.SlotStart(slot).Add(at)
				r.HeaderAnswered(from("192.0.2.1", "mev-boost"), slot, auction.Rank{}, err)
			}
			ask(-7*time.Second, early)
			ask(200*time.Millisecond, unavailable)
			ask(3*time.Second, tooLate)
			story := tell(t, r)
			require.Equal(t, Refused, story.Outcome, story.Cause)
			require.Contains(t, story.Cause, "got unavailable: no quorum, while a sync takes 2s (disk_slow at a)")
		})
	}
}

func TestSlowDisksAreNamedWhenEveryBidIsRefused(t *testing.T) {
	r := newRelay()
	r.Troubled(slot, status.Health{{Check: "disk_slow", Detail: "a sync takes 2s"}})
	r.update(slot, func(record *Record, _ status.Millis) { record.tally("bid", unavailable) })
	require.Regexp(t, "^every bid was refused: .*disk_slow", tell(t, r).Cause)
}

func TestALateProposerHidesNoFailureOfEveryBid(t *testing.T) {
	r := newRelay()
	r.HeaderAnswered(t.Context(), slot, auction.Rank{}, tooLate)
	r.BidAnswered(key, ours.Rank, unavailable)
	require.Regexp(t, "^every bid was refused: a answered unavailable.*, and the proposer was late", tell(t, r).Cause)
}
