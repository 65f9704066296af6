package preferences

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/web"
)

var (
	validator = auction.PublicKey{7}
	choosy    = eth.Terms{Builders: []auction.PublicKey{{1}, {2}}, SimulatedOnly: true}
	noon      = time.UnixMilli(1000)
)

func requireRefusal(t *testing.T, err error, code auction.Code) {
	t.Helper()
	var refusal *auction.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, code, refusal.Code, refusal.Detail)
}

func requireStanding(t *testing.T, table *Table, of auction.PublicKey, want eth.Terms) (date uint64) {
	t.Helper()
	got, date, err := table.StandingTerms(t.Context(), of)
	require.NoError(t, err)
	require.Equal(t, want, got)
	return date
}

func signedAt(timestamp uint64, terms eth.Terms) eth.SignedTerms {
	return eth.SignedTerms{Validator: validator, Timestamp: timestamp, Terms: terms}
}

func TestOnlyAValidatorsLatestTokenSetsItsTerms(t *testing.T) {
	n, tables := openAll(t)
	own := []auction.PublicKey{validator}
	set := func(token string, terms eth.Terms) error {
		return tables[5].SetTerms(t.Context(), Request{Validators: own, Token: token, Terms: terms}, noon)
	}
	requireRefusal(t, set("", choosy), web.Unauthorized)
	n.SetDown(true, 5) // it is told nothing, and can still ask
	require.NoError(t, tables[0].Grant(t.Context(), own, TokenDigest("old"), noon))
	require.NoError(t, tables[0].Grant(t.Context(), []auction.PublicKey{{8}}, TokenDigest("another's"), noon))
	require.NoError(t, set("old", choosy))
	requireRefusal(t, set("another's", eth.Terms{}), web.Unauthorized)

	require.NoError(t, tables[5].Pull(t.Context(), 0))
	require.NoError(t, tables[4].Grant(t.Context(), own, auction.Hash{}, noon.Add(-time.Second)))
	requireRefusal(t, set("old", eth.Terms{}), web.Unauthorized)
	requireStanding(t, tables[1], validator, choosy)
}

func TestABatchSetsTheTermsOfThoseThatItsTokenCovers(t *testing.T) {
	_, tables := openAll(t)
	request := Request{Validators: make([]auction.PublicKey, stageSize+2), Token: "pool", Terms: choosy, Periodic: true}
	for i := range request.Validators {
		binary.BigEndian.PutUint16(request.Validators[i][46:], uint16(i))
	}
	last := request.Validators[stageSize+1]
	require.NoError(t, tables[0].Grant(t.Context(), request.Validators[1:], TokenDigest("pool"), noon))
	require.ErrorContains(t, tables[0].SetTerms(t.Context(), request, noon), "set the terms of 513 of 514 validators")
	requireStanding(t, tables[4], request.Validators[0], eth.Terms{})

	request.Validators = []auction.PublicKey{last}
	require.NoError(t, tables[5].SetTerms(t.Context(), request, noon.Add(time.Hour)))
	require.EqualValues(t, noon.UnixMilli(), requireStanding(t, tables[4], last, choosy), "a repeat is no change")
	request.Terms = eth.Terms{}
	require.NoError(t, tables[5].SetTerms(t.Context(), request, noon.Add(-time.Second)))
	requireStanding(t, tables[4], last, eth.Terms{})
}

func TestAReplayOfSignedTermsUndoesNothing(t *testing.T) {
	n, tables := openAll(t)
	loose := signedAt(5000, eth.Terms{})
	require.NoError(t, tables[5].SetSignedTerms(t.Context(), loose, noon))
	require.NoError(t, tables[0].SetSignedTerms(t.Context(), loose, noon), "a retry")
	requireRefusal(t, tables[0].SetSignedTerms(t.Context(), signedAt(5000, choosy), noon), StaleTerms)

	n.SetDown(true, 5)
	request := Request{Validators: []auction.PublicKey{validator}, Token: "own", Terms: choosy}
	require.NoError(t, tables[0].Grant(t.Context(), request.Validators, TokenDigest("own"), noon))
	require.NoError(t, tables[0].SetTerms(t.Context(), request, noon)) // by a clock that is behind the signer's
	requireRefusal(t, tables[5].SetSignedTerms(t.Context(), loose, noon), StaleTerms)
	requireStanding(t, tables[5], validator, choosy)
}

