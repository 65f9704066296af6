package transport_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/peer/transport/transporttest"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBulk counts the CPU of the sender, the shaper and the receiver together.
func BenchmarkBulk(b *testing.B) {
	for name, loss := range map[string]float64{"loss=0.5%": 0.005, "loss=3%": 0.03} {
		b.Run(name, func(b *testing.B) {
			n, inbox := pair(b, shaper.Link{Loss: loss})
			msg, before := randomBytes(1_500_000), cpuTime(b)
			b.SetBytes(int64(len(msg)))
			for b.Loop() {
				sendBulk(n.Relays[0], 1, msg, transport.Normal)
				next(b, inbox)
			}
			b.ReportMetric((cpuTime(b)-before).Seconds()*1e9/float64(b.N*len(msg)), "cpu-ms/MB")
		})
	}
}

// BenchmarkControlBesideBulk times small messages to a peer that is also getting bulk at the full rate.
func BenchmarkControlBesideBulk(b *testing.B) {
	n, payload := transporttest.New(b, shaper.Link{}, 0, 1), randomBytes(1_500_000)
	inbox := listen(n.Relays[1])
	sendPayload := func(roster.RelayID, []byte) {
		n.Relays[0].SendBulk(1, transport.Repair, [][]byte{payload}, transport.Urgent)
	}
	n.Relays[1].Handle(transport.Repair, sendPayload)
	n.Start(0)
	n.Start(1)
	for range 4 {
		sendPayload(0, nil)
	}
	var times []time.Duration
	for b.Loop() {
		start := time.Now()
		n.Relays[0].Send(1, transport.Payloads, payload[:200])
		next(b, inbox)
		times = append(times, time.Since(start))
		time.Sleep(300 * time.Microsecond)
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkBurst has each of 40 relays send 4,000 control packets and 7.5 MB a second. An op is 1 ms.
func BenchmarkBurst(b *testing.B) {
	const relays = 40
	regions := slices.Repeat([]roster.Region{0, 1, 2, 3, 4}, relays/5)
	n := transporttest.New(b, shaper.Link{Delay: 75 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.005}, regions...)
	for id, relay := range n.Relays {
		n.Start(roster.RelayID(id))
		for to := range roster.RelayID(relays) {
			relay.Send(to, transport.Protocol, nil)
		}
	}
	time.Sleep(time.Second) // for the handshakes
	payload, start, before, tick := randomBytes(300_000), time.Now(), cpuTime(b), 0
	for ; b.Loop(); tick++ {
		time.Sleep(time.Until(start.Add(time.Duration(tick) * time.Millisecond)))
		for from, relay := range n.Relays {
			for i := range 4 {
				relay.Send(roster.RelayID((from+1+(4*tick+i)%(relays-1))%relays), transport.Protocol, payload[:800])
			}
		}
		sendBulk(n.Relays[tick%relays], roster.RelayID((tick+1+tick/relays%(relays-1))%relays), payload, transport.Normal)
	}
	stats := n.Shaper.Stats()
	b.ReportMetric(float64(cpuTime(b)-before)/float64(time.Since(start)), "cores")
	b.ReportMetric(float64(stats.Packets)/time.Since(start).Seconds(), "packets/s")
	b.ReportMetric(float64(stats.LatenessP50.Microseconds()), "late-p50-µs")
	b.ReportMetric(float64(stats.LatenessP99.Microseconds()), "late-p99-µs")
	b.ReportMetric(float64(stats.Overflow), "overflow")
}

// BenchmarkRestart times how long a restarted relay takes to hear from 40 peers 150 ms away.
func BenchmarkRestart(b *testing.B) {
	regions := append([]roster.Region{0}, slices.Repeat([]roster.Region{1}, 40)...)
	n := transporttest.New(b, shaper.Link{Delay: 75 * time.Millisecond, Loss: 0.03}, regions...)
	for id := 1; id < len(regions); id++ {
		n.Start(roster.RelayID(id))
		n.Configs[0].Peers[id].Warm = true
	}
	for b.Loop() {
		n.Reopen(0)
		stop := n.Start(0)
		eventually(b, func() bool { return n.Relays[0].Stats().Handshakes == 40 })
		stop()
	}
}

// BenchmarkSharedCap has four relays keep a 200 Mbit/s link (25 MB/s) full between them.
func BenchmarkSharedCap(b *testing.B) {
	n := transporttest.New(b, shaper.Link{Delay: 75 * time.Millisecond, Loss: 0.005, BitsPerSecond: 200e6}, 0, 1, 1, 1, 1)
	payload, arrived := randomBytes(1_500_000), make(chan roster.RelayID, 64)
	n.Relays[0].Handle(transport.Payloads, func(from roster.RelayID, _ []byte) { arrived <- from })
	for id, relay := range n.Relays {
		n.Start(roster.RelayID(id))
		for range 3 {
			sendBulk(relay, 0, payload, transport.Normal)
		}
	}
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		sendBulk(n.Relays[next(b, arrived)], 0, payload, transport.Normal)
	}
	stats := n.Shaper.Stats()
	b.ReportMetric(100*float64(stats.Congested)/float64(stats.Packets), "dropped-%")
}
