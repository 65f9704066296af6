package status

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
)

// TokenCommand is the body of POST /terms/token.
type TokenCommand struct {
	Validators []config.PublicKey `json:"validators"`
	// Digest is the SHA-256 of their new token, or zero to leave them with none.
	Digest config.Key32 `json:"digest"`
}

// Run returns once a quorum has stored a member's change.
func (c TokenCommand) Run(ctx context.Context, table *preferences.Table, member string, now time.Time) (struct{}, error) {
	validators := make([]auction.PublicKey, len(c.Validators))
	for i, key := range c.Validators {
		validators[i] = auction.PublicKey(key)
	}
	if err := table.Leave(ctx, preferences.TokenTrace(member, now, validators, auction.Hash(c.Digest))); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, table.Grant(ctx, validators, auction.Hash(c.Digest), now)
}

// AddressesCommand is the body of POST /terms/addresses.
type AddressesCommand []config.Address

// Run returns how many addresses the list has, once a quorum has stored it.
func (c AddressesCommand) Run(ctx context.Context, table *preferences.Table, member string, now time.Time) (int, error) {
	addresses := make([]eth.Address, len(c))
	for i, address := range c {
		addresses[i] = eth.Address(address)
	}
	before, err := table.Addresses(ctx)
	if err != nil {
		return 0, err
	}
	if err := table.Leave(ctx, preferences.ListTrace(member, now, before, eth.NewAddressList(addresses))); err != nil {
		return 0, err
	}
	return table.SetAddresses(ctx, addresses, now)
}
