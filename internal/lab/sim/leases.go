package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// What must hold of the builder's one-time key.
const (
	OneMessage Property = "P10-one-message"
	HasLeaf    Property = "P10-has-leaf"
)

const leaseTick = 60 * ms

// signers runs the real leases in any world, and checks each leaf that is spent.
type signers struct {
	*world
	luck dice
	life leases.Life
	// spent has the message that each leaf of the key has signed.
	spent    map[uint32]signed
	messages uint64
	// greedy signers spend every leaf that they can get, so that one which is leased twice is sure to show.
	greedy bool
	// hasty signers ask for leaves whatever the voters last said, since that may have changed.
	hasty bool
	// route returns the processes that a message reaches, and how long it takes.
	route func(from *signer, to roster.RelayID) []*signer
	delay func(from, to *signer) (_ time.Duration, arrives bool)
}

type signed struct {
	slot    auction.Slot
	message auction.Hash
}

// signer is one process.
type signer struct {
	*leases.Keeper
	reading func() leases.Reading
	// memory is its machine's, if that keeps leaves.
	memory *keptLeaves
	// run does something in the process, unless that has ended.
	run func(func())
}

func (w *world) newSigners(luck dice) *signers {
	// Leaf 0 signed the key's registration. The key's end is in reach, and so is the slot at which its leaves wrap round.
	return &signers{world: w, luck: luck, life: leases.Life{First: 2, Leaves: 16 * leases.PerSlot}, spent: map[uint32]signed{0: {}}}
}

func (s *signers) newKeeper(self roster.RelayID, termOf func(auction.Slot) leases.Term) *leases.Keeper {
	return leases.New(leases.Config{Self: self, SlotDuration: s.slotDuration, TermOf: termOf, Draw: func() (name leases.Name) {
		binary.BigEndian.PutUint64(name[:], s.luck.random.Uint64())
		return name
	}})
}

// tend does for a keeper what ops/onchain does.
func (s *signers) tend(p *signer) {
	now := p.reading()
	onSale := s.slotOnSale(now.Clock)
	for _, slot := range []auction.Slot{onSale - 1, onSale, now.Chain} {
		if p.StockUp(slot); p.memory != nil && p.Covers(slot) {
			s.tendReserve(p, slot)
		}
		for s.greedy && s.sign(p, slot, s.luck.chance(0.5)) {
		}
	}
	for _, request := range p.Tick(now) {
		for _, id := range request.To {
			for _, voter := range s.route(p, id) {
				s.carry(p, voter, func() {
					grant := voter.Answer(voter.reading(), p.Self, request.Ask)
					if s.hasty && len(request.Ask.Leaves) == 0 {
						grant = leases.Grant{Reach: grant.Reach, Willing: true, Sure: true}
					}
					s.carry(voter, p, func() { p.Granted(p.reading(), id, request.Ask.Name, grant) })
				})
			}
		}
	}
}

func (s *signers) carry(from, to *signer, do func()) {
	if wait, arrives := s.delay(from, to); arrives {
		s.after(wait, func() { to.run(do) })
	}
}

func (s *signers) sign(p *signer, slot auction.Slot, envelope bool) bool {
	if !s.life.Has(slot) {
		return false
	}
	leaf, ok := p.Take(slot, envelope)
	if !ok {
		return false
	}
	s.messages++
	var message auction.Hash
	binary.BigEndian.PutUint64(message[1:], s.messages)
	s.note(p, leaf, signed{slot, message})
	return true
}

func (s *signers) note(p *signer, leaf leases.Leaf, what signed) {
	s.count("checked: leaves spent")
	index := s.life.Index(what.slot, leaf)
	if first, twice := s.spent[index]; twice && first != what {
		s.violate(OneMessage, "relay %d signed for slot %d with leaf %d, which had signed for slot %d", p.Self, what.slot, index, first.slot)
	}
	s.spent[index] = what
}

