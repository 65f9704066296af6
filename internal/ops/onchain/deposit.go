package onchain

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// maxDeposit catches an amount written in gwei.
const maxDeposit eth.Gwei = 1e6 * 1e9

// Owner returns who is to own a deposit. No mistyped address passes: the one given must be the roster's, or else have its checksum.
func Owner(given string, inRoster *config.OnChainBuilder) (owner config.Address, err error) {
	var agreed *config.Address
	if inRoster != nil {
		agreed = inRoster.WithdrawalAddress
	}
	if given == "" && agreed != nil {
		return *agreed, nil
	} else if given == "" {
		return owner, errors.New("give --withdrawal-address, or a --roster that has one")
	}
	switch err := owner.UnmarshalText([]byte(given)); {
	case err != nil:
		return owner, fmt.Errorf("--withdrawal-address: %w", err)
	case agreed != nil && owner != *agreed:
		return owner, fmt.Errorf("the roster's withdrawal address is %s, so the members would not own a stake for %s. If they are to change it, give the next roster as --roster", agreed, given)
	case agreed == nil && !strings.HasSuffix(strings.TrimSpace(given), owner.String()[len("0x"):]):
		return owner, errors.New("nothing shows that --withdrawal-address has no mistake: give a --roster that has it, or copy it from its wallet with the capitals of its checksum")
	}
	return owner, nil
}

// Deposit signs a deposit, unless the chain shows that it would be stranded or go to somebody else.
// It also returns the builder as the chain has it now.
func Deposit(ctx context.Context, chain *beacon.Client, key *eth.SecretKey, withdrawTo config.Address, amount config.Ether) (tx eth.Transaction, before beacon.Builder, err error) {
	network, gwei := chain.Network(), amount.Gwei()
	if gwei < stake.Reserve || gwei > maxDeposit || config.InEther(gwei) != amount {
		return tx, before, fmt.Errorf("a deposit is a whole number of gwei from %s to %s ETH", config.InEther(stake.Reserve), config.InEther(maxDeposit))
	}
	if !network.InGloas(network.SlotAt(time.Now())) {
		return tx, before, errors.New("the chain is not on Gloas yet, and takes builders' deposits only from then on. " +
			"Do not use the validators' contract: a deposit that is not still queued there at the fork is stuck for good")
	}
	if network.InIzar(network.SlotAt(time.Now())) {
		return tx, before, errors.New("the chain is on Izar, which refunds deposits to the old contract, and this version does not know the new one")
	}
	if before, err = chain.Builder(ctx, key.Public()); err != nil {
		return tx, before, fmt.Errorf("cannot tell whether the key is a builder's already: %w", err)
	}
	if before.Status == beacon.Exited {
		return tx, before, errors.New("this key's builder has exited, and cannot come back: make a new key")
	}
	if before.Status == beacon.Unknown && gwei > stake.Reserve {
		return tx, before, fmt.Errorf("whoever else has the key could deposit first and own this stake, so a first deposit is %s ETH: "+
			"send that, and then run this again to add the rest", config.InEther(stake.Reserve))
	}
	if err := CheckOwner(before, &withdrawTo); err != nil {
		return tx, before, fmt.Errorf("%w, and a deposit would go to that owner", err)
	}
	chainID, err := chain.ChainID(ctx)
	return eth.BuilderDeposit(network, chainID, key, eth.Address(withdrawTo), gwei), before, err
}

// CheckOwner fails if a builder's stake belongs to another address than the one expected, which may be nil.
func CheckOwner(builder beacon.Builder, expected *config.Address) error {
	if owner := config.Address(builder.WithdrawalAddress); builder.Status != beacon.Unknown && expected != nil && owner != *expected {
		return fmt.Errorf("the builder's stake belongs to %s, not %s", owner, expected)
	}
	return nil
}
