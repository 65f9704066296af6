package beacon

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func afterAWhile(node *wire) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(300 * time.Millisecond)
		node.handler.ServeHTTP(w, r)
	}
}

func TestTheNextEpochsDutiesAreGivenAsAnEpochStarts(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{"/eth/v1/validator/duties/proposer/2": afterAWhile(node)}))
		viewAt(plan.Slot(32).Start.Add(110 * time.Millisecond))
		if duties, _ := client.CurrentDuties(); len(duties) == 0 || duties[len(duties)-1].Slot != 95 {
			breach = errors.New("the next epoch's proposers are missing")
		}
		viewAt(plan.Slot(32).Start.Add(time.Second))
	})
	knownbug.Expect(t, "F6", breach)
}

func TestNoAbandonedBranchsDutiesAreGivenAfterAReorg(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 3, At: seconds(-2)}}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var reorged atomic.Bool
		client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{nextEpochsDuties: func(w http.ResponseWriter, r *http.Request) {
			if reorged.Load() {
				afterAWhile(node)(w, r)
			} else {
				saying(`{"data":[{"slot":"32","validator_index":"999999"}]}`)(w, r)
			}
		}}))
		viewAt(plan.Slot(3).Start.Add(-3 * time.Second))
		reorged.Store(true)
		viewAt(plan.Slot(3).Start.Add(-1800 * time.Millisecond))
		if duties, _ := client.CurrentDuties(); len(duties) > 32 && duties[32].Index == 999999 {
			breach = errors.New("the abandoned branch's proposer is named")
		}
		viewAt(plan.Slot(3).Start)
	})
	knownbug.Expect(t, "F7", breach)
}
