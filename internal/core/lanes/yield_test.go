package lanes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A relay may hear of a bid's date after it has stored the bid, so two relays can disagree on which of two came first.
func TestOfTwoBidsLoweredAtOneMomentJustOneIsSpared(t *testing.T) {
	key := auction.Key{Slot: 1}
	bidOf := func(builder byte) *auction.Bid {
		return &auction.Bid{ID: auction.Hash{builder}, Key: key, Sequence: 1, Rank: auction.Rank{Value: auction.Wei(10), Builder: auction.PublicKey{builder}}}
	}
	spared := 0
	for _, bids := range [][]*auction.Bid{{bidOf(1), bidOf(2)}, {bidOf(2), bidOf(1)}} {
		h := host.New(rostertest.Voters(1, 1, 1), 0, time.Second, 0, 0)
		k := &Keeper{Host: h, window: window.New(h, func() {})}
		k.window.Ensure(key)
		for order, bid := range bids {
			k.window.Parent(key).Merge(register.Step{Bid: bid, VisibleAt: time.Duration(order)})
			k.yielding = append(k.yielding, &yielding{Lowered: message.Lowered{Key: key, Sequence: 1, Lowering: register.Lowering{To: bid.Rank, From: time.Second}}})
		}
		if k.isLast(bids[0]) {
			spared++
		}
	}
	assert.Equal(t, 1, spared)
}
