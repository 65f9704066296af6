package report_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
)

func build(records ...history.Record) *report.Report {
	h := ht.Healthy()
	h.Add(records...)
	return report.Build(h)
}

func TestHealthyFigures(t *testing.T) {
	r := build()
	require.Equal(t, report.Latency{N: 3, P50: 120, P90: 120, P99: 120, Max: 120}, r.BidToEverywhere.Latency)
	require.Equal(t, 1, r.BidToEverywhere.FinalWinners.N)
	require.Equal(t, 1, r.BidToEverywhere.ByEntryRegion["b"].N)
	require.Equal(t, report.Latency{N: 4, P50: 150, P90: 150, P99: 150, Max: 150}, r.BidAnswer)
	require.Equal(t, report.Latency{N: 3, P50: 2, P90: 2, P99: 2, Max: 2}, r.GetHeader)
	require.Equal(t, report.Latency{N: 1, P50: 550, P90: 550, P99: 550, Max: 550}, r.GetPayload)
	require.Equal(t, report.Latency{N: 1, P50: 150, P90: 150, P99: 150, Max: 150}, r.Publish)
	require.Equal(t, new(1.0), r.Agreement.InBurst)
	require.Nil(t, r.Agreement.NoDate)
	require.Equal(t, new(1.0), r.ValueShare.Mean)
	require.False(t, r.Void)
	require.NoError(t, r.Err())
	require.NotContains(t, r.String(), "MISS")
}

func TestBidThatMissesARelay(t *testing.T) {
	stranded := []history.Record{
		ht.Bid(ht.Call("a", 1000, 1150, history.OK), 40),
		history.Top{Relay: "a", At: ht.At(1100), Key: ht.Key, Rank: ht.Rank(40)},
		history.Top{Relay: "b", At: ht.At(1200), Key: ht.Key, Rank: ht.Rank(40)},
	}
	r := build(stranded...)
	require.Equal(t, report.Latency{N: 4, P50: 120, P90: 12000, P99: 12000, Max: 12000, Misses: 1}, r.BidToEverywhere.Latency)
	require.Equal(t, 1, r.BidToEverywhere.FinalWinners.Misses)
	require.Equal(t, "c", r.BidToEverywhere.Slowest[0].LastRelay)
	require.Contains(t, r.String(), "never")

	down := build(append(stranded, ht.Fault(history.Kill, 1050, 5000, "c"))...).BidToEverywhere
	require.Equal(t, report.Latency{N: 4, P50: 120, P90: 200, P99: 200, Max: 200}, down.Latency)

	reorged := build(append(stranded, ht.Event(history.Abandoned, "c", 1100))...).BidToEverywhere
	require.Equal(t, 3, reorged.N)
	require.Equal(t, 1, reorged.Abandoned)
}

func TestRelaysThatNobodyWatchedAreNotMisses(t *testing.T) {
	h := &history.History{Run: ht.Healthy().Run}
	h.Add(
		ht.Bid(ht.Call("a", 1000, 1150, history.OK), 40),
		history.Top{Relay: "a", At: ht.At(1100), Key: ht.Key, Rank: ht.Rank(40)},
	)
	require.Equal(t, report.Latency{N: 1, P50: 100, P90: 100, P99: 100, Max: 100}, report.Build(h).BidToEverywhere.Latency)

	h.Add(ht.Ask(ht.Call("b", 1200, 1201, history.NoBid), history.Probe, 0))
	require.Equal(t, 1, report.Build(h).BidToEverywhere.Misses)
}

func TestDissentAndRefusalsSpoilRounds(t *testing.T) {
	inRound := func(round int, relay string, outcome history.Outcome, value uint8) history.Ask {
		ask := ht.Ask(ht.Call(relay, -20, -19, outcome), history.NoDate, value)
		ask.Round = round
		return ask
	}
	r := build(
		inRound(1, "a", history.OK, 30), inRound(1, "b", history.OK, 30),
		inRound(2, "a", history.OK, 30), inRound(2, "b", history.OK, 20),
		inRound(3, "a", history.OK, 30), inRound(3, "b", history.Outcome(auction.Unavailable), 0),
	)
	require.InDelta(t, 1.0/3, *r.Agreement.NoDate, 1e-9)
	require.InDelta(t, 2.0/3, *r.ValueShare.Min, 1e-9)
	require.Equal(t, 1, r.Refusals.Refused)
	require.Equal(t, 1, r.GetHeader.Misses)
}

