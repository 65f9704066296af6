package timetable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const ms = time.Millisecond

var mainnet = Timetable{SlotDuration: 12 * time.Second}

func TestASlotClosesAThirdOfTheWayIn(t *testing.T) {
	assert.EqualValues(t, 9, mainnet.LastClosed(123_999*ms))
	assert.EqualValues(t, 10, mainnet.LastClosed(124_000*ms))
	assert.Zero(t, mainnet.LastClosed(-time.Hour))
}

func TestRetentionSparesTheLiveSlots(t *testing.T) {
	keeping := func(retention time.Duration) Timetable {
		return Timetable{SlotDuration: mainnet.SlotDuration, Retention: retention}
	}
	assert.Zero(t, keeping(0).KeepFrom(1000))
	assert.EqualValues(t, 997, keeping(ms).KeepFrom(1000))
	assert.EqualValues(t, 697, keeping(time.Hour).KeepFrom(1000))
	assert.Zero(t, keeping(time.Hour).KeepFrom(100), "a chain younger than the retention period")
}

func TestTheLullStartsASecondIntoTheSlot(t *testing.T) {
	for now, left := range map[time.Duration]time.Duration{
		118_999 * ms: 0, 119_000 * ms: 2000 * ms, 120_500 * ms: 500 * ms, 121_000 * ms: 0, -time.Hour: 0,
	} {
		assert.Equal(t, left, mainnet.UntilLull(now), now)
	}
}

func TestABurstIsToldFromAQuietAuctionAndKeepsWorkPaused(t *testing.T) {
	var b Burst
	now := time.Hour
	for range 50 {
		now += 50 * ms
		assert.False(t, b.Count(now))
	}
	signalled := now
	for range 200 {
		if now += 10 * ms; b.Count(now) {
			signalled = now
		}
		assert.Less(t, now-signalled, BurstPause)
	}
}

func TestShorterSlotsDeleteNothingEarly(t *testing.T) {
	times := Timetable{SlotDuration: 12 * time.Second, Retention: 10 * time.Minute, Retimings: func() []auction.Retiming {
		return []auction.Retiming{{From: 100, Length: 6 * time.Second}}
	}}
	for newest := range auction.Slot(300) {
		if first := times.KeepFrom(newest); first > 0 {
			require.GreaterOrEqual(t, times.startOf(newest)-times.startOf(first), times.Retention)
		}
	}
	require.EqualValues(t, 110, times.LastClosed(100*12*time.Second+10*6*time.Second+2*time.Second))
}
