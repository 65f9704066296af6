package load

import (
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

const (
	bidsPerSlot = 20
	testSlot    = 2 // the first that can have a reorg
)

// smallRun is one slot of a few small bids. The proposer asks well after the last.
func smallRun(t *testing.T, down map[int]bool, events ...chain.Event) (Config, *chain.Plan) {
	t.Helper()
	script := chain.Script{SlotLength: tomlfile.Duration{Duration: 3 * time.Second}, Events: events}
	plan, err := chain.NewPlan(script, 1, time.Now().Add(time.Second))
	require.NoError(t, err)
	settings := traffic.Kestrel()
	settings.Builders, settings.SameBidShare, settings.SteadyRate, settings.BurstRate = 4, 0, 0, 2*bidsPerSlot
	settings.BurstEnd, settings.Blobs, settings.SharedBytes = 0, 0, 20_000
	settings.Proposer = traffic.Proposer{AskFrom: 900, AskTo: 900}
	settings.Probes.BurstRounds, settings.Probes.QuietRounds = 2, 0
	return Config{Traffic: settings, Seed: 1, FirstSlot: testSlot, Slots: 1, Relays: startFakeNetwork(t, plan, 3, down), Recorder: history.InMemory()}, plan
}

func runOn(t *testing.T, config Config, on Chain) error {
	prepared, err := Prepare(t.Context(), config, eth.Fulu)
	if err != nil {
		return err
	}
	return prepared.Run(t.Context(), on)
}

func play(t *testing.T, config Config, plan *chain.Plan) *history.History {
	t.Helper()
	require.NoError(t, runOn(t, config, Scripted(plan)))
	return config.Recorder.History()
}

func requireAllAnswered(t *testing.T, h *history.History) {
	t.Helper()
	require.Len(t, h.Bids, bidsPerSlot)
	for _, bid := range h.Bids {
		require.Contains(t, []history.Outcome{history.OK, history.Outbid}, bid.Outcome, bid.Detail)
		require.GreaterOrEqual(t, bid.Sent, bid.Due)
	}
}

func TestSlotFromBidsToReadBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		config, plan := smallRun(t, nil)
		config.Traffic.WholeBodyShare = 0.5
		config.Traffic.Encodings = []traffic.Encoding{traffic.SSZ, traffic.JSON, traffic.SSZGzip, traffic.JSONGzip}
		var acks atomic.Int64
		var servedBy, enteredAt string
		config.Hooks.OnAck = func(auction.Slot, int) { acks.Add(1) }
		config.Hooks.OnHeader = func(_ auction.Slot, serving, entry int) {
			servedBy, enteredAt = config.Relays[serving].Name, config.Relays[entry].Name
		}
		h := play(t, config, plan)

		requireAllAnswered(t, h)
		require.NotEmpty(t, h.Tops)
		require.Equal(t, servedBy, h.Signings[0].Relay)
		require.Equal(t, history.OK, h.Deliveries[0].Outcome, h.Deliveries[0].Detail)
		require.Equal(t, h.Signings[0].BlockHash, h.Deliveries[0].Returned)

		bids := map[history.Hash]*history.Bid{}
		for _, bid := range h.Bids {
			bids[bid.BlockHash] = bid
		}
		require.Equal(t, enteredAt, bids[h.Signings[0].BlockHash].Relay)
		require.NotZero(t, h.Deliveries[0].Content)
		require.Equal(t, bids[h.Signings[0].BlockHash].Content, h.Deliveries[0].Content)
		reads := slices.DeleteFunc(slices.Clone(h.ReadBacks), func(read *history.ReadBack) bool { return read.Stranger })
		require.Less(t, len(reads), len(h.ReadBacks))
		require.Len(t, reads, int(acks.Load()))
		for _, read := range reads {
			require.NotZero(t, read.Digest, read.Detail)
			require.Equal(t, bids[read.BlockHash].Digest, read.Digest)
			require.NotEqual(t, bids[read.BlockHash].Relay, read.Relay)
		}
	})
}

func TestWholeBodiesCanGoThroughGateways(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		config, plan := smallRun(t, nil)
		config.Traffic.WholeBodyShare, config.Traffic.Gateway = 1, true
		h := play(t, config, plan)

		requireAllAnswered(t, h)
		require.Equal(t, "ssz by gateway", h.Bids[0].Client)
		require.Equal(t, history.OK, h.Deliveries[0].Outcome, h.Deliveries[0].Detail)
		require.NotZero(t, gatewayLogins.Load())
	})
}

