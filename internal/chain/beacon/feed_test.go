package beacon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAReorgAbandonsAnAuctionThatOnlyPeersAnnounced(t *testing.T) {
	key, parent, rival := auction.Key{Slot: 10, Parent: auction.Hash{1}}, auction.Hash{2}, auction.Hash{3}
	for name, c := range map[string]struct {
		latest, head auction.Slot
		want         []auction.Key
	}{
		"before any attributes":        {0, 9, []auction.Key{key}},
		"after the rival's":            {10, 8, []auction.Key{key}},
		"before the slot's attributes": {9, 9, []auction.Key{key}},
		"stuck in an earlier slot":     {9, 8, nil},
	} {
		f := newFeed(nil)
		f.latest = c.latest
		f.forks.onReorg(parent, rival, c.head)
		require.Equal(t, c.want, viewOf([]*feed{f}, map[auction.Key]auction.Hash{key: parent}).Abandoned, name)
	}
}

func TestANodeAnnouncesOneBeaconRootForAParent(t *testing.T) {
	first := eth.Attributes{Slot: 10, ParentHash: auction.Hash{1}, ParentRoot: auction.Hash{2}, ProposerIndex: 7}
	second := first
	second.ParentRoot = auction.Hash{3}
	f := newFeed(nil)
	f.duties = []Duty{{Index: 7, Proposer: auction.PublicKey{7}}}
	f.announce(first)
	f.announce(second)
	first.Proposer, second.Proposer = auction.PublicKey{7}, auction.PublicKey{7}
	require.Equal(t, auction.FeedView{Openings: []auction.Opening{second.Opening()}}, viewOf([]*feed{f}, nil), "a correction")

	f.forks.onReorg(second.ParentRoot, first.ParentRoot, 9)
	view := viewOf([]*feed{f}, nil)
	require.Equal(t, []auction.Key{second.Opening().Key}, view.Abandoned)
	require.Contains(t, view.Openings, first.Opening(), "a reorg back that is not announced again")
}

func TestAParentIsAbandonedWithoutItsPayloadAndBackWithIt(t *testing.T) {
	full := eth.Attributes{Slot: 10, ParentHash: auction.Hash{1}, ParentRoot: auction.Hash{2}, ProposerIndex: 7, Proposer: auction.PublicKey{7}}
	empty := full
	empty.ParentHash = auction.Hash{3}
	f := newFeed(nil)
	f.duties = []Duty{{Index: 7, Proposer: full.Proposer}}
	f.announce(full)
	f.announce(empty)
	require.Equal(t, []auction.Key{full.Opening().Key}, viewOf([]*feed{f}, nil).Abandoned)
	f.announce(full)
	require.Equal(t, []auction.Key{empty.Opening().Key}, viewOf([]*feed{f}, nil).Abandoned)
}
