package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestARunCrossesFromGloasToIzarUnderFaults(t *testing.T) {
	// Only two proposers here know of a relay. P4 has no evidence unless one sends it a block, and the rest already send none.
	h, _ := play(t, "--scenario", "izar-fork", "--slots", "7", "--set", "traffic.proposer.chain_only_share=0.0")
	require.Subset(t, publishedSlots(h), []uint64{1, 2, 3, 6, 7})
	require.False(t, slices.ContainsFunc(h.Signings, func(s *history.Signing) bool { return s.Slot > 3 && s.Relay != "" }), "a proposer in Izar asked a relay")
	require.NotEmpty(t, h.Leaves)
}

// The fork also shortens slots here, so that a relay which missed that would be a slot behind.
func TestAFullIzarBlockThatOneRelayIsSentGetsItsEnvelope(t *testing.T) {
	n := startNetwork(t, "chain.fork=heze", "chain.slots_per_epoch=2", "chain.izar_epoch=1", "chain.slot_length=6s", "chain.izar_slot_length=4s", "chain.stake_eth=9")
	n.laterFork = eth.Izar.String()
	sleepUntil(n.eth.SlotStart(3)) // the last of the epoch that has no preferences
	parent := n.nextAuction().Final()
	a := parent.Attributes
	submit := func(wei uint64, transaction payload.Piece) answer {
		bid, body := n.newBid(parent, wei), n.body(a.Slot, 0)
		bid.FeeRecipient, body.Transactions = ethtest.CoopWallet, append(body.Transactions, transaction)
		return n.insist(t, usEast, bidsPath, sszType, bid.Submit(body).SSZ())
	}
	submit(200*gwei, payload.NewPiece([]byte{7, 0xc0})).requireRefusal(t, auction.BadPayload)
	submit(100*gwei, ethtest.FrameTransaction(1, 6772, eth.Address{1})).require(t, http.StatusOK)

	// A full block is slow to make, and late after 833 ms, so it is ready before its slot.
	votes, start := ethtest.PQAttestations(a.Slot, izar.MaxBlockSignatures), n.Plan.Slot(a.Slot).Start
	bid, heard := n.Plan.BestGossiped(a)
	for ; !heard && time.Now().Before(start); bid, heard = n.Plan.BestGossiped(a) {
		time.Sleep(5 * time.Millisecond)
	}
	require.True(t, heard)
	require.EqualValues(t, 100, bid.Message.Value)
	block := bid.SignBlock(n.eth, a, votes...).SSZ()
	sleepUntil(start)
	n.insist(t, tokyo, beaconBlocks, sszType, block).require(t, http.StatusAccepted)
	require.Eventually(t, func() bool { accepted, _ := n.envelopes(bid); return accepted > 0 }, longPatience, 10*time.Millisecond)

	n.awaitStatus(t, usEast, func(s status.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p status.Problem) bool { return p.Check == "transaction_unsupported" })
	})
	var delivered []struct {
		Proposer string `json:"proposer_pubkey"`
	}
	key, _ := eth.AsPQ(a.Proposer)
	require.Eventually(t, func() bool {
		rows := n.call(t, euWest, fmt.Sprint(deliveredPath, "?proposer_pubkey=", key), jsonType, nil)
		return json.Unmarshal(rows.body, &delivered) == nil && len(delivered) == 1
	}, patience, 50*time.Millisecond)
	require.Equal(t, a.Proposer.String(), delivered[0].Proposer)
}
