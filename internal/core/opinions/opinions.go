// Package opinions sees that no stake is bid on one simulator's word.
//
// A signed bid of stake is a debt, whatever its block turns out to be. So its header is given out only once the simulators
// of two regions have run the block and passed it. Being valid counts for neither, since a relay skips a run that another has made.
//
// As an entry relay's run starts, it asks a holder in another region for the second (seconders.go), and each tells every voter.
// The bid is stored meanwhile, but enters no register without both. If that fails, the entry relay asks a holder in each region. Any
// other relay that needs the bid asks them all. Opinions are kept in memory alone, since a lost one can be formed again.
package opinions

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	needed = 2
	// patience is how long the opinions that are on their way have, before all holders are asked.
	patience = 100 * time.Millisecond
	// leaderRounds is how often a voter asks for its leader's, while no proposer does.
	leaderRounds = 3
)

// Simulate is an effect: this relay's simulator runs a block, once its copy has come. It ends in a Verdict.
type Simulate struct {
	Bid        *auction.Bid
	ParentRoot auction.Hash
}

// Verdict is what this region's simulator made of a block.
type Verdict uint8

// A relay that lacks the block, or a working simulator, has no opinion.
const (
	NoOpinion Verdict = iota
	Passed
	Failed
)

// Node is what a Panel needs of the rest of its node.
type Node interface {
	// Holders returns those of a bid that enters here.
	Holders(auction.Slot) placement.Placement
	TellFollowers(message.Message)
	// Seconded says that one more bid is backed.
	Seconded()
	// Notice returns the soonest that a bid which is found valid here can be served.
	Notice() time.Duration
}

// Backing says which bids have the opinions that they need. It never changes, so any goroutine may read it.
type Backing struct {
	staked func(*auction.Bid) bool
	backed map[auction.Hash]auction.Slot
}

// Backs reports whether a bid, which may be nil, needs no further opinion. A pledge of stake is never sold at all.
func (b Backing) Backs(bid *auction.Bid) bool {
	if !b.isStake(bid) {
		return true
	}
	_, backed := b.backed[questionOf(bid)]
	return backed
}

func (b Backing) isStake(bid *auction.Bid) bool {
	return bid != nil && !bid.Pledged && b.staked != nil && b.staked(bid)
}

// questionOf covers what a bid's ID leaves out.
func questionOf(bid *auction.Bid) auction.Hash {
	return sha256.Sum256(slices.Concat(bid.ID[:], bid.Key.Attributes[:], bid.Header))
}

// Panel is one relay's share of that work.
type Panel struct {
	*host.Host
	Backing
	window *window.Window
	node   Node

	cases map[auction.Hash]*trial
	// leaders are the bids that lead their auctions, and lack an opinion.
	leaders []*auction.Bid
	// entered are the bids that entered here, and lack one.
	entered []*auction.Bid
	lags    [roster.MaxRegions]lag
	ration  ration
}

// trial is what a relay knows of one bid's opinions.
type trial struct {
	slot auction.Slot
	by   roster.Regions
	// asked is set while this relay's simulator has the block, and for good once it has refused it.
	asked     bool
	rounds    int
	nextRound time.Duration
	// If it entered here, seconders were asked as its run started, and those awaited have yet to pass it. ranAt is when the run ended.
	entered            bool
	seconders, awaited roster.Regions
	ranAt              time.Duration
	// askers has the follower, if any, that asked for this relay's run. It times the answer.
	askers []roster.RelayID
}

// New returns a panel that knows no opinion. staked, if set, must be safe for concurrent use.
func New(h *host.Host, w *window.Window, node Node, staked func(*auction.Bid) bool) *Panel {
	p := &Panel{Host: h, Backing: Backing{staked: staked}, window: w, node: node, cases: map[auction.Hash]*trial{}}
	p.ration.refused = map[auction.PublicKey]refusals{}
	return p
}

func (p *Panel) trialOf(slot auction.Slot, question auction.Hash) *trial {
	t := p.cases[question]
	if t == nil {
		if t = (&trial{slot: slot, ranAt: host.Forever}); slot >= p.window.Oldest() {
			p.cases[question] = t
		}
	}
	return t
}

// Running takes the news that this relay's simulator has a bid that entered here, and asks for the second opinion.
func (p *Panel) Running(bid *auction.Bid) {
	if p.Backs(bid) {
		return
	}
	t := p.trialOf(bid.Key.Slot, questionOf(bid))
	asked, regions := p.seconders(p.farHolders(t.slot, 0))
	t.seconders, t.awaited = regions, regions
	p.Broadcast(asked, &message.Judge{Bid: *bid, Run: true})
}

// Seek follows each try to store a bid that entered here. If it is tried again, voters may lack only the news of its opinions.
func (p *Panel) Seek(bid *auction.Bid, again bool) {
	if !p.isStake(bid) {
		return
	}
	question := questionOf(bid)
	t := p.trialOf(bid.Key.Slot, question)
	if again && p.MayServe(bid) {
		p.Broadcast(p.Roster.AllVoters(), &message.Judged{Slot: t.slot, Question: question, By: t.by})
	} else if t.rounds == 0 {
		t.entered, t.rounds, t.nextRound, p.entered = true, 1, p.After(patience+p.Peers.MajorityRoundTrip(p.Now)), append(p.entered, bid)
	}
}

