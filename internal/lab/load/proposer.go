package load

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const (
	// headerPatience is how long the proposer waits for a relay before asking others too.
	headerPatience = 100 * time.Millisecond
	// secondHeaderAhead is how much earlier a proposer that signs twice gets its other header.
	secondHeaderAhead = 100 * time.Millisecond
	severalRelays     = 3
)

// AskTime returns when a slot's proposer asks for a header, from the start of the slot.
func AskTime(settings Traffic, seed uint64, slot auction.Slot) time.Duration {
	from := max((settings.BurstEnd + settings.Proposer.AskFrom).Duration(), 0)
	to := max((settings.BurstEnd + settings.Proposer.AskTo).Duration(), 0)
	return traffic.Between(traffic.Rand(seed, "ask", uint64(slot)), from, to).Truncate(time.Millisecond)
}

// proposer plays each slot's validator and its sidecar.
type proposer struct {
	config *Config
	chain  Chain
	client *relayClient
}

func newProposer(config *Config, chain Chain) *proposer {
	return &proposer{config: config, chain: chain, client: newRelayClient(chain.Network())}
}

// proposal is what the proposer does in one slot.
type proposal struct {
	*proposer
	slot auction.Slot
	// relays are in the order in which they are tried.
	relays []int

	several, v2, json        bool
	signTwice, invalid, late bool
	// chainOnly leaves relays to see a Gloas block on the chain.
	chainOnly bool

	// calls outlive the first success, so that each is recorded with its own answer.
	calls sync.WaitGroup
}

func (p *proposer) plan(slot auction.Slot) *proposal {
	rng, script := traffic.Rand(p.config.Seed, "proposer", uint64(slot)), &p.config.Traffic.Proposer
	chance := func(share float64) bool { return rng.Float64() < share }
	return &proposal{
		proposer: p, slot: slot,
		several: chance(script.SeveralShare), v2: chance(script.V2Share), json: chance(script.JSONShare),
		signTwice: chance(script.SignTwiceShare), invalid: chance(script.InvalidShare), late: chance(script.LateShare),
		chainOnly: p.config.Hooks.Gossip != nil && p.chain.Network().InGloas(slot) &&
			traffic.Rand(p.config.Seed, "chain only", uint64(slot)).Float64() < script.ChainOnlyShare,
		relays: slices.DeleteFunc(mixedOrder(rng, p.config.Relays), func(relay int) bool { return !p.config.near(relay) }),
	}
}

// hasTurn reports whether a slot's proposer sits in this process's region. The regions take turns.
func (p *proposer) hasTurn(slot auction.Slot) bool {
	regions := traffic.ByRegion(p.config.Relays)
	return p.config.near(regions[uint64(slot)%uint64(len(regions))][0])
}

// propose takes one slot from the header to the payload. EntryOf names a relay
// at which a block was submitted.
func (p *proposer) propose(ctx context.Context, slot auction.Slot, entryOf func(auction.Hash) int) {
	if p.chain.missed(slot) || !p.hasTurn(slot) {
		return
	}
	plan, network := p.plan(slot), p.chain.Network()
	defer plan.calls.Wait()
	plan.sendPreferences(ctx)
	askAt := network.SlotStart(slot).Add(AskTime(p.config.Traffic, p.config.Seed, slot))
	var other *headerReply
	if plan.signTwice {
		other, _ = plan.fetchHeader(ctx, askAt.Add(-secondHeaderAhead))
	}
	served, serving := plan.fetchHeader(ctx, askAt)
	if served == nil {
		return
	}
	if bid, inGloas := served.header.(ethtest.PayloadBid); inGloas && p.config.onlyStake(p.chain, slot) && bid.Counted(0) == 0 {
		p.config.Logger.Warn("the proposer builds its own block: it counts no execution payment", "slot", slot)
		return
	}
	if !isTestValidator(served.parent.ProposerIndex, served.parent.Proposer) {
		p.config.Logger.Warn("cannot sign: the slot's proposer does not use a test key", "slot", slot)
		return
	}
	if serving < 0 {
		plan.chainOnly = true // it knows of no relay
	} else if hook := p.config.Hooks.OnHeader; hook != nil {
		hook(slot, serving, entryOf(served.header.BlockHash()))
	}

	if !wait.Until(ctx, plan.sendTime()) {
		return
	}
	// Every other relay that is tried may be down.
	relays := movedLast(plan.relays[:min(len(plan.relays), maxTried-1)], serving)
	if plan.signTwice {
		second := plan.sign(cmp.Or(other, served), "second block")
		plan.calls.Go(func() { plan.deliver(ctx, second, movedLast(relays, relays[0])) })
	}
	plan.deliver(ctx, plan.sign(served, ""), relays)
}

