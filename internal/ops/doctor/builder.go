package doctor

import (
	"context"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

// checkBuilder compares the roster's on-chain builder with the chain's. checkFork has reported a roster with none.
func (e *exam) checkBuilder(ctx context.Context, network *eth.Network) {
	if network == nil || network.Current().Start(eth.Gloas) == eth.Never {
		return
	}
	if _, maxBid := e.setup.Roster.Policy().Stake(); maxBid == 0 {
		e.warn("stake", onchain.NoStake, "have the members approve a wallet and max_stake_bid_eth, as docs/gloas.md says")
	} else if len(e.setup.Relay.Simulators) == 0 {
		e.warn("stake", onchain.NoSimulator, "set simulators")
	} else if network.Current().Start(eth.Izar) != eth.Never && !e.setup.Roster.Policy().GossipsBids() {
		e.warn("stake", onchain.NoGossip, "have the members approve gossip_bids = true")
	}
	ours := e.setup.Roster.OnChainBuilder
	if ours == nil {
		return
	}
	if !network.InGloas(network.SlotAt(time.Now())) {
		e.warn("builder", "the chain has no builders until Gloas, and whoever deposits first for a key owns its stake",
			"after the fork, run `tollgate builder-deposit`")
		return
	}
	builder, err := e.beacon.Builder(ctx, auction.PublicKey(ours.Key))
	if err == nil && builder.Status == beacon.Pending && e.beacon.ActivatesBy(ctx, builder, network.SlotAt(time.Now())+1) {
		builder.Status = beacon.Active // in the slot that is on sale, as relays go by
	}
	finding := fmt.Sprintf("builder %d is %s, with %s ETH and the withdrawal address %s",
		builder.Index, builder.Status, config.InEther(builder.Balance), config.Address(builder.WithdrawalAddress))
	switch captured := onchain.CheckOwner(builder, ours.WithdrawalAddress); {
	case network.InIzar(network.SlotAt(time.Now())) && (err != nil || builder.Status == beacon.Unknown):
		e.fail("builder", "cannot find the builder by its post-quantum key", "see the finding on the pq key, and docs/izar.md")
	case err != nil:
		e.fail("builder", "cannot look the builder up: "+err.Error(), "wait until the node is in sync, and its head is in Gloas")
	case builder.Status == beacon.Unknown:
		e.fail("builder", "the chain has no builder with the roster's key", "run `tollgate builder-deposit`, as docs/gloas.md says")
	case captured != nil:
		e.fail("builder", captured.Error(), "have the members approve the right withdrawal_address, or if somebody else deposited first, set up a new key")
	case builder.Status != beacon.Active:
		e.fail("builder", finding, "wait two epochs for a pending deposit to be finalized, or after an exit set up a new key")
	case ours.WithdrawalAddress == nil:
		e.warn("builder", finding, "make sure that the address is the co-op's, and set it as withdrawal_address in the roster")
	default:
		e.pass("builder", finding)
	}
}
