package e2e

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// The pauses are too short to cost the relay its freshness, and only its own feed sees the reorgs.
func TestARelayThatWakesReadsItsFeedBeforeItAnswers(t *testing.T) {
	const inTransit = 50 * time.Millisecond
	n := startRegistered(t, "chain.slot_length=6s")
	parent := n.Plan.Slot(2).Final() // the first whose parent has a parent
	sleepUntil(parent.Announced.Add(200 * time.Millisecond))
	winner := n.bid(t, usEast, parent, 100)

	for range 5 {
		time.Sleep(settleTime)
		require.Equal(t, winner, n.header(t, usEast, parent).BlockHash())

		wake := n.breakNow(t, scenario.Freeze, "us-east-1")
		reorgBack := n.Feed(usEast).AnnounceTwin(twinOf(parent).Attributes.ParentRoot, true)
		time.Sleep(inTransit)
		var proposers sync.WaitGroup
		for range 16 {
			proposers.Go(func() {
				assert.NotEqual(t, http.StatusOK, n.call(t, usEast, headerPath(parent), sszType, nil).status)
			})
		}
		time.Sleep(inTransit)
		require.NoError(t, wake())
		proposers.Wait()
		reorgBack()
	}
}
