package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestTheRecordHearsOfAHeaderThatIsGivenAgain(t *testing.T) {
	var h servedHeaders
	bid, other := new(auction.Bid), new(auction.Bid)
	require.True(t, h.isNews(bid, 0))
	require.False(t, h.isNews(bid, repeatGap/2))
	require.True(t, h.isNews(bid, time.Second))
	require.True(t, h.isNews(other, time.Second))
}