// leaseWorld has only leases, and so room for many more faults than the whole protocol would outlive.
// A process keeps nothing of them on disk, so a restart stands for a wipe or a restore too.
// It takes as given that a voter which has accepted a successor says so, which TestLeasesFollowRealRosterChanges checks.
type leaseWorld struct {
	*signers
	machines []*leaseMachine
	reigns   []leases.Term
	// fences have the first slot that each voter has given up, by roster.
	fences map[roster.Fingerprint]map[roster.RelayID]auction.Slot
	// Clocks and beacon nodes may be wrong in any way, but only on the machines of fickle are both.
	wrongClocks, wrongNodes bool
	fickle                  func(roster.RelayID) bool
	// cloned is the region whose relays have clones.
	cloned roster.Region
	loss   float64
	// Messages take up to slowest.
	slowest time.Duration
}

type leaseMachine struct {
	roster.Member
	process *signer
	memory  *keptLeaves
	// knows counts the rosters that it has heard of, and side is its part of the network.
	knows, side          int
	clockSkew, chainSkew time.Duration
	pausedUntil          time.Duration
}

func (w *world) runLeases() {
	w.now, w.slotDuration = 0, 2*time.Second
	s := w.newLeaseWorld()
	s.greedy, s.hasty = true, w.chance(0.5)
	end, gap := 18*w.slotDuration, pick(w.dice, 500*ms, w.slotDuration/2, w.slotDuration)
	// Every kind of fault at once would leave few leases to check.
	faults := shuffled(w.dice, []string{"crash", "pause", "time", "cut", "clone", "links", "roster"})[:pick(w.dice, 1, 2, 3, 7)]
	faults = append(faults, "restart", "join", "news")
	for w.now < end {
		w.runFor(w.upTo(gap))
		s.disturb(pick(w.dice, faults...))
	}
	s.heal()
}

func (w *world) newLeaseWorld() *leaseWorld {
	s := &leaseWorld{signers: w.newSigners(w.dice), fences: map[roster.Fingerprint]map[roster.RelayID]auction.Slot{}, slowest: 90 * ms}
	regions := pick[roster.Region](w.dice, 3, 3, 4, 5)
	for region := range regions {
		for range pick(w.dice, 2, 2, 4) {
			s.machines = append(s.machines, &leaseMachine{Member: roster.Member{ID: roster.RelayID(len(s.machines)), Region: region}, knows: 1}) //nolint:gosec // a few
		}
	}
	s.reigns = []leases.Term{s.drawRoster(0)}
	s.cloned, s.wrongClocks = roster.Region(w.random.IntN(int(regions))), w.chance(0.5)
	s.wrongNodes = !s.wrongClocks
	// With all clocks and nodes right, any regions short of a quorum may have both wrong.
	var lawless []roster.Region
	if w.chance(0.4) {
		s.wrongClocks, s.wrongNodes, lawless = false, false, shuffled(w.dice, []roster.Region{0, 1, 2})[:regions/2]
	}
	s.fickle = func(id roster.RelayID) bool { return slices.Contains(lawless, s.machines[id].Region) }
	s.route, s.delay = s.reached, s.link
	for _, m := range s.machines {
		s.start(m)
	}
	return s
}

func (s *leaseWorld) drawRoster(from auction.Slot) leases.Term {
	var members []roster.Member
	seats := map[roster.Region]int{}
	for _, m := range shuffled(s.dice, s.originals()) {
		if _, drawn := seats[m.Region]; !drawn {
			size := len(slices.DeleteFunc(s.originals(), func(other *leaseMachine) bool { return other.Region != m.Region }))
			seats[m.Region] = pick(s.dice, 1, size-1)
		}
		members = append(members, roster.Member{ID: m.ID, Region: m.Region, Voter: seats[m.Region] > 0})
		seats[m.Region]--
	}
	r, err := roster.New(members)
	if err != nil {
		panic(err)
	}
	return leases.Term{Reign: leases.Reign{Roster: roster.Fingerprint(len(s.reigns) + 1), From: from}, Members: r} //nolint:gosec // a few
}

