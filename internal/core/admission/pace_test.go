package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// climb is a region in which a better bid comes every 10 ms.
type climb struct {
	newBytes int
	// storing says how long the bid of each grant takes to be stored.
	storing func(grant int) time.Duration
	// lull says when no better bid comes, if there is such a time.
	lull func(at time.Duration) bool
}

// gaps runs a climb for 20 s, and returns the times between its grants.
func (c climb) gaps() (gaps []time.Duration) {
	r, due := newRegion(), map[time.Duration][]auction.Hash{}
	var wei uint64
	var last time.Duration
	for at := time.Duration(0); at < 20*time.Second; at += 10 * ms {
		for _, id := range due[at] {
			r.receipts(at, id, 0, 1, 2)
		}
		if c.lull == nil || !c.lull(at) {
			wei++
		}
		if len(r.want(at, 1, 1, wei)) > 0 {
			stored := at + c.storing(len(gaps))
			due[stored] = append(due[stored], r.send(at, c.newBytes))
			gaps, last = append(gaps, at-last), at
		}
	}
	return gaps[1:]
}

func TestOneLateOrLostBidLeavesThePaceAloneButAQueueSlowsIt(t *testing.T) {
	const usual, odd = 200 * ms, 100
	gaps := func(late time.Duration, count int) []time.Duration {
		return climb{newBytes: windowBytes / 2, storing: func(grant int) time.Duration {
			if odd <= grant && grant < odd+count {
				return usual + late
			}
			return usual
		}}.gaps()
	}
	steady := gaps(0, 0)
	for _, late := range []time.Duration{200 * ms, time.Second, time.Hour} {
		one := gaps(late, 1)
		assert.InDelta(t, len(steady), len(one), 1, "one bid that is %v late", late)
		assert.Equal(t, steady[odd+3:odd+20], one[odd+3:odd+20])
	}
	assert.InEpsilon(t, 2*steady[odd+10], gaps(usual, 20)[odd+10], 0.1)
}

func TestTheTimeBetweenGrantsNeverPassesMostSpacing(t *testing.T) {
	slow := func(int) time.Duration { return 1400 * ms }
	for name, c := range map[string]climb{
		"slow storing":         {newBytes: largest, storing: slow},
		"nothing is stored":    {newBytes: largest, storing: func(int) time.Duration { return time.Hour }},
		"after an early grant": {newBytes: largest, storing: slow, lull: func(at time.Duration) bool { return at%(1700*ms) > 1600*ms }},
	} {
		assert.Equal(t, mostSpacing, slices.Max(c.gaps()), name)
	}
}