// Ran takes the verdict of this relay's own simulator.
func (p *Panel) Ran(bid *auction.Bid, verdict Verdict) {
	if !p.isStake(bid) {
		return
	}
	question := questionOf(bid)
	t := p.trialOf(bid.Key.Slot, question)
	t.ranAt = min(t.ranAt, p.Now)
	p.charge(bid, t, verdict)
	if t.asked = verdict != NoOpinion; verdict == Passed {
		news := &message.Judged{Slot: t.slot, Question: question, By: t.by.With(p.Self.Region)}
		p.Broadcast(slices.Concat(p.Roster.AllVoters(), t.askers), news) // first, or neighbours would hear that it is stored, and ask why
		p.merge(news)
	}
}

func (p *Panel) merge(m *message.Judged) {
	t := p.trialOf(m.Slot, m.Question)
	t.by |= m.By
	if _, backed := p.backed[m.Question]; backed || t.by.Len() < needed {
		return
	}
	backed := map[auction.Hash]auction.Slot{m.Question: m.Slot}
	maps.Copy(backed, p.backed)
	p.backed = backed
	p.node.TellFollowers(&message.Judged{Slot: m.Slot, Question: m.Question, By: t.by})
	p.node.Seconded()
	p.WakeAt(p.Now) // a proposer may be waiting
}

// Receive handles a message that concerns opinions, and ignores any other.
func (p *Panel) Receive(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Judged:
		p.merge(m)
		p.timeOpinion(p.trialOf(m.Slot, m.Question), p.Roster.RegionOf(from.Peer))
	case *message.Judge:
		question := questionOf(&m.Bid)
		t := p.trialOf(m.Bid.Key.Slot, question)
		if t.by != 0 {
			p.Send(from, &message.Judged{Slot: t.slot, Question: question, By: t.by})
		}
		if a := p.window.Find(m.Bid.Key); m.Run && a.IsOpen() && !t.asked && !t.by.Has(p.Self.Region) && t.by.Len() < needed && p.admit(&m.Bid, t) {
			if t.asked = true; !p.Roster.Votes(from.Peer) {
				t.askers = []roster.RelayID{from.Peer}
			}
			p.Emit(Simulate{Bid: &m.Bid, ParentRoot: a.ParentRoot})
		}
	}
}

// MayServe is Backs, but seeks the opinions that a bid lacks. It must then be asked again.
func (p *Panel) MayServe(bid *auction.Bid) bool {
	if p.Backs(bid) {
		return true
	}
	switch t := p.trialOf(bid.Key.Slot, questionOf(bid)); {
	case t.rounds == 0:
		p.Broadcast(p.Roster.Voters(p.Self.Region), &message.Judge{Bid: *bid})
		t.rounds, t.nextRound = 1, p.After(patience)
	case !p.Due(t.nextRound):
	case t.entered && t.rounds <= leaderRounds: // an opinion is mostly late because simulators are busy, and a region's holders share one
		p.Broadcast(p.farHolders(t.slot, t.rounds/leaderRounds), &message.Judge{Bid: *bid, Run: true})
		t.rounds, t.nextRound = t.rounds+1, p.After(patience+p.Peers.MajorityRoundTrip(p.Now))
	default:
		p.Canvass(&message.Judge{Bid: *bid, Run: true}, func(roster.RelayID) bool { return false }, t.rounds > 1)
		t.rounds, t.nextRound = t.rounds+1, p.Retry(patience, t.rounds-1)
	}
	return false
}

// Leads has a voter seek a leader's opinions before any proposer asks, as one that asks only once could not wait for them.
func (p *Panel) Leads(bid *auction.Bid) {
	p.leaders = slices.DeleteFunc(p.leaders, func(last *auction.Bid) bool { return last.Key == bid.Key })
	if !p.Backs(bid) && p.Self.Voter && !p.MayServe(bid) {
		p.leaders = append(p.leaders, bid)
	}
}

// Tick asks again for the opinions that are late.
func (p *Panel) Tick() {
	settled := func(bid *auction.Bid) bool {
		return bid.Key.Slot < p.window.Oldest() || p.trialOf(bid.Key.Slot, questionOf(bid)).rounds > leaderRounds || p.MayServe(bid)
	}
	needless := func(bid *auction.Bid) bool {
		a := p.window.Find(bid.Key)
		return a == nil || a.Outbids(&bid.Rank) || settled(bid)
	}
	p.leaders, p.entered = slices.DeleteFunc(p.leaders, settled), slices.DeleteFunc(p.entered, needless)
}

// Forget drops the slots that have left the window.
func (p *Panel) Forget() {
	oldest := p.window.Oldest()
	maps.DeleteFunc(p.cases, func(_ auction.Hash, t *trial) bool { return t.slot < oldest })
	p.ration.forget(oldest)
	p.backed = maps.Clone(p.backed)
	maps.DeleteFunc(p.backed, func(_ auction.Hash, slot auction.Slot) bool { return slot < oldest })
}
