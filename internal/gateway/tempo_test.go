package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARelayHasStalledSoonAfterItsUsualTime(t *testing.T) {
	const ms = time.Millisecond
	for usual, patience := range map[time.Duration]time.Duration{0: overdue, 5 * ms: leastPatience, 160 * ms: 180 * ms, time.Minute: overdue} {
		var relay tempo
		relay.saved(usual)
		require.False(t, relay.hasStalled(time.Hour), "no bid waits")
		relay.offered(time.Hour)
		relay.offered(time.Hour + ms)
		relay.offered(time.Hour + ms)
		relay.answered(time.Hour+ms, false)
		require.False(t, relay.hasStalled(time.Hour+patience))
		require.True(t, relay.hasStalled(time.Hour+patience+1), "only a verdict buys time")
		relay.answered(time.Hour+patience+1, true)
		require.False(t, relay.hasStalled(time.Hour+patience+2))
	}
}
