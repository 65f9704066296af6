package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestACutGetsItsDirectionOnlyOnceTheDetourHasLasted(t *testing.T) {
	var timer LinkTimer
	problemsAt := func(second int64, detoured bool) string {
		far := status.Region{Name: "us", Staleness: new(status.Millis), Detoured: detoured, CutOutward: timer.CutOutward("us", detoured, time.Unix(second, 0))}
		return fmt.Sprint(status.Status{Region: "tokyo", Regions: []status.Region{far}}.Judged(nil).Problems)
	}
	require.Contains(t, problemsAt(0, true), "not known yet")
	require.NotContains(t, problemsAt(5, false), "link_cut")
	require.Contains(t, problemsAt(9, true), "not known yet")
	require.Contains(t, problemsAt(17, true), "packets from tokyo do not arrive in us")
	require.Contains(t, problemsAt(18, true), "only the way back may be at fault", "a link with no keys carries nothing either way")
}