func TestASlotKeepsItsTermsAndItsListAtARelayThatHeardOnlyOfLaterOnes(t *testing.T) {
	n, tables := openAll(t)
	n.SetDown(true, 5)
	filtered, first, second := signedAt(1, eth.Terms{Filtered: true}), []eth.Address{{1}, {2}}, []eth.Address{{3}}
	both := slices.Concat(first, second) // a signed filter keeps its list
	setList := func(list []eth.Address) error {
		_, err := tables[0].SetAddresses(t.Context(), list, noon)
		return err
	}
	avoided := func(table *Table, slot auction.Slot) []eth.Address {
		terms, err := table.Fix(t.Context(), slot, validator)
		require.NoError(t, err)
		require.Equal(t, terms.Filtered, table.ExpectedTerms(slot, validator).Filtered)
		if !terms.Filtered {
			return nil
		}
		return terms.Avoided.All
	}
	requireRefusal(t, tables[0].SetSignedTerms(t.Context(), filtered, noon), NoAddressList)
	requireRefusal(t, setList(nil), auction.Malformed)
	require.Empty(t, avoided(tables[0], 4))
	require.NoError(t, setList(first))
	require.NoError(t, tables[0].SetSignedTerms(t.Context(), filtered, noon))
	require.Equal(t, first, avoided(tables[4], 5))
	require.NoError(t, setList(second))
	require.Equal(t, both, avoided(tables[4], 6))
	require.NoError(t, tables[5].SetSignedTerms(t.Context(), signedAt(2, eth.Terms{}), noon))

	n.SetDown(true, 0, 1, 2, 4)
	_, err := tables[5].Fix(t.Context(), 5, validator)
	require.Error(t, err, "it cannot know")
	n.SetDown(false, 0, 1, 2, 4)
	for slot, want := range map[auction.Slot][]eth.Address{4: nil, 5: first, 6: both, 7: nil} {
		require.Equal(t, want, avoided(tables[5], slot), "slot %d", slot)
	}
}

func TestRelaysThatReadDifferentTermsFixTheSame(t *testing.T) {
	_, tables := openAll(t)
	fixed := make([]*eth.Terms, len(tables))
	var all errgroup.Group
	for i, table := range tables {
		all.Go(func() error { // each has a write that reached nobody else
			value, _ := (&eth.Terms{Builders: []auction.PublicKey{{byte(i)}}}).Encode()
			err := table.Absorb([][]byte{newDated(datedKey(standingTerms, validator), uint64(i), value)})
			if err == nil {
				fixed[i], err = table.Fix(t.Context(), 5, validator)
			}
			return err
		})
	}
	require.NoError(t, all.Wait())
	require.Len(t, fixed[0].Builders, 1)
	for _, terms := range fixed {
		require.Equal(t, fixed[0], terms)
	}
	other, err := tables[0].Fix(t.Context(), 5, auction.PublicKey{1})
	require.NoError(t, err)
	require.Zero(t, *other, "a reorg's proposer has its own")
}

func TestATableOfAnEarlierFormatOpensWholeAndKeepsTermsThroughARestart(t *testing.T) {
	t.Run("format 1", func(t *testing.T) { opensWhole(t, 1, []byte{0: 1, 8: 6, 9: 7, 84: 61}) })
	t.Run("format 2, with a choice under way", func(t *testing.T) { opensWhole(t, 2, []byte{0: 0x81, 8: 6, 9: 7, 84: 61, 124: 0}) })
}

func opensWhole(t *testing.T, format int, nextCap []byte) {
	n, _ := openAll(t)
	config := replicated.Config{Dir: t.TempDir(), Self: 5, Roster: n.Roster, Peers: n.Ports[5], Logger: slog.New(slog.DiscardHandler)}
	earlier := config
	earlier.Name, earlier.Format, earlier.Key, earlier.Merge = "preferences", format, keyOf, merge
	old, err := replicated.Open(earlier)
	require.NoError(t, err)
	old.Refill(t.Context())
	require.NoError(t, old.Absorb([][]byte{{0: 1, 8: 5, 9: 7, 84: 60}, nextCap}))
	require.NoError(t, old.Close())

	table, err := Open(func() auction.Slot { return 1 }, config)
	require.NoError(t, err)
	require.NoError(t, table.Counts())
	requireCap(t, []*Table{table}, 60)
	require.NoError(t, table.ConfirmSlots(t.Context(), []auction.Slot{6}, 0))
	limit, _ := table.PaymentCap(6, validator)
	require.EqualValues(t, 61, limit)
	require.NoError(t, table.SetSignedTerms(t.Context(), signedAt(1, choosy), noon))
	_, err = table.Fix(t.Context(), 5, validator)
	require.NoError(t, err)
	require.NoError(t, table.Close())

	_, err = replicated.Open(earlier)
	require.Error(t, err, "a release that knows no terms must not sell without them")
	n.SetDown(true, 0, 1, 2, 4)
	table, err = Open(func() auction.Slot { return 1 }, config)
	require.NoError(t, err)
	defer table.Close()
	terms, err := table.Fix(t.Context(), 5, validator)
	require.NoError(t, err)
	require.Equal(t, choosy, *terms)
}
