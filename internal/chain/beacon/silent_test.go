package beacon

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestOnlyANodeThatFollowsTheChainIsToldToSetItsFlags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{}, 1)
		stalled, stalledWire := startNode(t, plan, chain.ServerOptions{})
		_, whole := startNode(t, plan, chain.ServerOptions{})
		withoutFlags := &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.URL.RawQuery = strings.Replace(r.URL.RawQuery, ",payload_attributes", "", 1)
			whole.handler.ServeHTTP(w, r)
		})}
		client, viewAt := follow(t, stalledWire, withoutFlags)
		viewAt(plan.Slot(2).Start)
		stalled.Stall()
		for _, slot := range []*chain.Slot{plan.Slot(5), plan.Slot(9)} {
			viewAt(slot.Start)
			require.Regexp(t, `has stalled at slot \d$`, client.Status()[0].Problem)
			require.Contains(t, client.Status()[1].Problem, "--always-prepare-payload")
			require.Contains(t, client.Status()[1].Problem, "Nimbus has no such flag")
		}
	})
}

func TestTheWaitForGenesisIsNoSilenceThoughAnEventCameInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan, err := chain.NewPlan(chain.Script{}, 1, time.Now().Add(time.Hour))
		require.NoError(t, err)
		ctx, heard, stop := (&Client{network: plan.Network()}).untilSilent(t.Context(), errSilent)
		defer stop()
		heard()
		time.Sleep(time.Until(plan.Slot(2).Start))
		require.NoError(t, ctx.Err())
		time.Sleep(plan.Network().SlotDuration)
		require.Error(t, ctx.Err())
	})
}
