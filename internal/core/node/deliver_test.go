package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheHeadStartLeavesTimeForTheReply(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ published, transit, want time.Duration }{
		"nearby":            {100 * ms, 10 * ms, 500 * ms},
		"a region away":     {100 * ms, 600 * ms, 400 * ms},
		"feigning distance": {100 * ms, time.Hour, 200 * ms},
		"published slowly":  {650 * ms, 600 * ms, 700 * ms},
	} {
		request := deliveryRequest{at: time.Minute, transit: c.transit}
		require.Equal(t, request.at+c.want, request.revealAt(request.at+c.published), name)
	}
}
