package preferences

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const link = 10 * time.Millisecond

func only(builder byte) eth.Terms { return eth.Terms{Builders: []auction.PublicKey{{builder}}} }

func setBy(ctx context.Context, way string, table *Table, terms eth.Terms, now time.Time) error {
	if way == "withdrawal" {
		way, terms = "signature", eth.Terms{}
	}
	if way == "signature" {
		return table.SetSignedTerms(ctx, signedAt(millis(now), terms), now)
	}
	return table.SetTerms(ctx, Request{Validators: []auction.PublicKey{validator}, Token: "own", Terms: terms, Periodic: way == "sidecar"}, now)
}

// openSlow returns tables whose links take time, and fail while isCut. The validator has a token.
func openSlow(t *testing.T, isCut func(roster.RelayID) bool) []*Table {
	n, tables := openAll(t)
	n.Settle(t)
	n.Cross = func(_ context.Context, from, to roster.RelayID) error {
		if time.Sleep(link); isCut(from) || isCut(to) {
			return errors.New("cut")
		}
		return nil
	}
	t.Cleanup(func() { time.Sleep(time.Minute) })
	require.NoError(t, tables[0].Grant(t.Context(), []auction.PublicKey{validator}, TokenDigest("own"), noon))
	return tables
}

func TestAChangeThatFailedUndoesNoLaterOne(t *testing.T) {
	for _, ways := range [][2]string{{"token", "sidecar"}, {"signature", "token"}, {"withdrawal", "token"}, {"token", "signature"}} {
		for cutAfter := link / 2; cutAfter < 16*link; cutAfter += 2 * link {
			t.Run(fmt.Sprint(ways, cutAfter), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					start := time.Now().Add(time.Minute)
					tables := openSlow(t, func(id roster.RelayID) bool {
						return id == 5 && time.Since(start) > cutAfter && time.Since(start) < time.Minute
					})
					require.NoError(t, setBy(t.Context(), "sidecar", tables[0], only(1), noon))
					time.Sleep(time.Until(start))
					_ = setBy(t.Context(), ways[0], tables[5], only(2), noon.Add(9*time.Second)) // by a fast clock
					err := setBy(t.Context(), ways[1], tables[0], only(1), noon.Add(time.Second))
					if err != nil && ways[1] == "signature" {
						requireRefusal(t, err, StaleTerms)
						return
					} else if err != nil && ways[0] == "signature" {
						requireRefusal(t, err, SignedTerms)
						return
					}
					require.NoError(t, err)
					time.Sleep(time.Minute)
					requireStanding(t, tables[5], validator, only(1))
				})
			})
		}
	}
}

// Rivals that begin together get one date, and the one that failed may have the value that wins a tie.
func TestAChangeThatFailedUndoesNoRepeatOfItsRival(t *testing.T) {
	terms := map[string]eth.Terms{"token": only(1), "signature": only(1), "withdrawal": {}}
	for _, ways := range [][2]string{{"token", "token"}, {"signature", "signature"}, {"withdrawal", "signature"}} {
		for cutAfter := link / 2; cutAfter < 10*link; cutAfter += 2 * link {
			t.Run(fmt.Sprint(ways, cutAfter), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					start, repeated := time.Now().Add(time.Minute), terms[ways[0]]
					tables := openSlow(t, func(id roster.RelayID) bool {
						return id == 5 && time.Since(start) > cutAfter && time.Since(start) < time.Minute
					})
					time.Sleep(time.Until(start))
					var rivals sync.WaitGroup
					rivals.Go(func() { _ = setBy(t.Context(), ways[0], tables[4], repeated, noon) })
					rivals.Go(func() { _ = setBy(t.Context(), ways[1], tables[5], only(2), noon) })
					rivals.Wait()
					err := setBy(t.Context(), "sidecar", tables[0], repeated, noon.Add(time.Second))
					if err != nil && ways[1] == "signature" {
						requireRefusal(t, err, SignedTerms)
						return
					}
					require.NoError(t, err)
					time.Sleep(time.Minute)
					requireStanding(t, tables[5], validator, repeated)
				})
			})
		}
	}
}

