package timetable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const ms = time.Millisecond

var mainnet = Timetable{SlotDuration: 12 * time.Second}

func TestASlotClosesAThirdOfTheWayIn(t *testing.T) {
	assert.EqualValues(t, 9, mainnet.LastClosed(123_999*ms))
	assert.EqualValues(t, 10, mainnet.LastClosed(124_000*ms))
	assert.Zero(t, mainnet.LastClosed(-time.Hour))
}

func TestRetentionSparesTheLiveSlots(t *testing.T) {
	keeping := func(retention time.Duration) Timetable { return Timetable{mainnet.SlotDuration, retention} }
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
