package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestASlowLinkIsNamedWithItsDirection(t *testing.T) {
	var paces Paces
	now := time.Unix(1e9, 0)
	probe := func(out, back, clock Millis) string {
		link := Link{Relay: "cy", Answered: true, RoundTrip: out + back, Ahead: clock + (out-back)/2}
		if s := paces.Update(now, "eu", []config.Member{{Name: "cy", Region: "us"}}, []Link{link})["us"]; s != nil {
			return s.Detail
		}
		return ""
	}
	probe(400, 50, 900)
	require.Contains(t, probe(400, 50, 900), "takes 450 ms, and it is not known which way")
	for want, l := range map[string][3]Millis{
		"packets from eu to us are slow, so a round trip takes 170 ms in place of 70 ms": {120, 50, 900},
		"from us to eu":            {20, 150, 900},
		"both ways":                {120, 150, 900},
		"in one direction or both": {120, 50, 0},
	} {
		require.Empty(t, probe(20, 50, 900))
		require.Empty(t, probe(40, 60, 900))
		require.Empty(t, probe(l[0], l[1], l[2]), "once may be a busy relay")
		require.Contains(t, probe(l[0], l[1], l[2]), want)
	}
	now = now.Add(2 * usualFor)
	require.Empty(t, probe(120, 50, 900), "the route has changed for good")
}
