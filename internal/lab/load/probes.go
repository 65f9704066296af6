package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const (
	// settleTime is how long after the last answer all relays must agree.
	settleTime = 400 * time.Millisecond
	// othersAnsweredBy stands in for the last answer that other processes get.
	othersAnsweredBy = 500 * time.Millisecond
	// warmAhead is how long before a burst the probes' connections are opened.
	warmAhead       = 300 * time.Millisecond
	warmConnections = 2
)

// burstKinds is the cycle of rounds in a burst.
var burstKinds = []history.AskKind{history.SameDate, history.NoDate, history.SameDate, history.Apart1ms, history.SameDate, history.Apart5ms}

// spreads is how much later every second relay is asked.
var spreads = map[history.AskKind]time.Duration{history.Apart1ms: time.Millisecond, history.Apart5ms: 5 * time.Millisecond}

// aroundReorg is when, from a reorg, each of the slot's parents is asked for.
var aroundReorg = []time.Duration{-50 * time.Millisecond, 120 * time.Millisecond, 520 * time.Millisecond}

// round is one question put to all probed relays.
type round struct {
	kind   history.AskKind
	number int
	at     time.Time
	// parent is nil for whichever the proposer would ask for at the time.
	parent *eth.Attributes
	// mixed asks each relay in another of the proposers' forms, for one moment.
	mixed bool
}

// prober asks relays for headers, from inside their regions.
type prober struct {
	config *Config
	chain  Chain
	client *relayClient
	relays []int
}

// probedRelays returns this process's part of the sample of relays that is
// observed for the whole run.
func probedRelays(config *Config) (probed []int) {
	if config.Shard != 0 {
		return nil
	}
	rng := traffic.Rand(config.Seed, "probed", 0)
	for _, members := range traffic.ByRegion(config.Relays) {
		for _, i := range rng.Perm(len(members))[:min(len(members), config.Traffic.Probes.RelaysPerRegion)] {
			if config.near(members[i]) {
				probed = append(probed, members[i])
			}
		}
	}
	slices.Sort(probed)
	return probed
}

// run asks a slot's rounds. The last waits to hear whether the bidding has settled.
func (p *prober) run(ctx context.Context, slot auction.Slot, settled <-chan bool) {
	start := p.chain.Network().SlotStart(slot)
	burstStart, burstEnd := p.config.burst(slot)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { p.warm(ctx, start.Add(burstStart-warmAhead)) })
	for _, r := range slices.Concat(p.plannedRounds(slot), p.reorgRounds(slot)) {
		// Slots start whether or not this process is ready. It skips what it missed.
		if time.Now().Before(r.at) {
			tasks.Go(func() { p.ask(ctx, slot, r) })
		}
	}

	if !<-settled {
		return
	}
	lastAnswer := start.Add(burstEnd)
	if p.config.Region != "" || p.config.Shards > 1 {
		lastAnswer = lastAnswer.Add(othersAnsweredBy)
	}
	lastAnswer = latest(lastAnswer, time.Now())
	// The parent is fixed here, as the chain may move on during the wait.
	p.ask(ctx, slot, round{kind: history.Settled, at: lastAnswer.Add(settleTime), parent: p.chain.proposerOn(slot, lastAnswer)})
}

