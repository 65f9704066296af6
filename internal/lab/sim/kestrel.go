package sim

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/leaders"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const pollsPerBurst = 10

var kestrelRegions = [len(kestrelRoundTrips)]string{"us-east", "us-west", "eu-west", "eu-north", "tokyo"}

// Trial is some traffic on a healthy network of Kestrel's five regions, whose machines pay for their work.
type Trial struct {
	Traffic                traffic.Settings
	RelaysPerRegion, Slots int
	// Skip is how many slots of the traffic are left out.
	Skip auction.Slot
	// Loss is the chance that a message between regions is lost.
	Loss float64
	// Simulation is the longest that a block simulator takes.
	Simulation time.Duration
	// EvenRuns has every run take that long, as the devnet's mocks do.
	EvenRuns bool
	// Staked has every bid take stake, and so need a second opinion.
	Staked bool
	// Outages has each region in turn die in the middle of a burst. Its relays, and the bids that they alone had, are not measured.
	Outages bool
	// AccessLists gives each bid one, as from Gloas on.
	AccessLists bool
	// Fast gives the relays cheap packets and a core to spare.
	Fast bool
	// Tenants has other programs stall the machines.
	Tenants bool
	// Shortage is what the machines lack.
	Shortage Shortage
	Seed     uint64
}

// Figures describes a Trial.
type Figures struct {
	Relays int
	// Bid-to-everywhere runs from the offer of a best bid so far until every relay would serve it or a
	// better one. Final is the mean for the slots' winners. Missed counts those that never got there.
	Median, P90, P99, Final time.Duration
	Missed                  int
	// Middle and MiddleP99 are the same until most relays would, which no stall of a few can delay by itself.
	Middle, MiddleP99 time.Duration
	// Uploads is how many bids were uploaded in a slot, and FarBytes how much of their payloads went between regions.
	Uploads, FarBytes int
	// Agreement is the share of polls in which every relay named one winner.
	Agreement float64
	// Wait is how long after its date a relay answered a poll, at the median and at p99.
	Wait, WaitP99 time.Duration
	// Replacing takes the place of bid-to-everywhere if the traffic has replaceable bids.
	Replacing leaders.Figures
	// Messages sent per second in a burst, on average and by the busiest.
	Voter, BusiestVoter, Follower, BusiestFollower float64
	Violations                                     []Violation
}

// Run plays the trial.
func (t Trial) Run() (Figures, error) {
	s := shape{slotDuration: 12 * time.Second, linkPercent: 100, drift: usualDrift, farLoss: t.Loss, simulation: t.Simulation, evenRuns: t.EvenRuns, costs: smallMachines}
	if t.AccessLists {
		s.gloasFrom = 1
		s.lists = accessList{bytes: t.Traffic.AccessListBytes, inOrder: t.Traffic.Pool.Exists()}
	}
	if t.Fast {
		s.costs = fastMachines()
	}
	s.costs = t.Shortage.raise(s.costs)
	voters := min(roster.MaxVotersPerRegion, t.RelaysPerRegion-1+t.RelaysPerRegion%2)
	for site := range kestrelRoundTrips {
		s.regions = append(s.regions, region{site: site, voters: voters, followers: t.RelaysPerRegion - voters})
	}
	w := newWorld(s, newDice(t.Seed), Trace{})
	t.Shortage.slowDisks(w)
	for builder := 0; t.Traffic.CollateralEth > 0 && builder < t.Traffic.Builders; builder++ {
		w.lodge(honestBuilders+hostileBuilders+builder, t.Traffic.Collateral().Big().Uint64())
	}
	var entries []traffic.Relay
	for _, r := range w.relays {
		entries = append(entries, traffic.Relay{Region: kestrelRegions[r.Region]})
	}
	source, err := traffic.NewSource(t.Traffic, entries, t.Seed, 1)
	if err != nil {
		return Figures{}, err
	}
	m := &meter{world: w, trial: t, sentAt: map[int]time.Duration{}, reached: map[*bid]int{}, sent: make([]int, len(w.relays))}
	w.ledger.onLeading = m.noteLeading
	w.play(func() {
		if w.startAll(); t.Tenants {
			w.shareHosts(t.Seed)
		}
		for slot := range auction.Slot(t.Slots) {
			m.runSlot(slot+1, source.Bids(slot+1+t.Skip))
		}
	})
	return m.figures(), nil
}

