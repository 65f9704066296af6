package config

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// An auction opens once its parent is announced, about 4 s into the slot before.
const earliestClose, latestClose = -8 * time.Second, 12 * time.Second

// MostEther is far above any block's value, and far below any cap that was written in gwei.
var MostEther = InEther(100_000e9)

// Validate refuses a cap that must be in another unit. The command line's parser calls it too.
func (e *Ether) Validate() error {
	if e != nil && bytes.Compare(e[:], MostEther[:]) > 0 {
		return fmt.Errorf(`%s is over %s ETH: write it in ETH and not in gwei or wei, like "0.5"`, e, MostEther)
	}
	return nil
}

// validateUnits refuses values that are well formed, but that nobody could mean.
func (r *Roster) validateUnits(f *tomlfile.File) {
	f.Require(r.CloseAt == nil || r.CloseAt.Duration > earliestClose && r.CloseAt.Duration <= latestClose, "close_at",
		`must be after %v, when an auction opens, and at most %v: it counts from the slot's start, like "-500ms" or "1s"`, earliestClose, latestClose)
	requireEther := func(key string, amount *Ether) {
		if err := amount.Validate(); err != nil {
			f.Problem(key, "%v", err)
		}
	}
	for i, b := range r.Builders {
		requireEther(fmt.Sprintf("builders.%d.max_bid_eth", i), b.MaxBid)
		requireEther(fmt.Sprintf("builders.%d.collateral_eth", i), b.Collateral)
	}
	if r.OnChainBuilder != nil {
		requireEther("on_chain_builder.max_stake_bid_eth", r.OnChainBuilder.MaxStakeBid)
	}
}
