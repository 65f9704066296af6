package beacon

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestANodeThatSaysItDroppedEventsHasHadAGap(t *testing.T) {
	for comment, connected := range map[string]bool{":error - dropped 3 messages": false, ": keep alive": true} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{}, 1)
			_, node := startNode(t, plan, chain.ServerOptions{})
			at := plan.Slot(2).Start
			var opened atomic.Bool
			_, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{"/eth/v1/events": func(w http.ResponseWriter, r *http.Request) {
				if opened.Swap(true) {
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				ctx, cancel := context.WithDeadline(r.Context(), at)
				defer cancel()
				node.handler.ServeHTTP(w, r.WithContext(ctx))
				fmt.Fprint(w, comment+"\n\n")
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}}))
			require.True(t, viewAt(at.Add(-time.Millisecond)).Connected)
			require.Equal(t, connected, viewAt(at.Add(time.Millisecond)).Connected, comment)
		})
	}
}