// plannedRounds follow from the seed alone, so all regions ask together.
func (p *prober) plannedRounds(slot auction.Slot) (rounds []round) {
	settings := &p.config.Traffic
	rng := traffic.Rand(p.config.Seed, "rounds", uint64(slot))
	start := p.chain.Network().SlotStart(slot)
	burstStart, burstEnd := p.config.burst(slot)
	for i := range settings.Probes.BurstRounds {
		share := (burstEnd - burstStart) / time.Duration(settings.Probes.BurstRounds)
		offset := burstStart + time.Duration(i)*share + traffic.Between(rng, 0, share)
		// Each slot starts at another place in the cycle, or a kind would always fall at one point of the burst.
		kind := burstKinds[(uint64(slot)+uint64(i))%uint64(len(burstKinds))]
		rounds = append(rounds, round{kind: kind, number: i, at: start.Add(offset.Truncate(time.Millisecond))})
	}
	for i := range settings.Probes.QuietRounds {
		steady := min(settings.Steady.Duration(), p.chain.Network().SlotDuration*2/3)
		rounds = append(rounds, round{kind: history.Probe, number: i, at: start.Add(traffic.Between(rng, burstStart-steady, burstStart))})
	}
	if len(settings.Proposer.Forms) > 0 && p.chain.Network().InGloas(slot) {
		at := start.Add(traffic.Between(rng, burstStart, burstEnd).Truncate(time.Millisecond))
		rounds = append(rounds, round{kind: history.SameDate, number: settings.Probes.BurstRounds, at: at, mixed: true})
	}
	return rounds
}

// reorgRounds ask for both sides of each reorg that is known ahead.
func (p *prober) reorgRounds(slot auction.Slot) (rounds []round) {
	parents := p.chain.parents(slot)
	var moments []time.Time
	for _, parent := range parents {
		for _, flip := range parent.Flips {
			for _, offset := range aroundReorg {
				moments = append(moments, flip.Add(offset))
			}
		}
	}
	slices.SortFunc(moments, time.Time.Compare)
	for i, at := range slices.CompactFunc(moments, time.Time.Equal) {
		for _, parent := range parents {
			if at.After(parent.Announced) {
				rounds = append(rounds, round{kind: history.Probe, number: p.config.Traffic.Probes.QuietRounds + i, at: at, parent: parent.Attributes})
			}
		}
	}
	return rounds
}

func (p *prober) warm(ctx context.Context, at time.Time) {
	if !wait.Until(ctx, at) {
		return
	}
	var tasks sync.WaitGroup
	for _, relay := range slices.Repeat(p.relays, warmConnections) {
		tasks.Go(func() { p.client.ping(ctx, p.config.Relays[relay], at) })
	}
	tasks.Wait()
}

func (p *prober) ask(ctx context.Context, slot auction.Slot, r round) {
	if p.chain.Network().InIzar(slot) {
		return // no proposer can ask a relay
	}
	begins := r.at
	if r.mixed {
		begins = begins.Add(-waitingOf(traffic.AskStream).lead())
	}
	if !wait.Until(ctx, begins) {
		return
	}
	if r.parent == nil {
		if r.parent = p.chain.proposerOn(slot, begins); r.parent == nil {
			return
		}
	}
	replies := make([]*headerReply, len(p.relays))
	var tasks sync.WaitGroup
	for i, relay := range p.relays {
		tasks.Go(func() {
			request := headerRequest{relay: p.config.Relays[relay], parent: r.parent, kind: r.kind, round: r.number}
			request.due = r.at.Add(time.Duration(relay%2) * spreads[r.kind])
			request.dated = r.kind == history.SameDate || spreads[r.kind] > 0
			if form := p.config.Traffic.Proposer.AskingIn(slot + auction.Slot(relay)); r.mixed && form != traffic.AskGossip {
				request.form = usable(form, p.chain.Network(), slot, r.at)
			}
			if !wait.Until(ctx, request.leaves()) {
				return
			}
			if r.kind == history.NoDate {
				// Dated rounds go alone, so that the pings cannot spoil their agreement.
				tasks.Go(func() { p.config.Recorder.Record(p.client.ping(ctx, request.relay, request.due)) })
			}
			replies[i] = p.client.getHeader(ctx, request)
		})
	}
	tasks.Wait()

	// Checking a signature for each relay is heavy work, so it too keeps out of bursts.
	waitForCalm(ctx, p.chain.Network(), p.config, 0)
	for _, reply := range replies {
		if reply != nil {
			reply.checkAndRecord(p.chain, p.config.Recorder)
		}
	}
}