// meter drives and measures a Trial.
type meter struct {
	*world
	trial Trial
	// sentAt is when each builder last streamed a bid to several relays.
	sentAt map[int]time.Duration
	// records are the slot's best bids so far, and passed says how many of them each relay has reached.
	records []*bid
	passed  []int
	reached map[*bid]int
	// offers and sights are the slot's, if bids can be replaced.
	offers    []*leaders.Offer
	offerOf   map[*bid]*leaders.Offer
	sights    [][]leaders.Sight
	replacing leaders.Figures
	// measured are the relays that live through the slot.
	measured group

	times, middles, waits []time.Duration
	finals, bursts        time.Duration
	missed, split         int
	sent                  []int
}

func (m *meter) runSlot(slot auction.Slot, bids []traffic.Bid) {
	start, opens := m.slotStart(slot), m.slotStart(slot-1)+m.slotDuration/6
	m.runUntil(opens)
	key := m.open(slot)
	m.records, m.passed = nil, make([]int, len(m.relays))
	m.offers, m.offerOf, m.sights = nil, map[*bid]*leaders.Offer{}, make([][]leaders.Sight, len(m.relays))
	from, to := m.trial.Traffic.InSlot(m.trial.Seed, slot+m.trial.Skip).BurstSpan()
	if m.measured = everyone; m.trial.Outages {
		m.measured = func(r *relay) bool { return r.Region != roster.Region(slot)%m.roster.Regions() }
		for _, r := range m.list(m.measured.others) {
			m.passed[r.ID] = math.MaxInt
			m.at(start+(from+to)/2, func() { m.stop(r, crash, time.Second) })
		}
	}
	ahead := map[[2]int]bool{}
	for _, planned := range bids {
		m.at(start+planned.Due, func() { m.bid(key, planned) })
		for _, entry := range planned.Relays {
			for _, blob := range planned.Blobs {
				if m.trial.Traffic.BlobsAhead && planned.Encoding == "" && !ahead[[2]int{entry, blob}] {
					ahead[[2]int{entry, blob}] = true
					m.at(max(start+max(planned.KnownAt(blob), -start), opens), func() { m.relays[entry].process.takeAhead(slot, blobOf(slot, blob)) })
				}
			}
		}
	}
	m.sendPoolsAhead(slot, bids, opens-start)
	for range pollsPerBurst {
		m.at(start+m.between((from+to)/2, to), func() { m.pollAll(key) })
	}
	m.runUntil(start + from)
	m.tallySent(-1)
	m.runUntil(start + to)
	m.tallySent(+1)
	m.bursts += to - from

	m.runFor(time.Second)
	if m.trial.Traffic.Replacing {
		var sights [][]leaders.Sight
		for _, r := range m.list(m.measured) {
			sights = append(sights, m.sights[r.ID])
		}
		m.replacing.Add(m.offers, sights, start+from, start+to)
		return
	}
	m.missed += len(m.records) - slices.Min(m.passed)
	m.finals += m.times[len(m.times)-1]
}

// sendPoolsAhead has each streaming builder send its relays the transactions that it learns of.
func (m *meter) sendPoolsAhead(slot auction.Slot, bids []traffic.Bid, opens time.Duration) {
	planned := map[[2]int]bool{}
	for _, b := range bids {
		for _, entry := range b.Relays {
			if !m.trial.Traffic.Pool.Ahead || !b.HasPool() || b.Encoding != "" || planned[[2]int{entry, b.Builder}] {
				continue
			}
			planned[[2]int{entry, b.Builder}] = true
			for from, to := traffic.AtOpening, opens; to < bids[len(bids)-1].Due; from, to = to, to+traffic.AheadEvery {
				m.at(m.slotStart(slot)+to, func() {
					m.relays[entry].process.takeTransactions(slot, builderKey(honestBuilders+hostileBuilders+b.Builder), b.Learned(from, to))
				})
			}
		}
	}
}

func (m *meter) tallySent(sign int) {
	for i, r := range m.relays {
		m.sent[i] += sign * r.process.sent
	}
}

