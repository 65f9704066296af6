package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/gethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The relays have no simulator. The fee recipient is a contract that turns plain transfers away.
func TestAnExecutedBlockThatPaysThroughTheForwarderIsDeliveredOnMainnetsSpec(t *testing.T) {
	t.Parallel()
	for _, fork := range []eth.Fork{eth.Fulu, eth.Gloas} {
		t.Run(fork.String(), func(t *testing.T) {
			s := quietScenario(t, "chain.fork="+fork.String(), "chain.slot_length=12s", "chain.head_after=6s")
			s.Chain.Mainnet = true
			n := startScenario(t, s, "")
			require.Equal(t, "0x00000001f5a5fd42d16a20302798ef6ed309979b43003d2320d9f0e8ea9831a9", auction.Hash(n.eth.BuilderDomain()).String())
			if fork < eth.Gloas {
				early := ethtest.Registration(n.eth, 0, n.eth.GenesisTime.Add(-time.Hour)) // which the spec allows
				n.insist(t, usEast, registerPath, sszType, early.Append(nil)).require(t, http.StatusOK)
				n.registerAll(t)
			}

			parent := n.nextAuction().Final()
			a, bid := parent.Attributes, n.newBid(parent, 5e16)
			transfer := ethtest.Payment(eth.Address{1}, auction.Wei(1), func(tx *types.DynamicFeeTx) { tx.Gas = 300_000 })
			payment := ethtest.Payment(eth.Forwarder, bid.Value, func(tx *types.DynamicFeeTx) {
				tx.Nonce, tx.Gas, tx.Data = 1, 60_000, eth.ForwarderCall(a.Timestamp, bid.FeeRecipient)
			})
			accounts := types.GenesisAlloc{common.Address(bid.FeeRecipient): {Code: common.FromHex("5f5ffd")}}
			block := gethtest.Build(t, bid, ethtest.Wallet, accounts, transfer, payment)
			require.Equal(t, bid.Value.Big(), block.Gain)
			n.insist(t, usEast, bidsPath, sszType, block.SSZ()).require(t, http.StatusOK)

			time.Sleep(settleTime)
			sleepUntil(n.eth.SlotStart(a.Slot))
			if fork < eth.Gloas {
				n.propose(t, tokyo, parent, n.header(t, euWest, parent))
			} else {
				signed := n.payloadBid(t, euWest, a).SignBlock(n.eth, a)
				n.insist(t, tokyo, beaconBlocks, sszType, signed.SSZ()).require(t, http.StatusAccepted)
			}
			// The beacon node has go-ethereum hash what it is sent.
			n.requirePublished(t, block.Trace.BlockHash)
		})
	}
}
