package books

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/base/tabular"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// Request says which statement to print.
type Request struct {
	Admin, From, To string
	// By is "slot", "day", "builder" or "member", and Format one of tabular's.
	By, Format string
}

var amountColumns = []string{"sales", "sold_eth", "stake_spent_eth", "takings_eth", "debts_eth", "deposits_eth"}

func inEther(wei *uint256.Int) string { return config.Ether(wei.Bytes32()).String() }

func (a *Amounts) cells() []string {
	return []string{strconv.Itoa(a.Sales), inEther(&a.Sold), inEther(&a.Spent), inEther(&a.Takings), inEther(&a.Debts), inEther(&a.Deposits)}
}

// Print writes a statement. It fails after writing one from which slots are missing.
func Print(ctx context.Context, r Request, out, aside io.Writer) error {
	var table *tabular.Table
	var visit func(*Line)
	sums := sums{}
	switch r.By {
	case "slot":
		table = tabular.New(out, r.Format, slices.Concat([]string{"slot", "time"}, amountColumns, []string{"block_hash", "builder", "taken_by", "served_by", "difference"})...)
		visit = func(l *Line) { table.Add(l.cells()...) }
	case "member":
		table, visit = tabular.New(out, r.Format, slices.Concat([]string{r.By}, amountColumns, []string{"served", "served_eth"})...), sums.byMember
	case "builder":
		table = tabular.New(out, r.Format, append([]string{r.By}, amountColumns...)...)
		visit = func(l *Line) { sums.credit(cmp.Or(l.builder(), nobody), l) }
	default:
		table = tabular.New(out, r.Format, append([]string{r.By}, amountColumns...)...)
		visit = func(l *Line) { sums.of(l.Time.Format(time.DateOnly)).add(&l.Amounts) }
	}
	s, err := Read(ctx, r.Admin, r.From, r.To, visit)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		cells := append([]string{name}, sums[name].cells()...)
		if served := &sums[name].served; r.By == "member" {
			cells = append(cells, strconv.Itoa(served.Sales), inEther(&served.Sold))
		}
		table.Add(cells...)
	}
	if err := table.Finish(s.document(), s.sentences(), aside); err != nil || s.Unread == 0 {
		return err
	}
	return fmt.Errorf("the statement lacks %d slots", s.Unread)
}

// nobody has the lines that are no builder's or member's, such as deposits.
const nobody = "(none)"

type sum struct {
	Amounts
	served Amounts
}

type sums map[string]*sum

func (s sums) of(name string) *sum {
	if s[name] == nil {
		s[name] = &sum{}
	}
	return s[name]
}

// credit gives a line to a name, except for its deposit, which only happened to be in that block.
func (s sums) credit(name string, l *Line) {
	sale := l.Amounts
	if sale.Deposits.Clear(); !l.Deposits.IsZero() {
		s.of(nobody).add(&Amounts{Deposits: l.Deposits})
	}
	s.of(name).add(&sale)
}

// byMember gives a sale to the first relay that took its bid, so that the rows add up to the total.
func (s sums) byMember(l *Line) {
	taker := nobody
	if len(l.TakenBy) > 0 {
		taker = l.TakenBy[0]
	}
	s.credit(taker, l)
	for _, name := range l.ServedBy {
		s.of(name).served.add(&l.Amounts)
	}
}

func (l *Line) builder() string {
	if l.Builder == (auction.PublicKey{}) {
		return ""
	}
	return l.Builder.String()
}

func (l *Line) cells() []string {
	payload := ""
	if l.Payload != (auction.Hash{}) {
		payload = l.Payload.String()
	}
	return slices.Concat([]string{strconv.FormatUint(uint64(l.Slot), 10), l.Time.Format(time.RFC3339)}, l.Amounts.cells(),
		[]string{payload, l.builder(), strings.Join(l.TakenBy, ", "), strings.Join(l.ServedBy, ", "), l.Difference})
}

func (s *Summary) document() map[string]any {
	d := map[string]any{"first_slot": fmt.Sprint(s.First), "last_slot": fmt.Sprint(s.End - 1), "unread_slots": fmt.Sprint(s.Unread), "differences": append([]Difference{}, s.Differences...)}
	for i, cell := range s.Total.cells() {
		d[amountColumns[i]] = cell
	}
	for name, b := range map[string]*Balance{"opening": s.Opening, "closing": s.Closing} {
		if b != nil {
			d[name] = map[string]string{"slot": fmt.Sprint(b.Slot), "stake_eth": inEther(new(inWei(b.Stake)))}
		}
	}
	if w := &s.Wallet; w.Balance != nil {
		d["wallet_eth"], d["wallet_slot"] = inEther(w.Balance), fmt.Sprint(w.Slot)
	}
	entered := []map[string]string{}
	for _, e := range s.Entries {
		for _, b := range e.Entered {
			entered = append(entered, map[string]string{"slot": fmt.Sprint(e.Slot), "builder": b.Key.String(), "stake_eth": config.InEther(b.Balance).String()})
		}
	}
	d["entered"] = entered
	return d
}

func (s *Summary) sentences() string {
	var text strings.Builder
	t := &s.Total
	fmt.Fprintf(&text, "Slots %d to %d. Sales: %d, for %s ETH.\n", s.First, s.End-1, t.Sales, inEther(&t.Sold))
	fmt.Fprintf(&text, "The stake paid %s ETH, of which no payload repaid %s. The wallet took %s ETH, and %s was deposited.\n", inEther(&t.Spent), inEther(&t.Debts), inEther(&t.Takings), inEther(&t.Deposits))
	if s.Opening != nil {
		fmt.Fprintf(&text, "The chain had the stake at %s ETH in slot %d, and %s in slot %d, before the bids that it had yet to take.\n",
			inEther(new(inWei(s.Opening.Stake))), s.Opening.Slot, inEther(new(inWei(s.Closing.Stake))), s.Closing.Slot)
	}
	if w := &s.Wallet; w.Balance != nil {
		fmt.Fprintf(&text, "The chain had the wallet at %s ETH after slot %d.\n", inEther(w.Balance), w.Slot)
	}
	for _, e := range s.Entries {
		for _, b := range e.Entered {
			fmt.Fprintf(&text, "Builder %s entered the books with %s ETH in slot %d.\n", b.Key, config.InEther(b.Balance), e.Slot)
		}
	}
	fmt.Fprintf(&text, "Differences from the chain: %d.\n", len(s.Differences))
	for _, d := range s.Differences {
		fmt.Fprintf(&text, "  Slot %d: %s.\n", d.Slot, d.What)
	}
	return text.String()
}
