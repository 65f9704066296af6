package status

import (
	"cmp"
	"fmt"
	"io"
	"math/big"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// Account is what stands against a builder's collateral. While anything does, its bids wait for the simulator.
type Account struct {
	// Owes is the sum of the debts that are proved.
	Owes     *config.Ether `json:"owes_eth,omitempty"`
	Debts    []Debt        `json:"debts,omitempty"`
	Failures []Failure     `json:"failures,omitempty"`
}

// PledgedBid is one that was served on collateral.
type PledgedBid struct {
	Slot      auction.Slot `json:"slot"`
	BlockHash string       `json:"block_hash"`
	Value     config.Ether `json:"value_eth"`
}

// Debt is a bid that was sold before it had passed.
type Debt struct {
	PledgedBid
	// UpTo is set if the block was also bid at higher values, and does not say which was signed.
	UpTo *config.Ether `json:"up_to_eth,omitempty"`
	// Proved is set once a simulator or the chain has found its block invalid.
	Proved bool `json:"proved"`
}

// Failure is a bid that failed its simulation, whether or not it was sold.
type Failure struct {
	PledgedBid
	Verdict     string `json:"verdict"`
	SignedTrace string `json:"signed_trace"`
}

func pledgedBid(e trust.Evidence) PledgedBid {
	return PledgedBid{e.Slot, e.BlockHash.String(), config.Ether(e.Value)}
}

func accountOf(book *trust.Book, key auction.PublicKey) (a Account) {
	owes := new(big.Int)
	for _, debt := range book.Debts(key) {
		row := Debt{PledgedBid: pledgedBid(debt.Evidence), Proved: debt.Proved}
		if debt.Most != debt.Value {
			row.UpTo = new(config.Ether(debt.Most))
		}
		if a.Debts = append(a.Debts, row); debt.Proved {
			a.Owes = new(config.Ether)
			owes.Add(owes, debt.Value.Big())
		}
	}
	if a.Owes != nil && owes.BitLen() <= 8*len(a.Owes) {
		owes.FillBytes(a.Owes[:])
	}
	for _, e := range book.InForce(key, trust.Forfeit) {
		a.Failures = append(a.Failures, Failure{pledgedBid(e.Evidence), trust.Printable(e.Note), trust.Printable(e.Evidence.SignedTrace)})
	}
	slices.SortFunc(a.Failures, func(x, y Failure) int {
		return cmp.Or(cmp.Compare(x.Slot, y.Slot), cmp.Compare(x.BlockHash, y.BlockHash), cmp.Compare(x.Verdict, y.Verdict))
	})
	return a
}

func (a *Account) isClear() bool { return len(a.Debts)+len(a.Failures) == 0 }

func (row *BuilderRow) describeCollateral() (standing []string) {
	if row.Collateral != nil && row.isClear() {
		standing = append(standing, fmt.Sprintf("%s ETH of collateral", row.Collateral))
	} else if row.Collateral != nil {
		standing = append(standing, fmt.Sprintf("%s ETH of collateral, ON HOLD", row.Collateral))
	}
	if row.Owes != nil && slices.ContainsFunc(row.Debts, func(d Debt) bool { return d.UpTo != nil }) {
		standing = append(standing, fmt.Sprintf("OWES %s ETH or more", row.Owes))
	} else if row.Owes != nil {
		standing = append(standing, fmt.Sprintf("OWES %s ETH", row.Owes))
	}
	return standing
}

func (row *BuilderRow) writeEvidence(out io.Writer) {
	if row.isClear() {
		return
	}
	fmt.Fprintf(out, "\nAgainst the collateral of %s:\n", cmp.Or(row.Name, auction.PublicKey(row.Key).String()))
	for _, d := range row.Debts {
		outcome := "has no verdict yet"
		if d.Proved {
			outcome = "is invalid"
		}
		if d.UpTo != nil {
			outcome += fmt.Sprintf("; its proposer may hold a header for up to %s ETH", d.UpTo)
		}
		fmt.Fprintf(out, "  slot %d: block %s was sold for %s ETH, and %s\n", d.Slot, d.BlockHash, &d.Value, outcome)
	}
	for _, f := range row.Failures {
		fmt.Fprintf(out, "  slot %d: block %s was bid at %s ETH: %s\n", f.Slot, f.BlockHash, &f.Value, f.Verdict)
	}
}
