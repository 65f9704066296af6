package beacon

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/feeds"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestAnAuctionThatWasAnnouncedInAGapIsLearnedFromOneBuiltBlock(t *testing.T) {
	for _, fork := range []string{"fulu", "gloas"} {
		for _, builds := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				plan := newPlan(t, chain.Script{Fork: fork}, 1)
				_, node := startNode(t, plan, chain.ServerOptions{})
				time.Sleep(time.Until(plan.Slot(3).Start) - 2*time.Second)
				var asked atomic.Int32
				_, viewAt := follow(t, &wire{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.Contains(r.URL.Path, "/validator/blocks/") && asked.Add(1) > 0 && !builds {
						http.NotFound(w, r)
						return
					}
					node.handler.ServeHTTP(w, r)
				})})
				opens := func(o auction.Opening) bool { return o.Key == plan.Slot(3).Final().Attributes.Opening().Key }
				require.Equal(t, builds, slices.ContainsFunc(viewAt(time.Now().Add(time.Second)).Openings, opens), fork)
				viewAt(plan.Slot(6).Start)
				require.LessOrEqual(t, asked.Load(), map[bool]int32{true: 1, false: 3}[builds])
			})
		}
	}
}

// The slot's proposer may use the same node. Teku would give it this block, and others would forget its own block's envelope.
func TestNoBlockIsBuiltThatCouldTakeThePlaceOfTheProposers(t *testing.T) {
	for _, c := range []struct {
		client string
		early  time.Duration
		asks   bool
	}{{"lighthouse", time.Second, true}, {"teku", time.Second, false}, {"lighthouse", feeds.PeersFirst - 10*time.Millisecond, false}} {
		synctest.Test(t, func(t *testing.T) {
			plan := newPlan(t, chain.Script{Fork: "gloas"}, 1)
			_, node := startNode(t, plan, chain.ServerOptions{})
			time.Sleep(time.Until(plan.Slot(3).Start) - c.early)
			var asked atomic.Bool
			_, viewAt := follow(t, overlaid(node, map[string]http.HandlerFunc{
				"/eth/v1/node/version": saying(`{"data":{"version":"` + c.client + `"}}`),
				"/eth/v4/validator/blocks/3": func(w http.ResponseWriter, r *http.Request) {
					asked.Store(true)
					node.handler.ServeHTTP(w, r)
				},
			}))
			viewAt(plan.Slot(4).Start)
			assert.Equal(t, c.asks, asked.Load(), "%+v", c)
		})
	}
}

func FuzzReadBuilt(f *testing.F) {
	f.Add([]byte(`{"data":{"block":{"slot":"3","body":{"execution_payload":{"block_number":"2","withdrawals":[{"index":"1"}]}}}}}`))
	f.Add([]byte(`{"data":{"slot":"3","body":{"execution_payload_header":{}}}}`))
	f.Fuzz(func(t *testing.T, reply []byte) {
		if a, err := readBuilt(bytes.NewReader(reply), 3); err == nil {
			require.EqualValues(t, 3, a.Slot)
		}
	})
}
