package release

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestEachUnmarkedCopyIsTriedInTurn(t *testing.T) {
	b := &block{search: &locate.Search{}, publication: publication{verdicts: map[roster.RelayID]auction.Verdict{0: auction.Rejected}}}
	for id := range byte(3) {
		b.search.Copies = append(b.search.Copies, locate.Replica{Bid: &auction.Bid{ID: auction.Hash{id}}})
	}
	var tried []byte
	for range 5 {
		b.fetch.Bid = b.search.Copies[slices.IndexFunc(b.search.Copies, func(held locate.Replica) bool { return b.canUse(held.Bid) })].Bid
		tried = append(tried, b.fetch.Bid.ID[0])
		b.passOverRefused()
	}
	require.Equal(t, []byte{0, 1, 2, 0, 1}, tried)
}
