package beacon

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func followCaplin(t *testing.T, plan *chain.Plan) (*Client, func(time.Time) auction.FeedView) {
	_, w := startNode(t, plan, chain.ServerOptions{Caplin: true})
	client, err := connect(t.Context(), []*node{w.node()}, quiet)
	require.NoError(t, err)
	client.AllowUnsafePublishing()
	return client, watch(t, client)
}

func TestCaplinsEventsOpenAuctions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 3, At: seconds(-1)}}}, 1)
		_, viewAt := followCaplin(t, plan)
		slot := plan.Slot(3)
		view := viewAt(slot.Start)
		require.NotEmpty(t, slot.Final().Attributes.Withdrawals)
		require.Contains(t, view.Openings, slot.Final().Attributes.Opening())
		require.True(t, view.Abandons(slot.Parents[0].Attributes.Opening().Key))
	})
}

// The attributes come two slots after the last, and a little more.
func TestAuctionAfterAMissedSlotIsNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{
			{Kind: chain.MissedSlot, Slot: 3}, {Kind: chain.LateHead, Slot: 5, At: seconds(-9.9)},
		}}, 1)
		client, viewAt := followCaplin(t, plan)
		onTheNewHead := plan.Slot(5).Parents[1].Attributes
		require.Contains(t, viewAt(plan.Slot(5).Start).Openings, onTheNewHead.Opening())
		require.True(t, client.Status()[0].Connected)
	})
}

func TestCaplinIsSentNoBlockUnlessAllowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, caplin := startNode(t, plan, chain.ServerOptions{Caplin: true})
		w, blocks := counted(caplin, "/eth/v2/beacon/blocks")
		requireWithheld := func(client *Client) {
			verdict, detail := client.Publish(t.Context(), eth.Fulu, auction.Hash{1}, []byte("block"), time.Minute)
			require.Equal(t, auction.Unreachable, verdict)
			require.Contains(t, detail, ErrNoValidation.Error())
			require.Zero(t, blocks.Load())
		}

		client, viewAt := follow(t, w)
		require.Equal(t, auction.FeedView{Missed: math.MaxUint64}, viewAt(plan.Slot(2).Start))
		require.Equal(t, ErrNoValidation.Error(), client.Status()[0].Problem)
		requireWithheld(client)

		neverFollowed := &Client{feeds: []*feed{newFeed(w.node())}}
		requireWithheld(neverFollowed)
		neverFollowed.AllowUnsafePublishing()
		neverFollowed.Publish(t.Context(), eth.Fulu, auction.Hash{1}, []byte("block"), time.Minute)
		require.EqualValues(t, 1, blocks.Load())
	})
}
