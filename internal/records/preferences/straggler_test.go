package preferences

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/testbuild"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestARequestThatWasHeldUpUndoesNothing(t *testing.T) {
	for _, ended := range []string{"answered", "revoked"} {
		for heldAfter := -link / 2; heldAfter < 16*link; heldAfter += link {
			t.Run(fmt.Sprint(ended, heldAfter), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					start := time.Now().Add(time.Minute)
					tables := openSlow(t, func(id roster.RelayID) bool {
						if id == 5 && time.Since(start) > heldAfter {
							time.Sleep(time.Until(start.Add(900 * time.Millisecond)))
						}
						return false
					})
					require.NoError(t, setBy(t.Context(), "sidecar", tables[0], only(1), noon))
					time.Sleep(time.Until(start))
					first := Request{Validators: []auction.PublicKey{validator}, Token: "own", Terms: only(2), Periodic: true}
					second, outcome := first, make(chan error)
					if second.Terms = only(1); ended == "answered" {
						first.SenderGone = func() bool { return time.Since(start) >= 200*time.Millisecond }
					}
					go func() { outcome <- tables[5].SetTerms(t.Context(), first, noon.Add(time.Second)) }()
					if time.Sleep(200 * time.Millisecond); ended == "revoked" {
						second.Token = "new"
						require.NoError(t, tables[0].Grant(t.Context(), first.Validators, TokenDigest("new"), noon))
					}
					require.NoError(t, tables[0].SetTerms(t.Context(), second, noon.Add(2*time.Second)))
					t.Log("the first request:", <-outcome)
					time.Sleep(time.Minute)
					requireStanding(t, tables[5], validator, only(1))
				})
			})
		}
	}
}

func TestABatchThatOutlivesItsAnswerStillSetsNewValidatorsTerms(t *testing.T) {
	_, tables := openAll(t)
	late := Request{Validators: []auction.PublicKey{validator, {8}, {9}}, Token: "own", Terms: only(2), Periodic: true, SenderGone: func() bool { return true }}
	require.NoError(t, tables[0].Grant(t.Context(), late.Validators, TokenDigest("own"), noon))
	require.NoError(t, setBy(t.Context(), "sidecar", tables[0], only(1), noon))
	underWay := newDated(datedKey(standingTerms, auction.PublicKey{9}), millis(noon)+1, nil)
	require.NoError(t, tables[0].reserve(t.Context(), [][]byte{underWay}, noon))
	requireRefusal(t, tables[0].SetTerms(t.Context(), late, noon), auction.Unavailable)
	requireStanding(t, tables[4], validator, only(1))
	requireStanding(t, tables[4], auction.PublicKey{8}, only(2))
	requireStanding(t, tables[4], auction.PublicKey{9}, eth.Terms{})
}

func TestTheLargestBatchOfUnchangedTermsIsConfirmedInTime(t *testing.T) {
	if testbuild.Race() {
		t.Skip("it counts round trips on a fake clock, which takes the race detector minutes")
	}
	bubble.Test(t, func(t *testing.T) {
		n, tables := openAll(t)
		// A tenth of the batch must take a tenth of the 10 s for which its client is kept waiting.
		request := Request{Validators: make([]auction.PublicKey, 10_000), Token: "pool", Terms: choosy, Periodic: true}
		for i := range request.Validators {
			binary.BigEndian.PutUint16(request.Validators[i][46:], uint16(i))
		}
		require.NoError(t, tables[0].Grant(t.Context(), request.Validators, TokenDigest("pool"), noon))
		require.NoError(t, tables[0].SetTerms(t.Context(), request, noon))
		n.Settle(t)
		n.Cross = func(_ context.Context, from, to roster.RelayID) error {
			if n.Roster.RegionOf(from) != n.Roster.RegionOf(to) {
				time.Sleep(90 * time.Millisecond) // each way
			}
			return nil
		}
		start := time.Now()
		require.NoError(t, tables[4].SetTerms(t.Context(), request, noon))
		took := time.Since(start)
		time.Sleep(time.Minute)
		require.Less(t, took, time.Second)
	})
}

func TestAnAbandonedRequestBeatsNoValidatorsFirstTerms(t *testing.T) {
	for lag := -6 * link; lag <= 6*link; lag += link {
		bubble.Test(t, func(t *testing.T) {
			tables, outcome := openSlow(t, func(roster.RelayID) bool { return false }), make(chan error)
			abandoned := Request{Validators: []auction.PublicKey{validator}, Token: "own", Terms: only(2), SenderGone: func() bool { return true }}
			time.AfterFunc(time.Second+lag, func() { outcome <- tables[5].SetTerms(t.Context(), abandoned, noon.Add(time.Second)) })
			time.Sleep(time.Second)
			require.NoError(t, setBy(t.Context(), "token", tables[0], only(1), noon))
			t.Log("the abandoned request:", <-outcome)
			requireStanding(t, tables[5], validator, only(1))
		})
	}
}