func TestFarTwinsPayForTheLinks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const link = 70 * time.Millisecond
		config, plan := smallRun(t, nil)
		config.Traffic.BigShare, config.Traffic.SameBidShare, config.Traffic.FarTwins, config.Traffic.WholeBodyShare = 1, 1, true, 0.3
		config.Delay = func(string, string) time.Duration { return link }
		h := play(t, config, plan)

		require.Len(t, h.Bids, 3*bidsPerSlot)
		near := map[history.Hash]int{}
		for _, bid := range h.Bids {
			require.Contains(t, []history.Outcome{history.OK, history.Outbid}, bid.Outcome, bid.Detail)
			require.Equal(t, bid.Due, bid.Sent)
			if bid.Answered.Sub(bid.Sent) < 2*link {
				near[bid.BlockHash]++
			}
		}
		require.Equal(t, slices.Repeat([]int{1}, bidsPerSlot), slices.Collect(maps.Values(near)))
	})
}

func TestOnlyBidsWithinRetentionAreReadBack(t *testing.T) {
	for retention, kept := range map[time.Duration]bool{time.Millisecond: false, time.Hour: true} {
		bubble.Run(t, retention.String(), func(t *testing.T) {
			config, plan := smallRun(t, nil)
			config.Retention = retention
			h := play(t, config, plan)

			requireAllAnswered(t, h)
			require.Equal(t, kept, len(h.ReadBacks) > 0)
		})
	}
}

func TestProposerGetsPastRelaysThatAreDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		config, plan := smallRun(t, map[int]bool{0: true, 1: true})
		config.Traffic.Proposer.JSONShare, config.Traffic.Proposer.SignTwiceShare = 1, 1
		h := play(t, config, plan)

		require.Len(t, h.Bids, bidsPerSlot)
		require.Len(t, h.Signings, 2)
		require.NotEqual(t, h.Signings[0].Root, h.Signings[1].Root)
		outcomes := map[history.Outcome]bool{}
		for _, delivery := range h.Deliveries {
			outcomes[delivery.Outcome] = true
		}
		require.Equal(t, map[history.Outcome]bool{history.OK: true, history.Outcome(auction.Unavailable): true}, outcomes)
	})
}

func TestAbandonedParentHoldsTheHighestBid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		config, plan := smallRun(t, nil, chain.Event{Kind: chain.Reorg, Slot: testSlot, At: tomlfile.Duration{Duration: -250 * time.Millisecond}})
		h := play(t, config, plan)

		requireAllAnswered(t, h)
		best := map[history.Key]float64{}
		for _, bid := range h.Bids {
			best[bid.Key] = max(best[bid.Key], bid.Value.Float())
		}
		parents := plan.Slot(testSlot).Parents
		require.Len(t, best, 2)
		require.Greater(t, best[keyRecord(parents[0].Key())], best[keyRecord(parents[1].Key())])
		require.Equal(t, keyRecord(parents[1].Key()).Parent, h.Signings[0].Parent)
	})
}

func TestHostileBidsAreMarkedAndNeverSaved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		config, plan := smallRun(t, nil)
		config.Traffic.Hostile = traffic.Hostile{Stall: 1, Drip: 1, Corrupt: 1, Bids: 2}
		marks := map[string]int{}
		for _, bid := range play(t, config, plan).Bids {
			if marks[bid.Hostile+bid.Invalid]++; !bid.Honest() {
				require.NotEqual(t, history.OK, bid.Outcome)
				require.Equal(t, bid.Hostile != "", bid.Withheld)
			}
		}
		require.Equal(t, map[string]int{"": bidsPerSlot, "stall": 2, "drip": 2, "corrupt_payload": 2}, marks)
	})
}

func TestRegionsAndShardsSendEachBidOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		config, plan := smallRun(t, nil)
		config.Traffic.Proposer.V2Share = 1
		var processes errgroup.Group
		processes.Go(func() error { return Propose(t.Context(), config, Scripted(plan)) })
		for _, relay := range config.Relays {
			for shard := range 2 {
				part := config
				part.Region, part.Shard, part.Shards, part.NoProposer = relay.Region, shard, 2, true
				processes.Go(func() error { return runOn(t, part, Scripted(plan)) })
			}
		}
		require.NoError(t, processes.Wait())

		h := config.Recorder.History()
		requireAllAnswered(t, h)
		require.Equal(t, history.OK, h.Deliveries[0].Outcome)
		require.False(t, h.Deliveries[0].Reveal)
	})
}

func TestOutsideChainAndStandardEndpointsOnly(t *testing.T) {
	t.Parallel()
	config, plan := smallRun(t, nil)
	config.StandardOnly = true
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = chain.NewServer(plan, chain.ServerOptions{}).Serve(t.Context(), listener) }()
	followed, err := Follow(t.Context(), "http://"+listener.Addr().String(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, runOn(t, config, followed))

	h := config.Recorder.History()
	requireAllAnswered(t, h)
	for _, bid := range h.Bids {
		require.True(t, bid.WholeBody)
	}
	require.Empty(t, h.Tops)
	require.Empty(t, h.ReadBacks)
	require.Equal(t, history.OK, h.Deliveries[0].Outcome, h.Deliveries[0].Detail)
}
