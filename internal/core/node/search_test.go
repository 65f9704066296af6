package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func TestASlowReadBackAsksFewHolders(t *testing.T) {
	r, bid := rostertest.Crowded(), auction.Bid{Key: auction.Key{Slot: 1}}
	n := New(Config{Roster: r, Self: 199, SlotDuration: 12 * time.Second, Seed: 1}, Time{})
	fetches := 0
	count := func(effects []host.Effect) {
		for _, effect := range effects {
			if send, ok := effect.(host.Send); ok {
				if _, isFetch := send.Message.(*message.Fetch); isFetch {
					fetches++
				}
			}
		}
	}
	n.Step(Time{}, ReadBack{Request: 1, Slot: bid.Key.Slot, BlockHash: bid.Rank.BlockHash, Builder: bid.Rank.Builder})
	for _, holder := range r.Voters(1) {
		count(n.Step(Time{}, Received{From: holder, Message: &message.Found{Seek: n.searches[0].seek, OnDisk: []auction.Bid{bid}}}))
	}
	for now := (Time{}); now.Mono < searchLimit; now.Mono = n.NextWake() {
		count(n.Step(now, Tick{}))
	}
	require.GreaterOrEqual(t, fetches, 3, "a holder may be dead")
	require.LessOrEqual(t, fetches, 6, "each sends the whole payload")
}
