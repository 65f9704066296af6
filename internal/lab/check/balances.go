package check

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// balances holds an engine's accounts to what the bids promised. The stake's part reaches a proposer with the next payload.
func balances(x *evidence.Index, c *Check) {
	wei := func(v history.Value) *big.Int { return auction.Value(v).Big() }
	staked, due, before := new(big.Int), map[uint64]*big.Int{}, new(history.Execution)
	owe := func(proposer uint64, v history.Value) {
		due[proposer] = new(big.Int).Add(cmp.Or(due[proposer], new(big.Int)), wei(v))
	}
	bySlot := func(a, b *history.Execution) int { return cmp.Compare(a.Slot, b.Slot) }
	for _, e := range slices.SortedFunc(slices.Values(x.Executions), bySlot) {
		if e.Rejected != "" {
			c.fail(e.Slot, "the winning block cannot be executed: "+e.Rejected, e)
			continue
		}
		owe(before.Proposer, before.FromStake)
		owe(e.Proposer, e.FromBlock)
		staked.Add(staked, wei(e.FromStake))
		proposers := slices.Sorted(maps.Keys(due))
		switch wrong := slices.IndexFunc(proposers, func(p uint64) bool { return wei(e.Proposers[p]).Cmp(due[p]) != 0 }); {
		case wei(e.Wallet).Cmp(staked) != 0:
			c.fail(e.Slot, fmt.Sprintf("the wallet has %s wei, and the stake has paid %s for the blocks so far", e.Wallet, staked), e)
		case wrong >= 0:
			p := proposers[wrong]
			c.fail(e.Slot, fmt.Sprintf("proposer %d has %s wei, and its bids promised %s", p, e.Proposers[p], due[p]), e)
		default:
			c.pass()
		}
		before = e
	}
}