// originals leaves out the clones, which come last.
func (s *leaseWorld) originals() (machines []*leaseMachine) {
	for i, m := range s.machines {
		if int(m.ID) == i {
			machines = append(machines, m)
		}
	}
	return machines
}

func (s *leaseWorld) start(m *leaseMachine) {
	if m.memory == nil {
		m.memory = &keptLeaves{}
	}
	p, origin := &signer{memory: m.memory}, s.upTo(time.Hour)
	m.process = p
	p.Keeper = s.newKeeper(m.ID, func(slot auction.Slot) (term leases.Term) {
		for _, reign := range s.reigns[:m.knows] {
			if reign.From <= slot {
				term = reign
			}
		}
		fence, fenced := s.fences[term.Roster][m.ID]
		term.Open = !fenced || slot < fence
		return term
	})
	p.reading = func() leases.Reading {
		return leases.Reading{Mono: origin + s.now, Clock: s.now + m.clockSkew, Chain: s.slotOnSale(s.now + m.chainSkew)}
	}
	p.run = func(do func()) {
		if m.process == p && s.now < m.pausedUntil {
			s.at(m.pausedUntil, func() { p.run(do) })
		} else if m.process == p {
			do()
		}
	}
	var tick func()
	tick = func() { p.run(func() { s.tend(p); s.after(leaseTick, tick) }) }
	s.after(s.upTo(leaseTick), tick)
}

func (s *leaseWorld) reached(_ *signer, to roster.RelayID) (found []*signer) {
	for _, m := range s.machines {
		if m.ID == to && m.process != nil {
			found = append(found, m.process)
		}
	}
	return found
}

func (s *leaseWorld) link(from, to *signer) (time.Duration, bool) {
	if from == to {
		return 0, true
	}
	side := func(p *signer) int {
		if at := slices.IndexFunc(s.machines, func(m *leaseMachine) bool { return m.process == p }); at >= 0 {
			return s.machines[at].side
		}
		return 0
	}
	return s.upTo(pick(s.dice, 90*ms, 90*ms, s.slowest)), side(from) == side(to) && !s.chance(s.loss)
}

func (s *leaseWorld) disturb(fault string) {
	some, share := []*leaseMachine{pick(s.dice, s.machines...)}, pick(s.dice, 0, 0, 0.5, 1)
	for _, m := range s.machines {
		if s.chance(share) {
			some = append(some, m)
		}
	}
	skew := pick(s.dice, 0, 0, 0, 300*ms, s.slotDuration, 3*s.slotDuration, 9*s.slotDuration)
	skew = pick(s.dice, skew, -skew)
	s.count("leases: " + fault)
	s.logf("%s on %d machines", fault, len(some))
	switch fault {
	case "clone":
		if m := pick(s.dice, s.originals()...); m.Region == s.cloned && len(s.machines) < len(s.originals())+4 {
			s.machines = append(s.machines, &leaseMachine{Member: m.Member, knows: m.knows, side: s.random.IntN(2)})
			clone := s.machines[len(s.machines)-1]
			if s.chance(0.5) { // it runs on the same machine
				clone.memory = m.memory
			}
			s.start(clone)
		}
	case "links":
		s.loss, s.slowest = pick(s.dice, 0, 0, 0.2), pick(s.dice, 90*ms, 90*ms, 700*ms, 3*s.slotDuration)
	case "roster":
		s.changeRoster()
	case "join":
		for _, m := range s.machines {
			m.side = 0
		}
	default:
		for _, m := range some {
			s.strike(m, fault, skew)
		}
	}
}