func TestEveryRefusalIsCountedWithItsExcuse(t *testing.T) {
	const unavailable = history.Outcome(auction.Unavailable)
	r := build(
		ht.Fault(history.Kill, 1000, 1500, "c"),
		ht.Ask(ht.Call("a", 900, 901, unavailable), history.Probe, 0),
		ht.Ask(ht.Call("c", 1200, 1201, history.NoAnswer), history.Probe, 0),
		ht.Ask(ht.Call("c", 1600, 1601, unavailable), history.Probe, 0),
		ht.Ask(ht.Call("b", 5000, 5001, unavailable), history.Probe, 0),
		ht.Bid(ht.Call("c", 1600, 1601, unavailable), 6),
		history.Delivery{Call: ht.Call("c", 1600, 1601, unavailable), Block: ht.Block(30)},
		history.ReadBack{Call: ht.Call("c", 1600, 1601, unavailable), Slot: ht.Slot},
	).Refusals
	once := func(request string, outcome history.Outcome, excuse evidence.Excuse) report.RefusalCount {
		return report.RefusalCount{Refusal: report.Refusal{Request: request, Outcome: outcome, Excuse: excuse}, Count: 1}
	}
	require.Equal(t, []report.RefusalCount{
		once("header", unavailable, evidence.NoExcuse),
		once("bid", unavailable, evidence.NoQuorum),
		once("header", history.NoAnswer, evidence.NoQuorum),
		once("header", unavailable, evidence.NoQuorum),
		once("read-back", unavailable, evidence.NoQuorum),
		once("signed block", unavailable, evidence.NoQuorum),
		once("header", unavailable, evidence.TooLate),
	}, r.All)
	require.Equal(t, 7, r.Total)
	require.Equal(t, 6, r.Excused)
	require.Equal(t, "Requests refused or unanswered: 1 (NO KNOWN CAUSE), 5 (the relay was down, starting or cut off), 1 (too late in the slot).", r.Summary())
}

func TestLateGeneratorVoidsTheRun(t *testing.T) {
	late := ht.Bid(ht.Call("a", -600, -599, history.Outbid), 6)
	late.Due = ht.At(-900)
	r := build(late)
	require.True(t, r.Void)
	require.InDelta(t, 301, r.BidAnswer.Max, 0)
	require.Zero(t, r.Violations)
	for _, text := range []string{r.String(), r.Summary()} {
		require.Regexp(t, "^The machine was too busy", text)
		require.NotContains(t, text, "PASS")
	}
}

func TestCostsSpanARestart(t *testing.T) {
	r := build(
		history.Sample{Relay: "a", At: ht.At(-500), GossipPackets: 1000, CrossRegionBytes: 100, CPUSeconds: 1},
		history.Sample{Relay: "a", At: ht.At(0), GossipPackets: 2000, CrossRegionBytes: 300, CPUSeconds: 2, PeakMemoryBytes: 9, Sessions: 7},
		history.Sample{Relay: "a", At: ht.At(9000), GossipPackets: 10, CrossRegionBytes: 50, CPUSeconds: 0.5, PeakMemoryBytes: 4, Sessions: 2},
		history.Sample{Relay: "b", At: ht.At(-500)},
		history.Sample{Relay: "b", At: ht.At(0), GossipPackets: 500},
	)
	require.Equal(t, new(1500.0), r.GossipRate)
	require.Equal(t, new(2000.0), r.BusiestGossipRate)
	require.Equal(t, new(250.0), r.CrossRegionBytes)
	require.Equal(t, new(9.0), r.PeakMemory)
	require.Equal(t, new(7.0), r.Voters.Sessions)
	require.Equal(t, new(1500.0), r.CPUPerBid)
}

func TestStartingAndIdlingCostNoSlot(t *testing.T) {
	spent := func(ms int, seconds float64) history.Sample {
		return history.Sample{Relay: "a", At: ht.At(ms), CPUSeconds: seconds, CrossRegionBytes: uint64(1000 * seconds)}
	}
	r := build(spent(-40000, 0), spent(-12000, 1.5), spent(-10500, 2), spent(-500, 2.25), spent(0, 2.75), spent(1500, 3), spent(11500, 3.5))
	require.Equal(t, new(1000.0), r.Voters.CPUPerSlot)
	require.Equal(t, new(1000.0), r.CrossRegionBytes)
	require.Equal(t, new(250.0), r.CPUPerBid)
}

func TestReadingBackCostsNoSlotButCountsTowardPeaks(t *testing.T) {
	r := build(
		history.Sample{Relay: "a", At: ht.At(-500), CrossRegionBytes: 100},
		history.Sample{Relay: "a", At: ht.At(2000), CrossRegionBytes: 300, AfterLastSlot: true},
		history.Sample{Relay: "a", At: ht.At(9000), CrossRegionBytes: 900, PeakMemoryBytes: 9},
	)
	require.Equal(t, new(200.0), r.CrossRegionBytes)
	require.Equal(t, new(9.0), r.PeakMemory)
}

