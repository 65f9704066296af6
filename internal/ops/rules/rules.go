// Package rules pools what all relays' beacon nodes know of consensus rules outside the fork schedule.
//
// One outdated node that takes a block is enough to give its payload away. So a relay applies a rule that any
// voter's node has, before its own nodes see the block. A node with a wrong rule can then cost only blocks that break it.
// From Gloas on it only delays them, since such a block gets its envelope once it has the votes.
// A rule that this version cannot apply keeps blocks from the nodes that lack it, once a quorum's have it.
package rules

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	method   rpc.Method = "chain/1/rules"
	patience            = auction.DeliveryTime / 2
	// briefPatience is for a voter whose rules have been heard before, once a quorum has answered.
	// It covers any link on which the second is promised, and leaves a block that proves valid the rest of it.
	briefPatience = auction.DeliveryTime / 4
)

// answer is a voter's word. Only Own is kept, or a wrong rule would go round the voters for ever.
type answer struct {
	Own eth.Rules `json:"own"`
	// Known includes what it has heard from voters that the asker may not reach.
	Known eth.Rules `json:"known"`
}

// Pool is safe for concurrent use.
type Pool struct {
	chain  *beacon.Client
	roster func() *config.Roster
	survey *survey.Survey[struct{}, answer]

	mu sync.Mutex
	// heard has each voter's last answer, by its name.
	heard map[string]eth.Rules
}

// New also has this relay answer its peers.
func New(chain *beacon.Client, peers rpc.Peers, self roster.RelayID, members func() *config.Roster) *Pool {
	p := &Pool{chain: chain, roster: members, heard: map[string]eth.Rules{}}
	p.survey = survey.New(peers, self, method, func(context.Context, struct{}) answer { return answer{chain.Rules(), p.Known()} })
	peers.SetUrgency(method, transport.Urgent)
	return p
}

// Known returns the rules of this relay's nodes, and those that the voters last gave.
func (p *Pool) Known() eth.Rules {
	rules := p.chain.Rules()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.voters() {
		rules = rules.With(p.heard[m.Name])
	}
	return rules
}

// Check refuses a block that breaks a rule. The rare one that could do so waits for the voters'
// word, since a relay that has just started, or a node that was just upgraded, may not have been heard.
func (p *Pool) Check(ctx context.Context, block *eth.SignedBlock) error {
	network := p.chain.Network()
	if err := block.CheckRules(network, p.Known()); err != nil || !block.MayBreakRules() {
		return err
	}
	told, answered := p.ask(ctx, p.voters())
	if err := block.CheckRules(network, told.With(p.Known())); err != nil {
		return err
	}
	if !p.isQuorum(answered) {
		return auction.Refuse(auction.Unavailable, "too few voters have said whether a block may have an attester slashing")
	}
	return nil
}

// Run asks a voter of each region in each slot, and logs each node that comes to lack a rule.
func (p *Pool) Run(ctx context.Context, log *slog.Logger) {
	var logged []Gap
	for round := 0; ; round++ {
		p.ask(ctx, survey.OnePerRegion(p.voters(), round))
		network := p.chain.Network()
		next := network.SlotAt(time.Now()) + 1
		p.chain.Require(p.unchecked(), network.Epoch(next))
		gaps := Gaps(p.chain.Status(), p.Known())
		for _, gap := range gaps {
			if !slices.Contains(logged, gap) {
				log.Warn("a beacon node lacks a consensus rule: upgrade it", "node", gap.Node, "rule", gap.Rule, "from_epoch", gap.From)
			}
		}
		logged = gaps
		if !wait.Until(ctx, network.Midway(next)) {
			return
		}
	}
}

// unchecked returns the rules that a relay cannot apply itself, and that a quorum's nodes have. Each is from the epoch by which they do.
func (p *Pool) unchecked() eth.Rules {
	p.mu.Lock()
	defer p.mu.Unlock()
	agreed, byID := eth.Rules{}, map[roster.RelayID]eth.Rules{}
	for _, m := range p.voters() {
		byID[m.ID] = p.heard[m.Name]
	}
	for _, rules := range byID {
		for name, from := range rules {
			has := func(id roster.RelayID) bool { return byID[id].From(name) <= from }
			if name != eth.NoAttesterSlashings && from < agreed.From(name) && p.roster().Members().IsQuorum(has) {
				agreed[name] = from
			}
		}
	}
	return agreed
}

func (p *Pool) voters() []config.Member {
	return slices.DeleteFunc(slices.Clone(p.roster().Relays), func(m config.Member) bool { return !m.Voter })
}

func (p *Pool) isQuorum(answered map[roster.RelayID]bool) bool {
	return p.roster().Members().IsQuorum(func(id roster.RelayID) bool { return answered[id] })
}

func (p *Pool) ask(ctx context.Context, voters []config.Member) (told eth.Rules, answered map[roster.RelayID]bool) {
	type reply struct {
		from   roster.RelayID
		answer *answer
	}
	replies := make(chan reply, len(voters))
	for _, m := range voters {
		go func() { replies <- reply{m.ID, p.askOne(ctx, m)} }()
	}
	answered = map[roster.RelayID]bool{}
	brief, lapsed := time.After(briefPatience), false
	for awaited := len(voters); awaited > 0 && (!lapsed || !p.isQuorum(answered) || !p.hasHeard(voters)); {
		select {
		case <-brief:
			lapsed = true
		case r := <-replies:
			if awaited--; r.answer != nil {
				told, answered[r.from] = told.With(r.answer.Known), true
			}
		}
	}
	return told, answered
}

func (p *Pool) askOne(ctx context.Context, voter config.Member) *answer {
	said := p.survey.Ask(ctx, patience, []config.Member{voter}, struct{}{})[0].Answer
	if said != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.heard[voter.Name] = said.Own
	}
	return said
}

func (p *Pool) hasHeard(voters []config.Member) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.ContainsFunc(voters, func(m config.Member) bool { _, heard := p.heard[m.Name]; return !heard })
}

// Gap is a rule that a node lacks, or starts later than others do.
type Gap struct {
	Node string `json:"node"`
	Rule string `json:"rule"`
	From uint64 `json:"from_epoch"`
}

func (g Gap) String() string {
	return fmt.Sprintf("the spec of the beacon node at %s lacks %s = %d, which the chain or other nodes have, so it may take invalid blocks", g.Node, g.Rule, g.From)
}

// Gaps leaves out nodes whose spec has not been read.
func Gaps(nodes []beacon.NodeStatus, known eth.Rules) (gaps []Gap) {
	for _, node := range nodes {
		for _, name := range slices.Sorted(maps.Keys(known)) {
			if node.Rules != nil && node.Rules.From(name) > known[name] {
				gaps = append(gaps, Gap{node.URL, name, known[name]})
			}
		}
	}
	return gaps
}
