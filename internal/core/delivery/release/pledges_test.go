package release

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func TestADebtIsTheValueThatItsBlockStatesOrElseARange(t *testing.T) {
	for _, c := range []struct {
		worth       auction.Span
		least, most uint64
	}{{auction.Span{Least: auction.Wei(6), Most: auction.Wei(6)}, 6, 6}, {auction.Span{}, 4, 9}} {
		b := &block{SignedBlock: env.SignedBlock{Worth: c.worth}, search: &locate.Search{}}
		for _, wei := range []uint64{9, 6, 4} {
			b.search.Bids = append(b.search.Bids, &auction.Bid{Rank: auction.Rank{Value: auction.Wei(wei)}, Pledged: true})
		}
		var book trust.Book
		for _, pledge := range newBench().pledges(b) {
			book.Merge(trust.LienOn(pledge))
		}
		want := trust.Debt{Evidence: trust.Evidence{Value: auction.Wei(c.least)}, Most: auction.Wei(c.most)}
		require.Equal(t, []trust.Debt{want}, book.Debts(auction.PublicKey{}))
	}
}

func TestNoLienIsTakenAtAValueThatTheBlockDoesNotStateUntilAQuorumKnowsNoOther(t *testing.T) {
	d := newBench().Releaser
	b := &block{SignedBlock: env.SignedBlock{Worth: auction.Span{Least: auction.Wei(6), Most: auction.Wei(6)}}, search: &locate.Search{}}
	for wei, known := range map[uint64]bool{4: false, 6: true} {
		b.search.Bids = []*auction.Bid{{Rank: auction.Rank{Value: auction.Wei(wei)}, Pledged: true}}
		require.Equal(t, known, d.knowsPledges(b))
	}
}