// sendTime returns when to send the block for a header that has just been served.
func (p *proposal) sendTime() time.Time {
	settings, network := &p.config.Traffic, p.chain.Network()
	start, at := network.SlotStart(p.slot), time.Now().Add(settings.Proposer.Sign.Duration())
	late := network.AttestationsDue(p.slot) - network.LengthOf(p.slot)/24 // relays leave a block time to spread
	switch {
	case p.late:
		return latest(at, network.Midway(p.slot))
	case settings.Proposer.HoldBlock:
		return latest(at, start.Add(min(settings.BurstEnd.Duration()+settleTime, late*9/10)))
	default:
		return at
	}
}

// fetchHeader returns the first good header, or nil, and the relay that served it, or -1.
func (p *proposal) fetchHeader(ctx context.Context, at time.Time) (served *headerReply, serving int) {
	if p.chain.Network().InIzar(p.slot) { // its client lists no builder
		if wait.Until(ctx, at) {
			if parent := p.chain.proposerOn(p.slot, at); parent != nil {
				served = p.gossiped(parent)
			}
		}
		return served, -1
	}
	form := usable(p.config.Traffic.Proposer.AskingIn(p.slot), p.chain.Network(), p.slot, at)
	ahead := p.askAhead(ctx, form, at)
	if !wait.Until(ctx, at.Add(-warmAhead)) {
		return nil, -1
	}
	for _, relay := range p.relays[:min(len(p.relays), 1+severalRelays)] {
		p.calls.Go(func() { p.client.ping(ctx, p.config.Relays[relay], time.Now()) })
	}
	wait.Until(ctx, at)
	parent := p.chain.proposerOn(p.slot, at)
	if parent == nil || ctx.Err() != nil {
		return nil, -1
	}
	prompt := traffic.AskPlain
	if form.Delegates() {
		prompt = traffic.AskDelegated
	} else if form == traffic.AskGossip {
		if served = p.gossiped(parent); served != nil {
			return served, -1
		}
	}
	served, serving = firstSuccess(&p.calls, p.relays, 1, headerPatience, func(relay int) (h *headerReply, _ bool) {
		if relay == p.relays[0] {
			if h = <-ahead; h == nil {
				h = p.ask(ctx, relay, parent, prompt, at)
			}
		}
		if h == nil || h.parent != parent {
			h = p.ask(ctx, relay, parent, prompt, time.Now())
		}
		return h, h.header != nil || h.record.Outcome == history.NoBid
	})
	if served == nil || served.header == nil {
		return nil, -1
	}
	return served, serving
}

// sign makes the block for a served header, and records that it exists.
func (p *proposal) sign(served *headerReply, graffiti string) *signedBlock {
	network := p.chain.Network()
	record := history.Signing{Parent: history.Hash(served.parent.ParentHash), Relay: served.relay.Name}
	if p.invalid {
		graffiti, record.Invalid = chain.InvalidGraffiti+graffiti, "rejected_by_beacon_node"
	}
	block := newBlock(network, served, graffiti)
	record.Block = history.Block{Slot: uint64(p.slot), BlockHash: history.Hash(served.header.BlockHash()), Root: history.Hash(block.Root())}
	signed := &signedBlock{block: block, name: record.Block, body: block.SSZ()}
	if p.json {
		signed.body = block.JSON()
	}
	record.At = history.Now()
	if whole, ok := block.(ethtest.BeaconBlock); ok && p.config.Hooks.Gossip != nil {
		record.OnChain = record.At.Add(p.config.Hooks.Gossip(whole))
	}
	p.config.Recorder.Record(&record)
	return signed
}

func newBlock(network *eth.Network, served *headerReply, graffiti string) (block block) {
	var canvas *[32]byte
	switch header := served.header.(type) {
	case ethtest.Header:
		blinded := header.SignBlock(network, served.parent)
		block, canvas = blinded, &blinded.Message.Body.Graffiti
	case ethtest.PayloadBid:
		var votes []*izar.Attestation
		if slot := served.parent.Slot; network.InIzar(slot) { // those of one to three slots, which is as many as fit
			votes = ethtest.PQAttestations(slot, izar.MaxBlockSignatures/3*int(1+slot%3))
		}
		whole := header.SignBlock(network, served.parent, votes...)
		block, canvas = whole, &whole.Message.Body.Graffiti
	}
	if graffiti != "" {
		copy(canvas[:], graffiti)
		block.Sign(network, ethtest.Validator(int(served.parent.ProposerIndex)))
	}
	return block
}

func movedLast(relays []int, last int) []int {
	return append(slices.DeleteFunc(slices.Clone(relays), func(relay int) bool { return relay == last }), last)
}