func (s *leaseWorld) strike(m *leaseMachine, fault string, skew time.Duration) {
	switch fault {
	case "restart":
		if s.chance(0.3) { // the machine has lost power
			m.memory = nil
		}
		s.start(m)
	case "crash":
		if s.chance(0.3) {
			m.process = nil
			s.after(s.upTo(2*s.slotDuration), func() { s.start(m) })
		}
	case "pause":
		m.pausedUntil = s.now + s.upTo(s.slotDuration)
	case "cut":
		m.side = s.random.IntN(2)
	case "news":
		m.knows = len(s.reigns)
	case "time":
		if s.wrongClocks || s.fickle(m.ID) {
			m.clockSkew = skew
		}
		if s.wrongNodes || s.fickle(m.ID) {
			m.chainSkew = skew
		}
		if s.chance(0.7) {
			s.start(m)
		}
	}
}

// changeRoster has just a quorum accept a successor, which may be agreed after its first slot has gone on sale.
func (s *leaseWorld) changeRoster() {
	old := s.reigns[len(s.reigns)-1]
	next := s.drawRoster(max(old.From, s.slotOnSale(s.now)+pick[auction.Slot](s.dice, 0, 1, 2, 4)-1))
	s.fences[old.Roster] = map[roster.RelayID]auction.Slot{}
	for id := range s.drawQuorum(old.Members) {
		s.fences[old.Roster][id] = next.From
	}
	s.reigns = append(s.reigns, next)
	for _, m := range s.machines {
		if s.chance(0.7) {
			m.knows = len(s.reigns)
		}
	}
}

// drawQuorum returns one with no voter to spare.
func (s *leaseWorld) drawQuorum(members *roster.Roster) map[roster.RelayID]bool {
	in := map[roster.RelayID]bool{}
	for _, id := range members.AllVoters() {
		in[id] = true
	}
	for _, id := range shuffled(s.dice, members.AllVoters()) {
		if delete(in, id); !members.IsQuorum(func(id roster.RelayID) bool { return in[id] }) {
			in[id] = true
		}
	}
	return in
}

// heal leaves a bare quorum and one follower, which must then all sign.
func (s *leaseWorld) heal() {
	s.runFor(3 * s.slotDuration)
	s.greedy, s.hasty, s.loss, s.slowest, s.life = false, false, 0, 90*ms, leases.Life{First: 1, Leaves: 1 << 32}
	clear(s.spent)
	members := s.reigns[len(s.reigns)-1].Members
	quorum, follower := s.drawQuorum(members), s.machines[members.Followers(0)[0]]
	var voters []*leaseMachine
	for i, m := range s.machines {
		*m = leaseMachine{Member: m.Member, process: m.process, memory: m.memory, knows: len(s.reigns)}
		if int(m.ID) == i && quorum[m.ID] {
			voters = append(voters, m)
		} else if m != follower {
			m.process = nil
		}
		// A relay that has seen a slot on sale does not believe that time has gone back.
		if m.process != nil && (s.fickle(m.ID) || s.chance(0.3)) {
			s.start(m)
		}
	}
	slot := s.slotOnSale(s.now) + 12
	s.runUntil(s.slotStart(slot) - s.slotDuration/5)
	for _, m := range voters {
		s.expect(s.sign(m.process, slot, false), m, slot, "a bid")
		for s.sign(m.process, slot, false) {
		}
		s.expect(s.sign(m.process, slot, true), m, slot, "an envelope, after all the bids that it could sign")
	}
	s.runUntil(s.slotStart(slot) + s.slotDuration/6)
	s.start(follower)
	s.sign(follower.process, slot, true)
	s.runFor(500 * ms)
	s.expect(s.sign(follower.process, slot, true), follower, slot, "an envelope, half a second after it started")
	for range 2 {
		for _, m := range voters {
			s.start(m)
		}
		for _, m := range voters {
			s.expect(s.signFromReserve(m.process, slot, 1), m, slot, "an envelope, after every voter had crashed")
		}
	}
}

func (s *leaseWorld) expect(signed bool, m *leaseMachine, slot auction.Slot, what string) {
	if s.count("checked: a quorum has leaves"); !signed {
		s.violate(HasLeaf, "a quorum was well, but relay %d had no leaf in slot %d for %s", m.ID, slot, what)
	}
}
