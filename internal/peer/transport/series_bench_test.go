package transport_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/peer/transport/transporttest"
)

// linked starts relays 0 and 1, in one region with nothing between them if link is zero.
func linked(tb testing.TB, link shaper.Link) (*transporttest.Network, chan []byte) {
	near := link == shaper.Link{}
	regions := []roster.Region{0, 1}
	if near {
		regions[1] = 0
	}
	n := transporttest.New(tb, link, regions...)
	for id := range roster.RelayID(2) {
		n.Configs[id].BulkBitsPerSecond = 500e6
		if near {
			n.Configs[id].Peers[id].Address = n.Configs[id].Listen
		}
	}
	n.Reopen(0)
	n.Reopen(1)
	inbox := listen(n.Relays[1])
	n.Start(0)
	n.Start(1)
	sendBulk(n.Relays[0], 1, nil, transport.Urgent)
	next(tb, inbox)
	return n, inbox
}

// BenchmarkSeries forwards a payload in chunks as they would arrive at 500 Mbit/s, and then rests.
// The CPU is that of both ends, and of the shaper between regions.
func BenchmarkSeries(b *testing.B) {
	const byteTime, rest = 16 * time.Nanosecond, 30 * time.Millisecond
	for _, loss := range []float64{0, 0.005, 0.03} {
		for _, series := range []struct{ chunks, size int }{{1, 20_000}, {48, 32_000}, {12, 128_000}} {
			b.Run(fmt.Sprintf("loss=%g/%dx%dKB", loss, series.chunks, series.size/1000), func(b *testing.B) {
				link := shaper.Link{Loss: loss}
				if loss > 0 {
					link.Delay = 40 * time.Millisecond
				}
				n, inbox := linked(b, link)
				chunk, cpu := randomBytes(series.size), cpuTime(b)
				var times []time.Duration
				for b.Loop() {
					start := time.Now()
					for i := range series.chunks {
						time.Sleep(time.Until(start.Add(time.Duration(i*series.size) * byteTime)))
						sendBulk(n.Relays[0], 1, chunk, transport.Urgent)
					}
					for range series.chunks {
						next(b, inbox)
					}
					times = append(times, time.Since(start)-link.Delay)
					time.Sleep(rest)
				}
				sender, receiver, ops := n.Relays[0].Stats(), n.Relays[1].Stats(), float64(b.N)
				require.Zero(b, sender.BulkDropped)
				slices.Sort(times)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/ops, "cpu-µs")
				b.ReportMetric(times[len(times)/2].Seconds()*1e3, "ms-past-link")
				b.ReportMetric(float64(sender.BytesSent)/ops/float64(series.chunks*series.size), "bytes/byte")
				b.ReportMetric(float64(receiver.BulkPacketsSent+receiver.ControlPacketsSent)/ops, "packets-back")
				b.ReportMetric(float64(sender.BulkRepairs)/ops, "repairs")
			})
		}
	}
}

// BenchmarkPoll is a small question and its answer between two idle relays of one region.
func BenchmarkPoll(b *testing.B) {
	n := transporttest.New(b, shaper.Link{}, 0, 0)
	peers := n.Configs[0].Peers
	for id := range peers {
		peers[id].Address = n.Configs[id].Listen
	}
	asker, answerer, msg := n.Relays[0], n.Relays[1], randomBytes(300)
	answerer.Handle(transport.Protocol, func(from roster.RelayID, msg []byte) { answerer.Send(from, transport.Protocol, msg) })
	for id, relay := range n.Relays {
		relay.SetPeers(peers)
		n.Start(roster.RelayID(id))
	}
	b.ReportAllocs()
	cpu := cpuTime(b)
	for b.Loop() {
		asker.Gather(func() { asker.Send(1, transport.Protocol, msg) })
		time.Sleep(time.Millisecond)
	}
	b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs")
}
