package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// riseWithNewPayloads offers bids for a time, each better than all before it and sharing no byte with them.
func (w *world) riseWithNewPayloads(length, gap time.Duration) (bids []*bid) {
	key := w.open(1)
	for wei := range uint64(length / gap) {
		b := w.newBid(key, 1+wei, 1)
		b.fill(payloadBytes)
		w.offer(b, pick(w.dice, w.relays...))
		w.runFor(gap)
		bids = append(bids, b)
	}
	return bids
}

// Five schedulers that cannot see each other feed one bottleneck. Each bid writes 18 MB to it.
func TestSchedulersSlowDownToWhatASharedVolumeCanTake(t *testing.T) {
	t.Parallel()
	s := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		s.regions = append(s.regions, region{site: site, voters: 7, followers: 1})
	}
	for _, megabytes := range []int{450, 300} {
		t.Run(fmt.Sprint(megabytes, " MB a second"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(s, newDice(0), Trace{})
			w.startAll()
			w.runUntil(0)
			w.volume.bytesPerSecond = megabytes * 1_000_000
			bids := w.riseWithNewPayloads(8*time.Second, 10*ms)
			w.runFor(2 * time.Second)

			require.Empty(t, w.violations)
			assert.Less(t, w.volume.longestWait, time.Second)
			assert.True(t, bids[len(bids)-1].acked(), "the best bid was not saved")
			for _, b := range bids {
				require.True(t, b.acked() || b.refusal != nil && saysBeaten(b.refusal), "%v was answered %v", b, b.refusal)
			}
		})
	}
}

func TestRelaysThatAreAllShortOfCPUStillSaveTheBestBid(t *testing.T) {
	t.Parallel()
	s := shape{slotDuration: 12 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		s.regions = append(s.regions, region{site: site, voters: 3})
	}
	w := newWorld(s, newDice(0), Trace{})
	w.startAll()
	w.runUntil(0)
	for _, r := range w.relays {
		w.starve(r, 12*time.Second)
	}
	w.runFor(time.Second)
	bids := w.riseWithNewPayloads(6*time.Second, 100*ms)
	w.runFor(4 * time.Second)

	require.Empty(t, w.violations)
	assert.True(t, bids[len(bids)-1].acked(), "the best bid was not saved")
}
