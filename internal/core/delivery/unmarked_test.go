package delivery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestEachUnmarkedCopyIsTriedInTurn(t *testing.T) {
	b := &block{search: &search{}, publication: publication{verdicts: map[roster.RelayID]auction.Verdict{0: auction.Rejected}}}
	for id := range byte(3) {
		b.search.copies = append(b.search.copies, replica{bid: &auction.Bid{ID: auction.Hash{id}}})
	}
	var tried []byte
	for range 5 {
		b.fetch.bid = b.search.copies[slices.IndexFunc(b.search.copies, func(held replica) bool { return b.canUse(held.bid) })].bid
		tried = append(tried, b.fetch.bid.ID[0])
		b.passOverRefused()
	}
	require.Equal(t, []byte{0, 1, 2, 0, 1}, tried)
}
