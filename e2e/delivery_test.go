package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestOnlyAPublishedBlockIsRevealedAndNoneIsCalledRejected(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s", "chain.client=lighthouse+lighthouse+grandine+lighthouse+grandine", "chain.import_time=10s")
	slot := n.nextAuction()
	parent := slot.Final()
	n.bid(t, usEast, parent, 100)
	sleepUntil(slot.Start)
	header := n.header(t, euWest, parent)

	orphan := header.SignBlock(n.eth, parent.Attributes)
	orphan.Message.ParentRoot[0]++
	orphan.Sign(n.eth, ethtest.Validator(int(parent.Attributes.ProposerIndex)))
	n.insist(t, euWest, blocksV1, sszType, orphan.SSZ()).requireRefusal(t, auction.BlockMismatch)
	n.insist(t, euWest, blocksV1, sszType, header.SignBlock(n.eth, parent.Attributes).SSZ()).requireRefusal(t, auction.Equivocation)
	require.Empty(t, n.Recorder.History().Publications)

	slot = n.nextAuction()
	parent = slot.Final()
	n.bid(t, usEast, parent, 100)
	sleepUntil(slot.Start)
	header = n.header(t, euWest, parent)
	n.propose(t, euWest, parent, header)
	n.propose(t, tokyo, parent, header) // whose node refuses the block while it imports it
}

// valuedAt returns the same block, bid at another value.
func (n *network) valuedAt(t *testing.T, s ethtest.Submission, wei uint64) ethtest.Submission {
	t.Helper()
	frame, err := eth.ParseFrame(s.Fork, s.Payload[0].Data)
	require.NoError(t, err)
	s.Trace.Value = auction.Wei(wei)
	s.Trace = s.Trace.Signed(n.eth, firstBuilder)
	frame.Trace = s.Trace
	encoded, err := frame.SSZ()
	require.NoError(t, err)
	s.Payload = append(payload.Payload{payload.NewPiece(encoded)}, s.Payload[1:]...)
	return s
}

func TestTheRecordOfABlockBidSeveralTimesIsTheOneSigned(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=6s")
	slot := n.nextAuction()
	parent := slot.Final()
	block := n.submission(parent, 4000)
	bid := func(relay int, wei uint64) {
		n.insist(t, relay, bidsPath, sszType, n.valuedAt(t, block, wei).SSZ()).require(t, http.StatusOK)
	}
	bid(usEast, 1000)
	bid(euWest, 2000)
	bid(usWest, 3000)
	time.Sleep(settleTime)
	header := n.header(t, euNorth, parent)
	require.Equal(t, auction.Wei(3000), header.Value())
	bid(usEast, 4000)
	n.propose(t, tokyo, parent, header)

	path := fmt.Sprint(deliveredPath, "?slot=", slot.Number)
	require.Equal(t, []string{"3000"}, n.valuesAt(t, path, usEast, tokyo))
	require.NotContains(t, string(n.insist(t, usEast, path, jsonType, nil).body), "value_inferred")
	saved, err := builder.Dialer{}.SavedBid(t.Context(), n.Relays()[usWest].URL, firstBuilder, slot.Number, header.BlockHash())
	require.NoError(t, err)
	require.Equal(t, n.valuedAt(t, block, 3000).SSZ(), saved)

	name := func(relay int) string { return n.Relays()[relay].Name }
	parts := fmt.Sprintf(`"taken_by":[%q],"served_by":[%q],"published_by":["`, name(usWest), name(euNorth))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		sales := string(n.insist(t, usEast, fmt.Sprint("/relay/v1/data/slot_sales?slot=", slot.Number), jsonType, nil).body)
		assert.Contains(c, sales, `"paid_from":"block"`)
		assert.Contains(c, sales, parts)
		assert.Contains(c, sales, fmt.Sprintf(`"offered":[{"relay":%q,"block_hash":"%s","value":"3000"`, name(euNorth), header.BlockHash()))
	}, 2*n.eth.SlotDuration, 300*time.Millisecond)

	t.Run("and has no value if a stranger was served another", func(t *testing.T) {
		slot = n.nextAuction()
		parent = slot.Final()
		block = n.submission(parent, 4000)
		bid(usEast, 1000)
		time.Sleep(settleTime)
		header = n.header(t, euNorth, parent)
		bid(usEast, 4000)
		time.Sleep(settleTime)
		require.Equal(t, auction.Wei(4000), n.header(t, euWest, parent).Value())
		n.propose(t, tokyo, parent, header)
		row := string(n.insist(t, usEast, fmt.Sprint(deliveredPath, "?slot=", slot.Number), jsonType, nil).body)
		require.NotContains(t, row, `"value"`)
		require.Contains(t, row, `"value_inferred":true,"likely_value":"4000"`)
	})
}

func TestAVoterCutOffFromOtherRegionsServesThroughItsFollower(t *testing.T) {
	n := startRegistered(t, "network.relays_per_region=2", "chain.slot_length=6s")
	parent, far := n.nextAuction().Final(), len(n.Relays())-1
	_, err := n.Break(t.Context(), scenario.Fault{Kind: scenario.Cut, Relays: []string{"us-east-1"}, Others: []string{"us-west", "eu-west", "eu-north", "tokyo"}})
	require.NoError(t, err)
	time.Sleep(time.Second)
	n.bid(t, usEast, parent, 100)
	winner := n.bid(t, far, parent, 200)
	time.Sleep(settleTime)
	header := n.header(t, usEast, parent)
	require.Equal(t, winner, header.BlockHash())
	n.propose(t, usEast, parent, header)
}
