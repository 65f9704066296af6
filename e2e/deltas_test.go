package e2e

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func TestBidsWithSimilarListsAreReadBackWholeFromDisksAloneWithoutTheirEntryRelay(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=6s")
	var saved []ethtest.Submission
	next := func(on *chain.Parent) ethtest.Submission {
		return n.newBid(on, uint64(100+len(saved))*gwei).WithList(20*len(saved), 300).Submit(n.body(on.Attributes.Slot, 0))
	}
	for _, contentType := range []string{sszType, sszType, jsonType, sszType} {
		var bid ethtest.Submission
		n.inAnAuction(t, func(on *chain.Parent) answer {
			if bid = next(on); contentType == jsonType {
				return n.call(t, usEast, bidsPath, contentType, bid.JSON())
			}
			return n.call(t, usEast, bidsPath, contentType, bid.SSZ())
		}).require(t, http.StatusOK)
		saved = append(saved, bid)
	}
	client, err := builder.Dial(t.Context(), n.Relays()[usEast].URL, ethtest.Builder(0))
	require.NoError(t, err)
	defer client.Close()
	require.True(t, client.Terms().Deltas)
	for deadline := time.Now().Add(longPatience); len(saved) < 8; time.Sleep(20 * time.Millisecond) {
		bid := next(n.Plan.Slot(n.eth.SlotAt(time.Now()) + 1).Final())
		require.NoError(t, client.SendTransactions(bid.Trace.Slot, [][]byte{bid.Payload[len(bid.Payload)-1].Data}))
		said, err := client.Submit(t.Context(), bid.SSZ())
		require.NoError(t, err)
		require.True(t, time.Now().Before(deadline), said)
		require.NotEqual(t, auction.BadPayload, said.Code, said.Detail)
		if said.Code == builder.Saved {
			saved = append(saved, bid)
		}
	}

	n.breakNow(t, scenario.Kill, "us-east")
	require.NoError(t, n.breakNow(t, scenario.Kill, "us-west", "eu-west", "eu-north", "tokyo")())
	for i, bid := range saved {
		require.Eventually(t, func() bool {
			got, err := builder.Dialer{}.SavedBid(t.Context(), n.Relays()[tokyo].URL, ethtest.Builder(0), bid.Trace.Slot, bid.Trace.BlockHash)
			return err == nil && assert.True(t, bytes.Equal(bid.SSZ(), got))
		}, longPatience, 50*time.Millisecond, "bid %d", i)
	}
}
