package beacon

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func clientOf(fork eth.Fork, answer string) *Client {
	return &Client{network: ethtest.Network(fork, time.Now(), 12*time.Second), feeds: []*feed{newFeed((&wire{handler: cannedAnswer{http.StatusOK, answer}}).node())}}
}

func TestABuilderIsLookedUpByAKeyThatOnlyAnotherRelayHolds(t *testing.T) {
	client, builder, name := clientOf(eth.Izar, `{"data":[{"index":"7","status":"active"}]}`), auction.PublicKey{1}, auction.PublicKey{2}
	client.HearOf(builder, builder) // from before the fork
	_, err := client.BuilderAfter(t.Context(), BidBlock{}, builder)
	require.ErrorIs(t, err, ErrNoPQBuilder)

	client.HearOf(builder, name)
	found, err := client.BuilderAfter(t.Context(), BidBlock{}, builder)
	require.NoError(t, err)
	require.EqualValues(t, 7, found.Index)
	require.Equal(t, name, client.KeyAt(0, builder))
	_, err = client.Builder(t.Context(), builder)
	require.ErrorIs(t, err, ErrNoPQBuilder, "that vouches for the key that this relay signs with")
}