func (m *meter) bid(key auction.Key, planned traffic.Bid) {
	b := m.newBid(key, planned.Value.Big().Uint64(), honestBuilders+hostileBuilders+planned.Builder)
	b.wholeBody, b.transactions, b.staked = planned.Encoding != "", planned.Txs, m.trial.Staked
	for _, blob := range planned.Blobs {
		b.blobs = append(b.blobs, blobOf(key.Slot, blob).Name)
	}
	survives := slices.ContainsFunc(planned.Relays, func(entry int) bool { return m.measured(m.relays[entry]) })
	if planned.Sequence != 0 {
		m.sequence(b)
	}
	if survives && m.trial.Traffic.Replacing {
		m.offerOf[b] = &leaders.Offer{At: m.now, Rank: b.Rank, Sequence: b.sequence}
		m.offers = append(m.offers, m.offerOf[b])
	} else if survives && (len(m.records) == 0 || b.Rank.Beats(&m.records[len(m.records)-1].Rank)) {
		m.records = append(m.records, b)
	}
	var entries []*relay
	for _, entry := range planned.Relays {
		if origin := planned.Origin(entry); origin != entry {
			b.origin = m.relays[origin]
		}
		entries = append(entries, m.relays[entry])
	}
	if m.trial.Traffic.Standby && !b.wholeBody && len(entries) > 1 {
		b.standbys, m.sentAt[planned.Builder] = m.standbysOf(b, entries, m.now-m.sentAt[planned.Builder]), m.now
	}
	for _, entry := range planned.Relays {
		m.after(m.costs.hop+m.wayIn(b, m.relays[entry]), func() { m.offer(b, m.relays[entry]) })
	}
}

func (m *meter) pollAll(key auction.Key) {
	winners, date := map[*bid]bool{}, m.now
	m.poll(m.measured, key, func(_ *relay, a host.Answer) {
		winners[m.ledger.find(a.Bid)], m.waits = true, append(m.waits, m.now-date)
	})
	m.after(500*ms, func() { m.split += min(len(winners)-1, 1) })
}

func (m *meter) noteLeading(p *process, leader *bid) {
	if leader != nil && m.offerOf[leader] == nil {
		m.offerOf[leader] = &leaders.Offer{At: leader.offeredAt, Rank: leader.Rank}
	}
	m.sights[p.ID] = append(m.sights[p.ID], leaders.Sight{At: m.now + m.costs.hop, Leader: m.offerOf[leader]})
	for passed := &m.passed[p.ID]; *passed < len(m.records) && !m.records[*passed].Rank.Beats(&leader.Rank); *passed++ {
		record := m.records[*passed]
		m.reached[record]++
		took, relays := m.now+m.costs.hop-record.offeredAt, len(m.list(m.measured))
		if m.reached[record] == relays/2+1 {
			m.middles = append(m.middles, took)
		}
		if m.reached[record] == relays {
			m.times = append(m.times, took)
		}
	}
}

func (m *meter) figures() Figures {
	slots := m.trial.Slots
	f := Figures{Relays: len(m.relays), Replacing: m.replacing, Missed: m.missed, Violations: m.violations, Final: m.finals / time.Duration(slots), Uploads: m.counts["bid: uploaded"] / slots}
	f.FarBytes = m.farBytes / slots
	f.Agreement = 1 - float64(m.split)/float64(slots*pollsPerBurst)
	if slices.Sort(m.times); len(m.times) > 0 {
		f.Median, f.P90, f.P99 = m.times[len(m.times)/2], m.times[len(m.times)*9/10], m.times[len(m.times)*99/100]
	}
	if slices.Sort(m.middles); len(m.middles) > 0 {
		f.Middle, f.MiddleP99 = m.middles[len(m.middles)/2], m.middles[len(m.middles)*99/100]
	}
	if slices.Sort(m.waits); len(m.waits) > 0 {
		f.Wait, f.WaitP99 = m.waits[len(m.waits)/2], m.waits[len(m.waits)*99/100]
	}
	f.Voter, f.BusiestVoter = m.rates(isVoter)
	f.Follower, f.BusiestFollower = m.rates(group(isVoter).others)
	return f
}

func (m *meter) rates(g group) (mean, highest float64) {
	relays := m.list(g)
	for _, r := range relays {
		rate := float64(m.sent[r.ID]) / m.bursts.Seconds()
		mean, highest = mean+rate/float64(len(relays)), max(highest, rate)
	}
	return mean, highest
}
