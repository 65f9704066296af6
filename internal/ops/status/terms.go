package status

import (
	"context"
	"fmt"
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

// Refused notes a command that fails before it can leave its trace, and returns the cause.
type Refused func(ctx context.Context, command, detail string, cause error) error

// leave lists a command even if the relay has no confirmed time to date it by.
func leave(ctx context.Context, table *preferences.Table, trace preferences.Trace, refused Refused) error {
	err := table.Leave(ctx, trace)
	if trace.At.IsZero() {
		return refused(ctx, trace.Command, trace.Detail, err)
	}
	return err
}

// Run returns once a quorum has stored a member's change.
func (c TokenCommand) Run(ctx context.Context, table *preferences.Table, member string, now time.Time, refused Refused) (struct{}, error) {
	validators := make([]auction.PublicKey, len(c.Validators))
	for i, key := range c.Validators {
		validators[i] = auction.PublicKey(key)
	}
	if err := leave(ctx, table, preferences.TokenTrace(member, now, validators, auction.Hash(c.Digest)), refused); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, table.Grant(ctx, validators, auction.Hash(c.Digest), now)
}

// AddressesCommand is the body of POST /terms/addresses.
type AddressesCommand []config.Address

// Run returns how many addresses the list has, once a quorum has stored it.
func (c AddressesCommand) Run(ctx context.Context, table *preferences.Table, member string, now time.Time, refused Refused) (int, error) {
	addresses := make([]eth.Address, len(c))
	for i, address := range c {
		addresses[i] = eth.Address(address)
	}
	before, err := table.Addresses(ctx)
	if err != nil {
		return 0, refused(ctx, "terms addresses", fmt.Sprintf("a list of %d", len(c)), err)
	}
	if err := leave(ctx, table, preferences.ListTrace(member, now, before, eth.NewAddressList(addresses)), refused); err != nil {
		return 0, err
	}
	return table.SetAddresses(ctx, addresses, now)
}
