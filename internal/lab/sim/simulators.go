package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/turns"
)

// simulatorCarries so many blocks at full speed.
const simulatorCarries = 4

var simulatorBusy = auction.Refuse(auction.Overloaded, "the block simulator is busy")

// simulator is a region's block simulator, and the desk that keeps its line. Neither fails here, though its relays do.
type simulator struct {
	line    turns.Line
	open    []*ticket
	tickets uint64
	running int
}

// ticket does for one bid what a blocksim.Queue does.
type ticket struct {
	*upload
	turns.Ticket
	turns.Progress
	simulator       *simulator
	takes, deadline time.Duration
	// judged is called if the bid has a verdict, and dropped if it is refused without.
	judged  func()
	dropped func(*auction.Refusal)
}

func (u *upload) simulate(takes time.Duration, judged func(), dropped func(*auction.Refusal)) {
	w, s := u.world, &u.world.simulators[u.Region]
	if w.simulation == 0 {
		u.askSecond(u.job.Launched)
		w.after(takes, judged)
		return
	}
	s.tickets++
	t := &ticket{upload: u, simulator: s, takes: takes, deadline: w.now + turns.WaitLimit, judged: judged, dropped: dropped}
	t.Ticket = turns.Ticket{ID: s.tickets, Question: u.bid.ID, Key: u.bid.Key, Rank: u.bid.Rank, Network: u.bid.network, Lane: turns.LaneOf(u.job.Launched, u.bid.listed())}
	t.Replaceable = u.bid.sequence != 0
	s.open = append(s.open, t)
	t.poll()
}

func (t *ticket) poll() {
	if t.report(); t.Stage != turns.Ended {
		t.world.after(turns.Refresh, func() { t.run(t.poll) })
	}
}

func (t *ticket) report() {
	top := t.outbidding[t.Key]
	switch {
	case t.Stage == turns.Ended:
	case t.Stage == turns.Running:
		t.tell()
	case top != nil && top.Rank.Beats(&t.Rank):
		t.leave(turns.Verdict{})
		t.world.count("bid: outbid before its simulation")
		t.dropped(replication.Outbid)
	case t.world.now > t.deadline:
		t.leave(turns.Verdict{})
		t.dropped(simulatorBusy)
	default:
		t.follow(t.tell())
	}
}

func (t *ticket) follow(answer turns.Progress) {
	switch t.Stage = answer.Stage; {
	case answer.Stage == turns.Running:
		t.begin()
	case answer.Verdict != turns.Verdict{}:
		t.judged()
	case answer.Stage == turns.Ended:
		t.dropped(simulatorBusy)
	}
}

func (t *ticket) begin() {
	verdict, load := turns.Verdict{Passed: true}, 1
	switch t.bid.flaw {
	case reverts:
		verdict = turns.Verdict{Objection: reverts.Detail, Cause: reverts.Cause}
	case hangs:
		verdict, load = turns.Verdict{}, 0
	}
	t.askSecond(t.job.Launched)
	t.occupySimulator(t.takes, load, func() {
		t.leave(verdict)
		t.judged()
	})
}

// occupySimulator runs a block, which is slower if the region's simulator has more than it carries.
func (p *process) occupySimulator(takes time.Duration, load int, done func()) {
	s := &p.world.simulators[p.Region]
	s.running += load
	p.world.after(takes*time.Duration(max(s.running*load, simulatorCarries))/simulatorCarries, func() {
		s.running -= load
		p.run(done)
	})
}

func (t *ticket) leave(verdict turns.Verdict) {
	t.Progress = turns.Progress{Stage: turns.Ended, Verdict: verdict}
	t.tell()
}

func (t *ticket) tell() turns.Progress {
	line := &t.simulator.line
	before, opensAt := line.Changes, line.OpensAt
	answer := line.Report(t.world.now, t.Ticket, t.Progress)
	if line.Changes != before {
		t.simulator.wake()
	}
	if line.OpensAt != opensAt && line.OpensAt > t.world.now {
		t.world.after(line.OpensAt-t.world.now, t.simulator.wake)
	}
	return answer
}

func (s *simulator) wake() {
	s.open = slices.DeleteFunc(s.open, func(t *ticket) bool { return t.Stage != turns.Waiting || t.killed })
	for _, t := range s.open {
		t.world.after(0, func() { t.run(t.report) })
	}
}

// spareBeaten ends the wait of the bids that a stored one has beaten.
func (p *process) spareBeaten(stored *auction.Bid) {
	if p.outbidding == nil {
		p.outbidding = map[auction.Key]*auction.Bid{}
	}
	if top := p.outbidding[stored.Key]; top == nil || stored.Rank.Beats(&top.Rank) {
		p.outbidding[stored.Key] = stored
	}
	p.world.simulators[p.Region].wake()
}

func (p *process) noteLeader(leader *auction.Bid) {
	if p.leading == nil {
		p.leading = map[auction.Key]*auction.Bid{}
	}
	if !leader.Pledged {
		p.leading[leader.Key] = leader
	}
}
