package status

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

func TestOnlyLastingLossBeyondThePromisedIsReported(t *testing.T) {
	var meter LossMeter
	var tally transport.Tally
	now, random := time.Unix(0, 0), rand.New(rand.NewPCG(1, 1))
	play := func(rounds, packets int, loss float64) (alarms int, last float64) {
		for range rounds {
			for range packets {
				if tally.Due++; random.Float64() >= loss {
					tally.Arrived++
				}
			}
			if now = now.Add(2 * time.Second); meter.Update(now, tally) > 0 {
				alarms++
			}
		}
		return alarms, meter.Update(now, tally)
	}
	for _, packets := range []int{5, 40, 1000} {
		alarms, _ := play(2000, packets, 0.02)
		require.Zero(t, alarms, "%d packets a round", packets)
	}
	alarms, _ := play(1, 1000, 0.5)
	require.Zero(t, alarms, "one burst")
	play(1, 1000, 0)
	for _, loss := range []float64{0.1, 0.4} {
		_, share := play(6, 200, loss)
		require.InDelta(t, loss, share, 0.08)
		_, share = play(2, 200, 0)
		require.Zero(t, share, "mended")
	}
	play(2, 200, 0.4)
	_, share := play(16, 0, 0)
	require.Zero(t, share, "the peer has stopped")
}

func TestAFaultyLinkOrVoterIsNamed(t *testing.T) {
	for want, fault := range map[string]func(*Region){
		"ada has no direct link to bo":                                       func(r *Region) { r.CutFrom = []string{"bo"} },
		"up to 40% of packets are lost on their way from bo to ada":          func(r *Region) { r.Loss = &Loss{0.4, []string{"bo"}} },
		"no answer comes from bo, which is down or cut off from a neighbour": func(r *Region) { r.VotersUp, r.VotersStoring, r.VotersPublishing, r.Down = 2, 2, 2, []string{"bo"} },
	} {
		s := healthy()
		fault(&s.Regions[0])
		require.Contains(t, s.Judged(nil).Problems[0].Detail, want)
	}
}
