package monitor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestAVoterIsCutOffOnlyIfItIsUpAndAnswersNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silent atomic.Bool
		timer := LinkTimer{
			Region: "eu", AwaitLull: func(context.Context) {},
			Relays: func() []config.Member {
				return []config.Member{{ID: 1, Region: "eu", Voter: true}, {ID: 2, Region: "eu", Voter: true}, {ID: 3, Region: "us", Voter: true}}
			},
			Probe: func(_ context.Context, relays []config.Member) (links []status.Link) {
				for _, m := range relays {
					links = append(links, status.Link{ID: m.ID, Answered: m.ID != 2 || !silent.Load()})
				}
				return links
			},
		}
		go timer.findCuts(t.Context())
		after := func(wait time.Duration, up bool) (cut bool) {
			for range wait / lookEvery {
				time.Sleep(lookEvery)
				cut = timer.IsCut(2, up)
				require.False(t, timer.IsCut(1, true) || timer.IsCut(3, true))
			}
			return cut
		}
		silent.Store(true)
		require.False(t, after(time.Minute, false), "it is down")
		require.False(t, after(lookEvery, true), "it has just come back")
		require.True(t, after(15*time.Second, true))
		silent.Store(false)
		require.False(t, after(3*time.Second, true))
	})
}
