package books

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/tabular"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/refill"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

const epoch, ourIndex = 4, 7

var ourKey, spareKey = auction.PublicKey{1}, auction.PublicKey{3}

// world is a chain whose roots are its slots plus one, and a ledger.
type world struct {
	network  *eth.Network
	blocks   []beacon.FinalBlock
	pruned   auction.Slot
	balance  stake.Gwei
	spare    stake.Gwei
	names    []string
	recorded map[roster.RelayID]string
	history  stake.History
	pages    map[auction.Slot][]byte
	rows     []ledger.Row
	// moved has what each slot's payload did to the wallet, beside paying for its sale.
	moved map[auction.Slot]int64
	blind bool
	// cutOff keeps the voter from a quorum, and elsewhere has the pages that only the others have.
	cutOff    bool
	elsewhere map[auction.Slot][]byte
	keeper    *Keeper
}

func newWorld() *world {
	w := &world{network: ethtest.Network(eth.Gloas, time.Date(2027, 1, 25, 23, 59, 0, 0, time.UTC), 12*time.Second), pages: map[auction.Slot][]byte{}, balance: 1000}
	w.network.SlotsPerEpoch, w.names = epoch, []string{"ann", "bob"}
	w.agree(ourKey, ethtest.CoopWallet)
	w.extend(0)
	return w
}

// agree holds from the next block on.
func (w *world) agree(builder auction.PublicKey, wallet eth.Address) {
	w.history.Tenures = append(w.history.Tenures, stake.Tenure{From: auction.Slot(len(w.blocks)), Builder: builder, Wallet: wallet})
}

// extend adds a block with a bid from our stake, or with another builder's if that is zero.
func (w *world) extend(bid stake.Gwei) *beacon.FinalBlock {
	var b beacon.FinalBlock
	at := byte(len(w.blocks))
	b.Block = stake.Block{Slot: auction.Slot(at), Parent: auction.Hash{at}, Payload: auction.Hash{1, at}, BuiltOn: auction.Hash{1, at - 1}, Value: 5}
	if bid > 0 {
		b.Builder, b.Value = ourIndex, bid
	}
	w.blocks, w.balance = append(w.blocks, b), w.balance-bid
	return &w.blocks[at]
}

func (w *world) sell(b *beacon.FinalBlock, wei uint64) {
	w.rows = append(w.rows, ledger.Row{Key: auction.Key{Slot: b.Slot}, Rank: auction.Rank{Value: auction.Wei(wei), BlockHash: b.Payload, Builder: auction.PublicKey{9}}})
}

// finish extends the chain by epochs, and writes a page after each.
func (w *world) finish(t *testing.T, epochs int) {
	for range epochs {
		for w.extend(0).Slot%epoch != 0 {
		}
		require.NoError(t, w.catchUp(t))
	}
}

func (w *world) catchUp(t *testing.T) error {
	w.keeper = cmp.Or(w.keeper, &Keeper{
		Execution: w, History: func(context.Context) (stake.History, error) { return w.history, nil },
		Network: w.network, Ledger: w, Chain: w,
		NameOf: func(_ auction.Slot, id roster.RelayID) string { return w.names[id] },
	})
	return w.keeper.CatchUp(t.Context(), time.Now().Add(time.Hour))
}

func (w *world) Balance(_ context.Context, _ eth.Address, block auction.Hash) (*big.Int, error) {
	if w.blind {
		return nil, errors.New("missing trie node")
	}
	wei := int64(5e18)
	for at := int(block[1]); at > 0 && at < len(w.blocks); at = int(w.blocks[at].BuiltOn[1]) {
		wei += w.moved[auction.Slot(at)]
		for _, row := range w.rows {
			if row.Rank.BlockHash == w.blocks[at].Payload {
				wei += row.Rank.Value.Big().Int64()
			}
		}
	}
	return big.NewInt(wei), nil
}

func (w *world) Finalized(context.Context) (auction.Hash, auction.Slot, error) {
	return auction.Hash{byte(len(w.blocks))}, auction.Slot(len(w.blocks) - 1), nil
}

func (w *world) FinalBlock(_ context.Context, root auction.Hash) (beacon.FinalBlock, error) {
	if b := w.blocks[root[0]-1]; b.Slot >= w.pruned {
		return b, nil
	}
	return beacon.FinalBlock{}, errors.New("pruned")
}

func (w *world) BuilderAfter(_ context.Context, _ beacon.BidBlock, key auction.PublicKey) (beacon.Builder, error) {
	if key == spareKey {
		return beacon.Builder{Index: ourIndex + 1, Status: beacon.Active, Deposit: beacon.Deposit{Balance: w.spare}}, nil
	} else if key != ourKey {
		return beacon.Builder{Status: beacon.Unknown}, nil
	}
	return beacon.Builder{Index: ourIndex, Status: beacon.Active, Deposit: beacon.Deposit{Balance: w.balance}}, nil
}

