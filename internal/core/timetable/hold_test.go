package timetable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAHoldLeavesWorkAQuarterOfABurstThatGoesOnAndOn(t *testing.T) {
	const ms = time.Millisecond
	var h Hold
	free := func(from, to time.Duration) (sum time.Duration) {
		for now := from; now < to; now += ms {
			if h.Extend(now, BurstPause); h.Left(now) == 0 {
				sum += ms
			}
		}
		return sum
	}
	assert.Zero(t, h.Left(0))
	assert.Zero(t, free(0, 6000*ms))
	assert.Equal(t, 1000*ms, free(6000*ms, 10_000*ms))
	assert.Zero(t, h.Left(10_300*ms))
	assert.Equal(t, 250*ms, free(10_400*ms, 11_400*ms), "so short a break is none")
	assert.Zero(t, free(13_000*ms, 19_000*ms), "the next burst is left alone")
}
