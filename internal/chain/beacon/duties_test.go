package beacon

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestPastEpochsDutiesAreRefusedUntilAPeerLendsItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		_, sound := startNode(t, plan, chain.ServerOptions{})
		dying := &wire{handler: sound.handler}
		client, viewAt := follow(t, dying)
		peer, _ := follow(t, sound)
		viewAt(plan.Slot(30).Start)
		dying.down.Store(true)
		viewAt(plan.Slot(31).Start)
		require.Nil(t, client.OwnDuties())
		_, err := client.CurrentDuties()
		require.NoError(t, err, "they are still this epoch's")

		viewAt(plan.Slot(32).Start)
		_, err = client.CurrentDuties()
		require.Error(t, err)
		client.Borrow(peer.OwnDuties())
		duties, err := client.CurrentDuties()
		require.NoError(t, err)
		require.EqualValues(t, 95, duties[63].Slot, "the peer read them as the epoch began")
	})
}

func TestAReorgHasTheNextEpochsDutiesReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 3, At: seconds(-2)}}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		var reorged atomic.Bool
		client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{"/eth/v1/validator/duties/proposer/1": func(w http.ResponseWriter, r *http.Request) {
			if reorged.Load() {
				node.handler.ServeHTTP(w, r)
			} else {
				saying(`{"data":[{"slot":"32","validator_index":"999999"}]}`)(w, r)
			}
		}}))
		viewAt(plan.Slot(3).Start.Add(-3 * time.Second))
		require.EqualValues(t, 999999, client.Duties()[32].Index)
		reorged.Store(true)
		viewAt(plan.Slot(3).Start.Add(-time.Second))
		require.Equal(t, plan.Slot(32).Final().Attributes.ProposerIndex, client.Duties()[32].Index)
	})
}
