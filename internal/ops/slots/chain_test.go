package slots

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

func TestAnotherBuildersBidForOurBlockIsUnsold(t *testing.T) {
	block := ours.Rank.BlockHash
	for name, learn := range map[string]func(*relay){
		"forwarded":         func(r *relay) { r.getsBlock(block, eth.ErrForeignBid) },
		"seen on the chain": func(r *relay) { r.SoldElsewhere(slot, eth.ErrForeignBid) },
	} {
		for _, next := range []auction.Hash{block, key.Parent} {
			a, b := newRelay(), newRelay()
			a.Leading(ours)
			a.serves()
			learn(b)
			a.nextBuildsOn(next)
			story := tell(t, a, b)
			require.Equal(t, Unsold, story.Outcome, name)
			require.False(t, story.Winner.Signed, name)
		}
	}
}

func TestAPublishedPayloadThatNoNodeImportsIsMissed(t *testing.T) {
	r := newRelay()
	r.Published(ours, 0, auction.Relayed, "")
	r.Unimported(slot, true)
	require.Equal(t, Missed, tell(t, r).Outcome)
	r.sale = &Winner{Bid: bidOf(key, ours.Rank), Signed: true}
	require.Equal(t, Delivered, tell(t, r).Outcome)
}

func TestAPayloadThatTheNextSlotBuildsOnWasImported(t *testing.T) {
	cutOff, other := newRelay(), newRelay()
	cutOff.Unimported(slot, true)
	other.Leading(ours)
	other.Published(ours, 0, auction.Relayed, "")
	other.nextBuildsOn(ours.Rank.BlockHash)
	require.Equal(t, Delivered, tell(t, cutOff, other).Outcome)
}

func TestARelayWhoseNodesHaveStalledDoesNotCallABlockDelivered(t *testing.T) {
	r, row := newRelay(), ledger.Row{Key: key, Rank: ours.Rank}
	r.now = network.SlotStart(slot + 1)
	require.Equal(t, Unknown, r.OutcomeOf(row))
	r.nextBuildsOn(ours.Rank.BlockHash)
	require.Equal(t, Unknown, r.OutcomeOf(row), "only a peer says so")
	r.Observe(auction.FeedView{Openings: []auction.Opening{{Key: auction.Key{Slot: slot + 1, Parent: ours.Rank.BlockHash}}}})
	require.Equal(t, Delivered, r.OutcomeOf(row))
	r.nextBuildsOn(key.Parent)
	require.Equal(t, Unknown, r.OutcomeOf(row), "peers have seen a reorg")
}

func TestABlockIsMissedIfTheNextSlotBuildsOnALateOneThatWasNeverAParent(t *testing.T) {
	late := auction.Hash{0x1a, 0x7e}
	for name, ended := range map[string]auction.Hash{"of an earlier slot": {}, "that its proposer also signed": late} {
		r, row := newRelay(), ledger.Row{Key: key, Rank: ours.Rank}
		r.Published(ours, 0, auction.Relayed, "")
		r.nextBuildsOn(late)
		r.Observe(auction.FeedView{Openings: []auction.Opening{{Key: auction.Key{Slot: slot + 1, Parent: late}}}})
		r.now = network.SlotStart(slot + 1)
		teller := Teller{recorder: r.Recorder, delivered: func(auction.Slot) (ledger.Row, bool) { return row, true }}
		teller.AskChain(t.Context(), slot, func(context.Context, auction.Slot) (auction.Hash, error) { return ended, nil })
		require.Equal(t, Missed, tell(t, r).Outcome, name)
		require.Equal(t, Missed, r.OutcomeOf(row), name)

		r.nextBuildsOn(ours.Rank.BlockHash)
		require.Equal(t, Delivered, tell(t, r).Outcome, "the chain came back to it")
	}
}
