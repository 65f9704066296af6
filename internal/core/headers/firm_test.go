package headers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

func TestABidIsGossipedAsSoonAsItIsStored(t *testing.T) {
	bid, v := &auction.Bid{Rank: auction.Rank{Value: auction.Wei(5)}}, view{register: new(register.Register)}
	v.register.Merge(register.Step{Bid: bid, VisibleAt: time.Second, Deadline: time.Second})
	require.Nil(t, v.latest(Query{}))
	require.Same(t, bid, v.latest(Query{Firm: true}))
}