func TestARepeatOfTermsFromAnEarlierReleaseKeepsTheirDate(t *testing.T) {
	value, _ := choosy.Encode()
	terms := newDated(datedKey(standingTerms, validator), 1, value)
	for _, stored := range [][][]byte{{terms}, {terms, newDated(reservationKey(terms), 1, nil)}} {
		_, tables := openAll(t)
		grantOwn(t, tables[0])
		require.NoError(t, tables[0].put(t.Context(), stored...))
		require.NoError(t, setBy(t.Context(), "sidecar", tables[5], choosy, noon))
		require.EqualValues(t, 1, requireStanding(t, tables[4], validator, choosy))
	}
}

func TestOfSignedTermsWithOneTimestampOnlyThoseThatStandAreConfirmed(t *testing.T) {
	for lead := -10 * link; lead <= 10*link; lead += link {
		bubble.Test(t, func(t *testing.T) {
			tables := openSlow(t, func(roster.RelayID) bool { return false })
			var rivals sync.WaitGroup
			var errs [2]error
			for i, delay := range []time.Duration{0, lead} {
				rivals.Go(func() {
					time.Sleep(time.Second + delay)
					errs[i] = setBy(t.Context(), "signature", tables[4+i], only(byte(i)), noon)
				})
			}
			rivals.Wait()
			for i, err := range errs {
				if err == nil {
					requireStanding(t, tables[0], validator, only(byte(i)))
				} else if refusal, _ := errors.AsType[*auction.Refusal](err); refusal.Code == StaleTerms {
					requireStanding(t, tables[0], validator, only(byte(1-i)))
				}
			}
		})
	}
}

func TestAnUnconfirmedClockDatesNothing(t *testing.T) {
	_, tables := openAll(t)
	own := []auction.PublicKey{validator}
	requireRefusal(t, tables[0].Grant(t.Context(), own, TokenDigest("own"), time.Time{}), auction.Unavailable)
	require.NoError(t, tables[0].Grant(t.Context(), own, TokenDigest("own"), noon))
	require.NoError(t, setBy(t.Context(), "sidecar", tables[0], only(1), noon))
	requireRefusal(t, setBy(t.Context(), "sidecar", tables[0], only(2), time.Time{}), auction.Unavailable)
	require.NoError(t, setBy(t.Context(), "sidecar", tables[0], only(1), time.Time{}), "a repeat needs no date")
}

func TestTermsDatedADayAheadGiveWayToANewSignatureButToNoReplay(t *testing.T) {
	_, tables := openAll(t)
	table, now := tables[0], noon.Add(time.Hour)
	require.NoError(t, table.Grant(t.Context(), []auction.PublicKey{validator}, TokenDigest("own"), noon))
	require.NoError(t, table.put(t.Context(), newDated(datedKey(standingTerms, validator), millis(now.Add(24*time.Hour)), []byte{0, 0})))
	requireRefusal(t, table.SetSignedTerms(t.Context(), signedAt(millis(noon), only(9)), now), StaleTerms)
	for range 2 {
		require.NoError(t, setBy(t.Context(), "signature", table, only(2), now))
		requireStanding(t, tables[5], validator, only(2))
	}
	later := now.Add(time.Second)
	require.NoError(t, setBy(t.Context(), "withdrawal", table, eth.Terms{}, later))
	require.NoError(t, setBy(t.Context(), "token", table, only(1), later))
	requireRefusal(t, setBy(t.Context(), "signature", table, only(2), now), StaleTerms)
	requireRefusal(t, setBy(t.Context(), "withdrawal", table, eth.Terms{}, later), StaleTerms)
	requireStanding(t, tables[5], validator, only(1))
}