func (*world) KeyAt(_ auction.Slot, key auction.PublicKey) auction.PublicKey { return key }
func (w *world) Pages() ([]auction.Slot, error)                              { return slices.Sorted(maps.Keys(w.pages)), nil }
func (w *world) Page(first auction.Slot) ([]byte, error)                     { return w.pages[first], nil }

func (w *world) ConfirmPage(_ context.Context, first auction.Slot) (bool, error) {
	if w.cutOff {
		return false, errors.New("no quorum")
	}
	return w.elsewhere[first] != nil, nil
}

func (w *world) PutPage(_ context.Context, first auction.Slot, page []byte) error {
	w.pages[first] = page
	return nil
}

func (w *world) FirstSale() (auction.Slot, bool, error) {
	if len(w.rows) == 0 {
		return 0, false, nil
	}
	return w.rows[0].Key.Slot, true, nil
}

func (w *world) SoldIn(first, end auction.Slot) ([]ledger.Row, error) {
	return slices.DeleteFunc(slices.Clone(w.rows), func(r ledger.Row) bool { return r.Key.Slot < first || r.Key.Slot >= end }), nil
}

func (w *world) Credits(_ context.Context, first, end auction.Slot) ([]ledger.Row, []ledger.Credit, error) {
	rows, err := w.SoldIn(first, end)
	slices.Reverse(rows)
	return rows, slices.Repeat([]ledger.Credit{{Payment: &ledger.Payment{FromStake: true}, TakenBy: []roster.RelayID{1}, ServedBy: []roster.RelayID{0, 1}, Names: w.recorded}}, len(rows)), err
}

