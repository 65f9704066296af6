package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// playBids offers bids to the first relay, all at the start of the slot.
func playBids(t *testing.T, p policy, values ...uint64) *model {
	t.Helper()
	kestrel, err := scenario.Load("kestrel")
	require.NoError(t, err)
	var bids []traffic.Bid
	for i, value := range values {
		bids = append(bids, traffic.Bid{Due: time.Duration(i), Relays: []int{0}, Value: auction.Wei(value)})
	}
	m := newModel(trial{kestrel, costs{verify: time.Millisecond}, p}, bids, traffic.Rand(1, "gossip", 0))
	m.run()
	return m
}

func TestEachNewHeaderIsForwardedOnce(t *testing.T) {
	for _, r := range playBids(t, forwardAll, 3, 2, 1).relays {
		require.Equal(t, fanout*len(r.seen), r.sent)
	}
}

func TestBeatenHeadersStopAtTheirEntry(t *testing.T) {
	require.Equal(t, fanout, playBids(t, forwardIfBetter, 3, 2, 1).relays[0].sent)
}

func TestTwoCoresCheckTwoHeadersAtATime(t *testing.T) {
	entry := playBids(t, forwardAll, 1, 2, 3, 4, 5, 6).relays[0]
	require.Equal(t, 3*time.Millisecond, entry.raises[5].at.Truncate(time.Millisecond))
}
