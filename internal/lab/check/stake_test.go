package check_test

import (
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

// debt is for the slot's winner of 30 wei, or for one in an earlier slot whose payload the script dropped.
func debt(slotsAgo uint64, paid uint8) history.Debt {
	d := history.Debt{Block: ht.Block(30), Owed: ht.Rank(30).Value, Paid: ht.Rank(paid).Value, Dropped: slotsAgo > 0}
	d.Slot -= slotsAgo
	return d
}

func orphaned(d history.Debt) history.Debt {
	d.Dropped, d.Orphaned = false, true
	return d
}

func resume(at int) history.Resume {
	return history.Resume{Call: ht.Call("a", at, at+100, ok), Missed: ht.Slot - 2}
}

func noEnvelope(h *history.History) { seenOnChain(h); h.Publications = nil }

// sentInVain has the proposer send its block to a relay alone.
func sentInVain(h *history.History) {
	noEnvelope(h)
	h.Signings[0].OnChain = 0
	h.Add(attempt("b", 20, 900, unavailable))
}

func heardLate(signed int) edit {
	return both(noEnvelope, func(h *history.History) { h.Signings[0].At, h.Signings[0].OnChain = ht.At(signed), ht.At(3050) })
}

const stakeRefused = history.Outcome(stake.Refused)

// executed is a block that was sold for 30 wei of stake, and an empty one after which the wallet and its proposer have so much.
func executed(wallet, proposer uint8) edit {
	thirty := ht.Rank(30).Value
	return add(
		history.Execution{Slot: ht.Slot, Proposer: 7, FromStake: thirty, Wallet: thirty},
		history.Execution{Slot: ht.Slot + 1, Wallet: ht.Rank(wallet).Value, Proposers: map[uint64]history.Value{7: ht.Rank(proposer).Value}})
}
