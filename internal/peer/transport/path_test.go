package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testCeiling = DefaultBulkBitsPerSecond / 8

// modelLink is a link on a fake clock: a drop-tail bottleneck, then random loss, then delay.
type modelLink struct {
	capacity float64 // bytes a second
	depth    time.Duration
	loss     float64
	delay    time.Duration // round trip
}

// modelFlow is a sender that always has something to send, and its receiver.
type modelFlow struct {
	path     path
	meter    meter
	now      time.Time
	free     time.Time // when the bottleneck's queue empties
	counter  uint64
	reported time.Time
	reports  []modelReport
	random   *rand.Rand
}

type modelReport struct {
	tally        tally
	sent, arrive time.Time
}

func newModelFlow() *modelFlow {
	return &modelFlow{path: newPath(true), now: time.Unix(1, 0), random: rand.New(rand.NewPCG(1, 2))}
}

// run returns the bytes a second that were sent and that arrived.
func (f *modelFlow) run(link modelLink, duration time.Duration) (sent, arrived float64) {
	packetTime := func(rate float64) time.Duration { return time.Duration(BasePacketSize / rate * 1e9) }
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(packetTime(f.path.rate(f.now, testCeiling))) {
		for ; len(f.reports) > 0 && f.reports[0].arrive.Before(f.now); f.reports = f.reports[1:] {
			f.path.observe(f.reports[0].tally, f.now.Sub(f.reports[0].sent), f.now, testCeiling)
		}
		f.counter++
		sent += BasePacketSize / duration.Seconds()
		if f.free.Sub(f.now) > link.depth {
			continue
		}
		f.free = later(f.free, f.now).Add(packetTime(link.capacity))
		if f.random.Float64() < link.loss {
			continue
		}
		arrived += BasePacketSize / duration.Seconds()
		if f.meter.count(f.counter, shardHeader{kind: frameShard}, BasePacketSize, f.free); due(&f.reported, f.free, reportDelay) {
			f.reports = append(f.reports, modelReport{f.meter.tally, f.now, f.free.Add(link.delay)})
		}
	}
	return sent, arrived
}

func TestRandomLossIsMeasuredAndDoesNotSlowThePath(t *testing.T) {
	for _, loss := range []float64{0.005, 0.03, 0.2} {
		flow := newModelFlow()
		sent, _ := flow.run(modelLink{capacity: 2 * testCeiling, depth: time.Second, loss: loss, delay: 150 * time.Millisecond}, time.Second)
		require.InEpsilon(t, testCeiling, sent, 0.01)
		require.InEpsilon(t, loss, flow.path.loss(), 0.6)
	}
}

func TestACappedPathIsFilledWithLittleWaste(t *testing.T) {
	for _, capacity := range []float64{2.5e6, 12.5e6, 40e6} {
		for _, depth := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond} {
			flow, link := newModelFlow(), modelLink{capacity, depth, 0.005, 150 * time.Millisecond}
			flow.run(link, time.Second)
			sent, arrived := flow.run(link, 10*time.Second)
			t.Logf("%.0f Mbit/s, %v queue: %.0f%% used, %.0f%% lost", capacity/125e3, depth, 100*arrived/capacity, 100-100*arrived/sent)
			require.Greater(t, arrived, 0.8*capacity)
			require.Greater(t, arrived, 0.75*sent)
		}
	}
}

func TestTheFullRateReturnsAfterCongestion(t *testing.T) {
	flow := newModelFlow()
	flow.run(modelLink{capacity: 2.5e6, depth: 50 * time.Millisecond, delay: 150 * time.Millisecond}, time.Second)
	require.Less(t, flow.path.rate(flow.now, testCeiling), 5e6)
	require.InEpsilon(t, testCeiling, flow.path.rate(flow.now.Add(5*time.Second), testCeiling), 0.01)
}