func TestFileHasTheDocumentedFields(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	r := build(ht.Ask(ht.Call("a", 900, 901, history.NoBid), history.Probe, 0))
	require.Error(t, r.Err())
	require.NoError(t, r.WriteFile(path))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(text, &fields))

	require.EqualValues(t, 1, fields["violations"])
	for _, name := range []string{"bid_to_everywhere_ms", "bid_answer_ms", "get_header_ms", "get_payload_ms", "publish_ms"} {
		for _, figure := range []string{"n", "p50", "p99", "max"} {
			require.Contains(t, fields[name], figure)
		}
	}
	require.Subset(t, fields["agreement"], map[string]any{"in_burst": 1.0, "settled": 1.0})
	for _, name := range []string{"gossip_packets_per_relay_per_s", "cross_region_bytes_per_slot", "peak_relay_memory_bytes"} {
		require.Contains(t, fields, name)
	}
}

func TestSlotLine(t *testing.T) {
	require.Equal(t,
		"slot 10: 4 bids, 3 saved | everywhere p50 120 ms, p99 120 ms | agreed 100% | 0.00000 ETH delivered by b in 550 ms",
		report.SlotLine(ht.Healthy(), ht.Slot))
	require.Equal(t, "slot 11: 0 bids, 0 saved | no block signed", report.SlotLine(ht.Healthy(), ht.Slot+1))
}

// BenchmarkBuild judges and sums up 1.5 million bids over 300 slots, each with a fault.
func BenchmarkBuild(b *testing.B) {
	h := ht.Healthy()
	for slot := range 300 {
		start := slot * 12000
		h.Add(ht.Fault(history.Freeze, start+2000, start+3000, "a"))
		for i := range 5000 {
			bid := ht.Bid(ht.Call("a", start-500+i/10, start-400+i/10, history.Outbid), 1)
			bid.Slot += uint64(slot)
			bid.BlockHash[2], bid.BlockHash[3] = byte(i), byte(i>>8)
			h.Add(bid)
		}
	}
	for b.Loop() {
		report.Build(h)
	}
}

func TestTargetsFollowTheWorkload(t *testing.T) {
	limit := func(workload history.Workload, hardware history.Hardware, records ...history.Record) float64 {
		h := ht.Healthy()
		h.Run.Targets, h.Run.Hardware = workload, &hardware
		h.Add(records...)
		return report.Build(h).Targets[0].Limit
	}
	require.Empty(t, build().Targets)
	require.Equal(t, []float64{200, 170, 200, 320, 240, 245, 300, 200}, []float64{
		limit(history.Headline, history.Hardware{}),
		limit(history.Headline, history.Hardware{OneMachine: true}),
		limit(history.Headline, history.Hardware{OneMachine: true, InterfaceMbit: 500}),
		limit(history.Worst, history.Hardware{}),
		limit(history.Mixed, history.Hardware{}),
		limit(history.Headline, history.Hardware{SimulatorDelay: 100 * time.Millisecond}),
		limit(history.Headline, history.Hardware{}, ht.Fault(history.Kill, 0, 100, "a")),
		limit(history.Headline, history.Hardware{}, ht.Fault(history.Kill, -90_000, -80_000, "a")),
	})

	h := ht.Healthy()
	h.Run.Targets = history.Worst
	require.Contains(t, report.Build(h).Summary(), "targets for the worst case")
	require.NotContains(t, report.Build(h).String(), "MISS")
	h.Add(ht.Bid(ht.Call("a", 1000, 1150, history.OK), 40))
	require.Contains(t, report.Build(h).String(), "MISS")
}

func TestABetterBidLowersTheRoofline(t *testing.T) {
	h := ht.Healthy()
	h.Run.Hardware = &history.Hardware{InterfaceMbit: 8}
	whole := ht.Bid(ht.Call("a", -310, -100, history.Outbid), 25)
	whole.WholeBody, whole.Client, whole.Bytes, whole.NewBlobs = true, "ssz", 50_000, 1
	h.Add(whole)
	r := report.Build(h)
	// Alone it would take 51 ms, but a bid of 30 wei with no new bytes follows 10 ms later.
	require.InDelta(t, 11, r.BidToEverywhere.ByClient["ssz"].Roofline.Max, 0)
	require.InDelta(t, 1, r.BidToEverywhere.ByClient["header-first"].Roofline.Max, 0)

	r.ListSlowest(1)
	require.Equal(t, []report.SlowBid{{
		Slot: ht.Slot, InSlot: -310, Relay: "a", Builder: whole.Builder, Client: "ssz", Bytes: 50_000, NewBlobs: 1, Outcome: history.Outbid,
		Answered: 210, First: new(110.0), Took: new(130.0), Roofline: new(11.0), LastRelay: "c",
	}}, r.BidToEverywhere.Slowest)
}
