package onchain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// CheckMove says why this relay could not go on selling if the network took a policy with another builder.
// A network that has no active builder has nothing to lose.
func (id *Identity) CheckMove(ctx context.Context, chain *beacon.Client, next *config.Policy) error {
	slot := id.onSale()
	from, to := id.policy(slot).OnChainBuilder, next.OnChainBuilder
	if from == nil || to == nil || from.Key == to.Key {
		return nil
	}
	if err := id.checkKeys(next, slot); err != nil {
		return err
	}
	if present := id.entry(from); !id.Network.InGloas(slot) || present != nil && present.Status != beacon.Active {
		return nil
	}
	entry, err := chain.Builder(ctx, auction.PublicKey(to.Key))
	_, maxBid := next.Stake()
	switch {
	case err != nil:
		return fmt.Errorf("cannot look the new builder up: %w", err)
	case entry.Status != beacon.Active:
		return fmt.Errorf("the chain has the new builder as %s, not active: see `tollgate builder-deposit`", entry.Status)
	case to.Index != nil && *to.Index != entry.Index:
		return fmt.Errorf("the new builder has index %d, and the roster says %d", entry.Index, *to.Index)
	case entry.Balance < stake.Reserve+maxBid:
		return fmt.Errorf("the new builder has %s ETH, and needs %s for one bid of max_stake_bid_eth", config.InEther(entry.Balance), config.InEther(stake.Reserve+maxBid))
	}
	return CheckOwner(entry, to.WithdrawalAddress)
}

// Exit returns the request that exits a builder, unless the chain would drop it without a word.
// It also returns the builder as the chain has it now. From Izar on, pq must be the builder's post-quantum key.
func Exit(ctx context.Context, chain *beacon.Client, builder auction.PublicKey, pq *config.PQKey, fee eth.Gwei) (tx *eth.Transaction, now beacon.Builder, err error) {
	network, name := chain.Network(), builder
	if slot := network.SlotAt(time.Now()); !network.InGloas(slot) {
		return nil, now, errors.New("the chain has no builders until Gloas")
	} else if network.InIzar(slot) {
		if pq == nil || auction.PublicKey(pq.Builder) != builder {
			return nil, now, errors.New("from Izar on a builder is known by its post-quantum key: give that key's file as --pq-key-file")
		}
		chain.KnowAs(builder, pq.Public)
		name = eth.PQKey(pq.Public)
	}
	switch now, err = chain.Builder(ctx, builder); {
	case err != nil:
		return nil, now, fmt.Errorf("cannot look the builder up: %w", err)
	case now.Status == beacon.Unknown:
		return nil, now, fmt.Errorf("the chain has no builder %s: it was never deposited, or has exited and been paid out", builder)
	case now.Status == beacon.Exited:
		return nil, now, nil
	case now.Status != beacon.Active:
		return nil, now, errors.New("the builder's deposit is not final yet, and until then the chain drops its exit")
	}
	switch owed, err := chain.Owed(ctx, now.Index); {
	case err != nil:
		return nil, now, fmt.Errorf("cannot tell whether the builder has debts: %w", err)
	case owed > 0:
		return nil, now, fmt.Errorf("the builder owes proposers %s ETH, and until that is paid the chain drops its exit: "+
			"try again in a slot or two. If the debts go on, something still bids as this builder", config.InEther(owed))
	}
	chainID, err := chain.ChainID(ctx)
	return new(eth.BuilderExit(chainID, eth.Address(now.WithdrawalAddress), name, fee)), now, err
}
