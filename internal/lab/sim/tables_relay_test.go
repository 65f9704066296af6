package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

const tableCallLimit = 4 * time.Second

type tableRelay struct {
	id     roster.RelayID
	disk   tableDisk
	backup *tableDisk
	// Relays hear only those on their side.
	side int
	run  *tableRun
}

// tableRun is one start of a relay. It makes the calls that package replicated does, but asks each voter itself.
type tableRun struct {
	*tableRelay
	world    *tableWorld
	standing standing.Relay
	copy     *standing.Copy
	// startedUnder is how many rosters had been agreed when it began.
	startedUnder int
	reachedAt    time.Duration
}

func (w *tableWorld) start(r *tableRelay, doubted bool) {
	p := &tableRun{tableRelay: r, world: w, startedUnder: w.agreed(), reachedAt: w.now}
	r.run = p
	facts := standing.Facts{View: standing.View{Roster: w.rosters[0], Fingerprint: 1, Serial: 1}, Successor: r.disk.successor, Recovering: true, Withheld: r.disk.view != nil && !doubted}
	if r.disk.view != nil {
		facts.View = *r.disk.view
	}
	p.do(func() {
		p.standing.Learn(facts)
		p.copy = p.standing.Add(r.id, w.random.Uint64(), doubted)
		p.copy.Load(r.disk.lasting)
		p.copy.Opened()
	})
	p.every(400*ms, func() {
		p.copy.Review()
		for _, voter := range p.copy.Wanted() {
			p.pull(voter)
		}
	})
	p.every(5*time.Second, func() {
		others := slices.DeleteFunc(slices.Clone(p.view().Roster.AllVoters()), func(id roster.RelayID) bool { return id == p.id })
		p.pull(pick(w.dice, others...))
	})
	p.every(pick(w.dice, 50*ms, 2*time.Second), p.hearMembership)
}

func (p *tableRun) view() standing.View { return p.standing.Facts().View }

// do runs a step, unless the run has ended.
func (p *tableRun) do(step func()) {
	if p.run == p {
		p.standing.Advance(p.world.now)
		step()
		if now := p.copy.Lasting(); now != p.disk.lasting {
			p.disk.lasting = now
			p.world.logf("relay %d is %+v", p.id, now)
		}
	}
}

func (p *tableRun) every(longest time.Duration, step func()) {
	p.world.repeat(longest, func() bool { return p.run == p }, func() { p.do(step) })
}

func (p *tableRun) send(to *tableRun, step func()) {
	w := p.world
	delay := w.upTo(60 * ms)
	if w.storming() && w.chance(w.lateness) {
		delay = w.upTo(3 * time.Second)
	}
	w.after(delay, func() {
		if to != nil && to.side == p.side {
			to.do(step)
		}
	})
}

// askQuorum merges the replies of the first quorum. It may never be done.
func (p *tableRun) askQuorum(serve func(voter *tableRun, reply func(tableData)), done func(tableData)) {
	members, expires := p.view().Roster, p.world.now+tableCallLimit
	got, answered := blankTable().tableData, map[roster.RelayID]bool{}
	for _, id := range members.AllVoters() {
		voter := p.world.relays[id].run
		take := func(data tableData, calm time.Duration) {
			p.copy.Acknowledged(standing.Holder, calm)
			p.copy.Acknowledged(standing.Coordinator, p.copy.Calm(standing.Coordinator))
			if got, answered[id] = got.merge(data), true; p.world.now < expires && members.IsQuorum(func(id roster.RelayID) bool { return answered[id] }) {
				expires = 0
				done(got)
			}
		}
		p.send(voter, func() {
			serve(voter, func(data tableData) {
				calm := voter.copy.Calm(standing.Holder)
				voter.send(p, func() { take(data, calm) })
			})
		})
	}
}

// writeQuorum is a Put, or if its replies are relied on a step of Choose.
func (p *tableRun) writeQuorum(data tableData, reliedOn bool, done func(held tableData)) {
	w, began, serial := p.world, p.world.now, p.view().Serial
	p.askQuorum(func(voter *tableRun, reply func(tableData)) {
		if reliedOn && (!voter.standing.Serves(serial) || !voter.copy.Counts()) {
			return
		}
		if voter.disk.tableData = voter.disk.merge(data); voter.copy.MayConfirm() && voter.copy.Confirms(serial) {
			reply(voter.disk.tableData)
		}
	}, func(held tableData) {
		if p.copy.Stands(began) {
			done(held)
			return
		}
		w.counts["write made again"]++
		p.writeQuorum(data, reliedOn, done)
	})
}

// pull compares, and then fetches from whichever run of the peer is there by then.
func (p *tableRun) pull(id roster.RelayID) {
	w, round, question := p.world, p.copy.Round(), p.copy.Ask()
	if peer := w.relays[id].run; peer != p {
		p.send(peer, func() {
			theirs := peer.copy.Answer(question, w.now-peer.reachedAt < 12*time.Second)
			peer.send(p, func() { p.fetch(id, round, theirs) })
		})
	}
}

func (p *tableRun) fetch(id roster.RelayID, round int, theirs standing.Condition) {
	w := p.world
	peer := w.relays[id].run
	p.send(peer, func() {
		data := peer.disk.tableData
		if peer.copy.Lives(theirs.Life) {
			peer.send(p, func() {
				if p.disk.tableData = p.disk.merge(data); p.copy.TookIn(round, id, theirs) && id%3 != p.id%3 {
					p.reachedAt = w.now
				}
			})
		}
	})
}
