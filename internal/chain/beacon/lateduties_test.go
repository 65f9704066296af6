package beacon

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func afterAWhile(node *wire) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(300 * time.Millisecond)
		node.handler.ServeHTTP(w, r)
	}
}

func checkProposer(t *testing.T, client *Client, slot auction.Slot, validator auction.PublicKey) auction.Code {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var refusal *auction.Refusal
	if err := client.CheckProposer(ctx, slot, validator); err != nil {
		require.ErrorAs(t, err, &refusal)
		return refusal.Code
	}
	return ""
}

func TestTheNextEpochsProposersAreKnownAsAnEpochStarts(t *testing.T) {
	for name, c := range map[string]struct{ asked, clockAhead, nodeBehind time.Duration }{
		"just after":       {asked: 110 * time.Millisecond},
		"just before":      {asked: -400 * time.Millisecond},
		"a clock is ahead": {asked: time.Second, clockAhead: 10 * time.Millisecond},
		"a node is behind": {asked: 110 * time.Millisecond, nodeBehind: 50 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{}, 1)
			_, node := startNode(t, plan, chain.ServerOptions{})
			client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{"/eth/v1/validator/duties/proposer/2": func(w http.ResponseWriter, r *http.Request) {
				if time.Since(plan.Slot(32).Start) < c.nodeBehind {
					http.Error(w, "too far ahead", http.StatusBadRequest)
				} else {
					afterAWhile(node)(w, r)
				}
			}}))
			client.Consult(func() time.Time { return time.Now().Add(-c.clockAhead) })
			viewAt(plan.Slot(32).Start.Add(c.asked))
			assert.Empty(t, checkProposer(t, client, 70, plan.Slot(70).Parents[0].Attributes.Proposer), name)
			viewAt(plan.Slot(33).Start)
		})
	}
}

func TestNoAbandonedBranchsDutiesRefuseAProposer(t *testing.T) {
	for _, answers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 3, At: seconds(-2)}}}, 1)
			_, node := startNode(t, plan, chain.ServerOptions{})
			var reorged atomic.Bool
			client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{nextEpochsDuties: func(w http.ResponseWriter, r *http.Request) {
				switch {
				case !reorged.Load():
					saying(`{"data":[{"slot":"32","validator_index":"999999"}]}`)(w, r)
				case answers:
					afterAWhile(node)(w, r)
				default:
					http.Error(w, "busy", http.StatusServiceUnavailable)
				}
			}}))
			proposer := plan.Slot(32).Parents[0].Attributes.Proposer
			viewAt(plan.Slot(3).Start.Add(-3 * time.Second))
			assert.Equal(t, auction.WrongProposer, checkProposer(t, client, 32, proposer))
			reorged.Store(true)
			viewAt(plan.Slot(3).Start.Add(-1800 * time.Millisecond))
			assert.Equal(t, map[bool]auction.Code{false: auction.Unavailable}[answers], checkProposer(t, client, 32, proposer))
			viewAt(plan.Slot(3).Start)
		})
	}
}