func TestARouteThatGrowsLongerAndLossierIsNotCongestion(t *testing.T) {
	flow := newModelFlow()
	flow.run(modelLink{capacity: 2 * testCeiling, depth: time.Second, delay: 70 * time.Millisecond}, 300*time.Millisecond)
	sent, _ := flow.run(modelLink{capacity: 2 * testCeiling, depth: time.Second, loss: 0.1, delay: 270 * time.Millisecond}, 2*time.Second)
	require.Greater(t, sent, 0.8*testCeiling)
}

func TestAStallOnAQuietPathDoesNotCutItToTheLittleThatWasSent(t *testing.T) {
	var m meter
	var reported time.Time
	p, now := newPath(true), time.Unix(1, 0)
	for counter := range uint64(200) {
		if counter%20 == 0 {
			now = now.Add(8 * time.Millisecond)
		}
		now = now.Add(6 * time.Microsecond)
		if m.count(counter, shardHeader{kind: frameShard, envelope: envelope{id: uint32(counter / 20)}}, BasePacketSize, now); due(&reported, now, reportDelay) {
			p.observe(m.tally, 70*time.Millisecond, now, testCeiling)
		}
	}
	m.count(300, shardHeader{kind: frameProbe}, 0, now)
	p.observe(m.tally, time.Second, now, testCeiling)
	now = now.Add(standing)
	m.count(400, shardHeader{kind: frameProbe}, 0, now)
	p.observe(m.tally, time.Second, now, testCeiling)
	require.InEpsilon(t, backOff*testCeiling, p.rate(now, testCeiling), 0.1)
}

func TestABurstOfLossRaisesNoParity(t *testing.T) {
	var m meter
	p, now := newPath(false), time.Unix(1, 0)
	for counter := range uint64(1000) {
		if counter >= 300 && counter < 340 {
			continue
		}
		if m.count(counter, shardHeader{kind: frameShard}, BasePacketSize, now); counter%200 == 0 {
			p.observe(m.tally, time.Millisecond, now, testCeiling)
		}
	}
	require.Zero(t, p.loss())
}

func TestAQuietPeerIsTakenToLoseWhatItsRegionDoes(t *testing.T) {
	onWire(t, 20*time.Millisecond, func(t *testing.T, w *wire) {
		busy := w.ends[0].peer(1).Peer
		w.ends[0].region = busy.Region + 2 // so that new peers are far
		w.ends[0].SetPeers([]Peer{busy, {ID: 2, Region: busy.Region}, {ID: 3, Region: busy.Region + 1}})
		for range 3 * lossPriorWeight {
			w.ends[1].Send(0, Calls, []byte{1})
			time.Sleep(10 * time.Millisecond)
		}
		settle()
		require.InDelta(t, farLossPrior/4, w.ends[0].peer(2).inboundLoss(), 0.001)
		require.InDelta(t, farLossPrior, w.ends[0].peer(3).inboundLoss(), 0.001)
	})
}

// The reports of a relay that wakes, or those that it reads as it wakes, all come together.
func TestAPauseAtEitherEndIsNoQueue(t *testing.T) {
	p, now := newPath(true), time.Unix(1, 0)
	var total tally
	for _, late := range []int{0, 0, 150, 140, 130, 0, 0, 200, 0} {
		if late == 0 {
			now = now.Add(reportDelay)
		}
		total.Sent, total.Received, total.Bytes, total.Busy = total.Sent+50, total.Received+50, total.Bytes+64_000, total.Busy+20_000
		p.observe(total, time.Duration(70+late)*time.Millisecond, now, testCeiling)
	}
	require.InEpsilon(t, testCeiling, p.rate(now, testCeiling), 0.01)
}

func TestAQueueThatStandsCutsTheRateThoughNothingIsLost(t *testing.T) {
	p, now := newPath(true), time.Unix(1, 0)
	var total tally
	for _, late := range []int{0, 0, 150, 150, 150, 150} {
		now = now.Add(reportDelay)
		total.Sent, total.Received = total.Sent+50, total.Received+50
		p.observe(total, time.Duration(70+late)*time.Millisecond, now, testCeiling)
	}
	require.InEpsilon(t, backOff*testCeiling, p.rate(now, testCeiling), 0.01)
}
