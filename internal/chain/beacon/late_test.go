package beacon

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// lateHeaders sends a success's headers only with its first event, as Lodestar does for a stream.
type lateHeaders struct{ http.ResponseWriter }

func (lateHeaders) Flush() {}

func (w lateHeaders) Write(p []byte) (int, error) {
	if string(p) == ":\n\n" { // the scripted node's greeting
		return len(p), nil
	}
	return w.ResponseWriter.Write(p)
}

func (w lateHeaders) WriteHeader(status int) {
	if status != http.StatusOK {
		w.ResponseWriter.WriteHeader(status)
	}
}

func TestANodeThatHoldsBackItsStreamsHeadersIsAskedWhatWasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 4, At: seconds(-3)}}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		slot := plan.Slot(4)
		time.Sleep(time.Until(slot.Start.Add(-2 * time.Second)))
		client, viewAt := follow(t, &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			node.handler.ServeHTTP(lateHeaders{w}, r)
		})})
		for _, parent := range slot.Parents {
			client.Watch(parent.Attributes.Opening().Key, parent.Attributes.ParentRoot)
		}

		view := viewAt(time.Now().Add(100 * time.Millisecond))
		require.True(t, view.Abandons(slot.Parents[0].Attributes.Opening().Key))
		require.Equal(t, auction.OnChain, auction.WordOn(view.Words, slot.Final().Attributes.Opening().Key).Stance)
		require.Contains(t, viewAt(plan.Slot(5).Start).Openings, plan.Slot(5).Final().Attributes.Opening(), "the first event is not lost")
	})
}

func TestEventsAreReadWhileTheHeadsLookupHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newPlan(t, chain.Script{Events: []chain.Event{{Kind: chain.Reorg, Slot: 4, At: seconds(-2)}}}, 1)
		_, node := startNode(t, plan, chain.ServerOptions{})
		slot := plan.Slot(4)
		time.Sleep(time.Until(slot.Start.Add(-3 * time.Second)))
		client, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{
			"/eth/v1/beacon/headers/head": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		}))
		old := slot.Parents[0].Attributes
		client.Watch(old.Opening().Key, old.ParentRoot)
		require.False(t, viewAt(time.Now().Add(time.Second/2)).Connected)

		view := viewAt(slot.Start.Add(-2 * time.Second))
		require.True(t, view.Connected)
		require.True(t, view.Abandons(old.Opening().Key))
		require.Contains(t, view.Openings, slot.Final().Attributes.Opening())
	})
}