func serve(t testing.TB, d Desk) string {
	mux := http.NewServeMux()
	mux.HandleFunc("/books", d.ServeExtent)
	mux.HandleFunc("/books/pages", d.ServePages)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

type document struct {
	Rows    []map[string]string
	Summary struct {
		Sales       string
		Spent       string `json:"stake_spent_eth"`
		Takings     string `json:"takings_eth"`
		Debts       string `json:"debts_eth"`
		Deposits    string `json:"deposits_eth"`
		Differences []Difference
		Entered     []map[string]string
	}
}

func (w *world) statement(t *testing.T, r Request) (d document, _ error) {
	var out strings.Builder
	r.Admin, r.Format = serve(t, Desk{w.network, w, w}), tabular.JSON
	err := Print(t.Context(), r, &out, io.Discard)
	if out.Len() > 0 {
		require.NoError(t, json.Unmarshal([]byte(out.String()), &d))
	}
	return d, err
}

func (d document) requireDifferences(t *testing.T, want map[auction.Slot]string) {
	t.Helper()
	require.Len(t, d.Summary.Differences, len(want))
	for _, found := range d.Summary.Differences {
		require.Contains(t, want, found.Slot, found.What)
		require.Contains(t, found.What, want[found.Slot])
	}
}

func TestAStatementAddsUpAndNamesEachDifference(t *testing.T) {
	w := newWorld()
	w.sell(w.extend(10), 10e9+3)
	w.sell(w.extend(20), 21e9)
	w.sell(w.extend(30), 30e9)
	w.extend(40).BuiltOn = auction.Hash{1, 2}
	w.sell(&beacon.FinalBlock{BidBlock: beacon.BidBlock{Block: stake.Block{Slot: w.extend(0).Slot, Payload: auction.Hash{2}}}}, 50e9)
	w.extend(0).Deposits, w.balance = []beacon.BuilderDeposit{{Key: ourKey, Amount: 500}, {Key: auction.PublicKey{2}, Amount: 1}}, w.balance+500
	w.finish(t, 2)

	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	require.Len(t, d.Rows, 6)
	s := d.Summary
	require.Equal(t, []string{"2", "0.0000001", "0.000000031000000003", "0.00000007", "0.0000005"}, []string{s.Sales, s.Spent, s.Takings, s.Debts, s.Deposits})
	d.requireDifferences(t, map[auction.Slot]string{2: "another amount", 3: "went on without", 4: "did not deliver", 5: "did not keep"})

	d, err = w.statement(t, Request{By: "member"})
	require.NoError(t, err)
	require.Equal(t, []string{nobody, "0.0000005", "ann", "0", "2", "bob", "2"}, []string{
		d.Rows[0]["member"], d.Rows[0]["deposits_eth"], d.Rows[1]["member"], d.Rows[1]["sales"], d.Rows[1]["served"], d.Rows[2]["member"], d.Rows[2]["sales"],
	})
	d, err = w.statement(t, Request{By: "day", From: "2027-01-26", To: "2027-01-26"})
	require.NoError(t, err)
	require.Equal(t, []string{"2027-01-26", "0", "0.0000005"}, []string{d.Rows[0]["day"], d.Summary.Spent, d.Summary.Deposits})

	w.rows = w.rows[1:]
	_, err = w.statement(t, Request{By: "slot"})
	require.ErrorContains(t, err, "yet to fetch the sale of slot 1")
}

func TestTheStakeOfABuilderThatWasLeftIsStillWatched(t *testing.T) {
	w := newWorld()
	w.finish(t, 1)
	w.agree(auction.PublicKey{2}, ethtest.CoopWallet)
	w.finish(t, 2)
	stolen := w.extend(40).Slot
	w.finish(t, owedEpochs+3)
	w.balance = 0
	w.finish(t, 2)
	d, err := w.statement(t, Request{By: "builder"})
	require.NoError(t, err)
	d.requireDifferences(t, map[auction.Slot]string{stolen: "did not deliver", 44: "0.00000096 ETH has left the stake"})
}

func TestASparesStakeIsNoDifferenceAndHidesNone(t *testing.T) {
	for lost, want := range map[stake.Gwei]map[auction.Slot]string{0: nil, 300: {12: "0.0000003 ETH has left the stake"}} {
		w := newWorld()
		w.finish(t, 2)
		w.agree(spareKey, ethtest.CoopWallet)
		w.spare, w.balance = 300, w.balance-lost
		w.finish(t, 3)
		d, err := w.statement(t, Request{By: "day"})
		require.NoError(t, err)
		d.requireDifferences(t, want)
		require.Equal(t, []map[string]string{{"slot": "12", "builder": spareKey.String(), "stake_eth": "0.0000003"}}, d.Summary.Entered)
	}
}

func TestADepositIsNotCreditedToTheBuilderOfItsBlock(t *testing.T) {
	w := newWorld()
	b := w.extend(10)
	b.Deposits, w.balance = []beacon.BuilderDeposit{{Key: ourKey, Amount: 500}}, w.balance+500
	w.sell(b, 10e9)
	w.finish(t, 1)
	d, err := w.statement(t, Request{By: "builder"})
	require.NoError(t, err)
	require.Len(t, d.Rows, 2)
	require.Equal(t, []string{nobody, "0.0000005", "1", "0"}, []string{d.Rows[0]["builder"], d.Rows[0]["deposits_eth"], d.Rows[1]["sales"], d.Rows[1]["deposits_eth"]})
}

// A page is written epochs after its sales, and relays forget a roster within slots.
func TestAMemberThatHasLeftKeepsItsName(t *testing.T) {
	w := newWorld()
	w.sell(w.extend(10), 10e9)
	w.names[1], w.recorded = "relay 1", map[roster.RelayID]string{1: "bob"}
	w.finish(t, 1)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	require.Equal(t, []string{"bob", "ann, bob"}, []string{d.Rows[0]["taken_by"], d.Rows[0]["served_by"]})
}

func TestSlotsThatNoNodeHasAreNamedUntilOneDoes(t *testing.T) {
	w := newWorld()
	w.sell(w.extend(10), 10e9)
	for range 4*epoch - 1 {
		w.extend(0)
	}
	w.pruned = 2*epoch - 1
	require.ErrorContains(t, w.catchUp(t), "pruned")
	d, err := w.statement(t, Request{By: "slot"})
	require.ErrorContains(t, err, "lacks 8 slots")
	d.requireDifferences(t, map[auction.Slot]string{0: "lack the pages"})

	w.pruned = 0
	require.NoError(t, w.catchUp(t))
	d, err = w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	require.Equal(t, "0.00000001", d.Summary.Takings)
	d.requireDifferences(t, nil)
}

func TestTakingsAreCheckedAgainstTheWallet(t *testing.T) {
	const gas = int64(refill.MaxFee) * 1e9
	for name, c := range map[string]struct {
		moved   int64
		deposit stake.Gwei
		want    string
	}{
		"a sale that paid":            {},
		"one that paid a wei less":    {-1, 0, "0.000000000000000001 ETH less"},
		"a gift":                      {5e9, 0, "0.000000005 ETH more"},
		"a refill":                    {-1e18 - gas, 1e9, ""},
		"a refill and a theft":        {-1e18 - gas - 1, 1e9, "0.020000000000000001 ETH less"},
		"another's deposit":           {0, 1e9, ""},
		"that, and a sale that fails": {-10e9, 1e9, "0.00000001 ETH less"},
	} {
		// The third slot is the last of its page, and the pages are written in either order.
		for i, slot := range []auction.Slot{2, 3, 3} {
			t.Run(name, func(t *testing.T) {
				w := newWorld()
				for range slot - 1 {
					w.extend(0)
				}
				w.sell(w.extend(10), 10e9)
				w.extend(0).Deposits, w.balance = []beacon.BuilderDeposit{{Key: ourKey, Amount: c.deposit}}, w.balance+c.deposit
				if w.moved = map[auction.Slot]int64{slot: c.moved, 6: -7e9}; i == 1 {
					require.NoError(t, w.catchUp(t))
				}
				w.finish(t, 3)
				d, err := w.statement(t, Request{By: "slot"})
				require.NoError(t, err)
				want := map[auction.Slot]string{6: "0.000000007 ETH less"}
				if c.want != "" {
					want[slot] = c.want
				}
				d.requireDifferences(t, want)
			})
		}
	}
}

// By the time that the refill's page is written, relays have forgotten the roster that named its builder.
func TestARefillJustBeforeAMoveIsNoTheft(t *testing.T) {
	w := newWorld()
	w.finish(t, 1)
	for range epoch - 1 {
		w.extend(0)
	}
	w.moved = map[auction.Slot]int64{2*epoch - 1: -1e18}
	w.extend(0).Deposits, w.balance = []beacon.BuilderDeposit{{Key: ourKey, Amount: 1e9}}, w.balance+1e9
	w.agree(spareKey, ethtest.CoopWallet)
	require.NoError(t, w.catchUp(t))
	w.finish(t, 2)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	require.Equal(t, "1", d.Summary.Deposits)
	d.requireDifferences(t, nil)
}

func TestAVoterThatCannotReadTheWalletGivesTheOthersATurn(t *testing.T) {
	w := newWorld()
	w.sell(w.extend(10), 10e9)
	w.sell(w.extend(20), 20e9)
	w.extend(0)
	w.extend(0)
	w.blind = true
	require.ErrorContains(t, w.catchUp(t), "missing trie node")
	require.Empty(t, w.pages)
	require.NoError(t, w.catchUp(t))
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	d.requireDifferences(t, map[auction.Slot]string{1: "0.00000003 ETH of takings from here on are unchecked"})
}

// With no simulator nothing is sold, so the epochs in which a theft would go unseen have no takings.
func TestAnUnreadWalletIsNamedThoughNothingWasSold(t *testing.T) {
	w := newWorld()
	w.sell(w.extend(10), 10e9)
	w.finish(t, 2)
	w.blind, w.moved = true, map[auction.Slot]int64{9: -1e18}
	for range epoch {
		w.extend(0)
	}
	require.Error(t, w.catchUp(t))
	require.NoError(t, w.catchUp(t))
	w.blind = false
	w.finish(t, 2)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	d.requireDifferences(t, map[auction.Slot]string{8: "unchecked, up to slot 11"})
	d, err = w.statement(t, Request{By: "slot", From: "12"})
	require.NoError(t, err)
	d.requireDifferences(t, nil)
}

func FuzzParseRange(f *testing.F) {
	f.Add("2027-01-26", "99")
	network := newWorld().network
	f.Fuzz(func(t *testing.T, from, to string) {
		if first, end, err := ParseRange(network, from, to); err == nil {
			require.Less(t, first, end)
		}
	})
}

func TestEachSlotIsCheckedAgainstItsOwnWallet(t *testing.T) {
	w := newWorld()
	w.finish(t, 1)
	stolen := w.extend(0).Slot
	w.moved = map[auction.Slot]int64{stolen: -1e18}
	w.agree(ourKey, eth.Address{}) // before that epoch is final
	w.finish(t, 2)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	d.requireDifferences(t, map[auction.Slot]string{stolen: "1 ETH less"})
}

func TestSlotsFromBeforeTheHistoryAreUnchecked(t *testing.T) {
	w := newWorld()
	w.history.Tenures[0].From = 3
	w.finish(t, 2)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	d.requireDifferences(t, map[auction.Slot]string{1: "unchecked, up to slot 2"})
}

func TestABuilderThatServesBetweenTwoPagesIsInTheBooks(t *testing.T) {
	w := newWorld()
	w.finish(t, 1)
	w.extend(0)
	w.agree(spareKey, ethtest.CoopWallet)
	sold := w.extend(0)
	sold.Builder, sold.Value, w.spare = ourIndex+1, 40, 260
	w.sell(sold, 40e9)
	w.agree(ourKey, ethtest.CoopWallet)
	w.finish(t, 3)
	d, err := w.statement(t, Request{By: "slot"})
	require.NoError(t, err)
	d.requireDifferences(t, nil)
	require.Equal(t, "0.00000004", d.Summary.Spent)
}
