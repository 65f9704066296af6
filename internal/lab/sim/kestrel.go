package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	burstTime       = 500 * ms
	burstBids       = 5_000
	kestrelBuilders = 300
	pollsPerBurst   = 10
)

// Figures describes the bursts of a healthy network. Links take time, and computing takes none.
type Figures struct {
	Relays int
	// Bid-to-everywhere runs from the offer of a best bid so far until every
	// relay would serve it or a better one. Missed counts those that never got there.
	Median, P99 time.Duration
	Missed      int
	// Agreement is the share of polls in which every relay named one winner.
	Agreement float64
	// Messages sent per second in a burst, on average and by the busiest.
	Voter, BusiestVoter, Follower, BusiestFollower float64
	Violations                                     []Violation
}

// Kestrel measures five regions of equal size under 10,000 bids a second with
// tight values. Each message between regions is lost with the given chance.
func Kestrel(relaysPerRegion, slots int, loss float64, seed uint64) Figures {
	s := shape{slotDuration: 2 * time.Second, linkPercent: 100, drift: usualDrift, farLoss: loss}
	voters := min(roster.MaxVotersPerRegion, relaysPerRegion-1+relaysPerRegion%2)
	for site := range kestrelRoundTrips {
		s.regions = append(s.regions, region{site: site, voters: voters, followers: relaysPerRegion - voters})
	}
	w := newWorld(s, newDice(seed), Trace{})
	m := &meter{world: w, slots: slots, reached: map[*bid]int{}, sent: make([]int, len(w.relays))}
	w.ledger.onLeading = m.noteLeading
	w.play(func() {
		w.startAll()
		for slot := range auction.Slot(slots) {
			m.runSlot(slot + 1)
		}
	})
	return m.figures()
}

// meter drives and measures a Kestrel run.
type meter struct {
	*world
	slots int
	// records are the slot's best bids so far, and passed says how many of them each relay has reached.
	records []*bid
	passed  []int
	reached map[*bid]int

	times         []time.Duration
	missed, split int
	sent          []int
}

func (m *meter) runSlot(slot auction.Slot) {
	m.runUntil(m.slotStart(slot) - 2*burstTime)
	key := m.open(slot)
	m.records, m.passed = nil, make([]int, len(m.relays))
	m.runFor(burstTime)

	m.tallySent(-1)
	for i := range burstBids {
		m.after(time.Duration(i)*burstTime/burstBids, func() { m.bidInBurst(key, i) })
	}
	for range pollsPerBurst {
		m.after(m.between(burstTime/2, burstTime), func() { m.pollAll(key) })
	}
	m.runFor(burstTime)
	m.tallySent(+1)

	m.runFor(time.Second)
	m.missed += len(m.records) - slices.Min(m.passed)
}

func (m *meter) tallySent(sign int) {
	for i, r := range m.relays {
		m.sent[i] += sign * r.process.sent
	}
}

// bidInBurst offers a bid that falls up to 0.5% short of a value that rises by 4%.
func (m *meter) bidInBurst(key auction.Key, i int) {
	wei := 1e12 * (1 + 0.04*float64(i)/burstBids) * (1 - 0.005*m.random.Float64())
	b := m.newBid(key, uint64(wei), 1+m.random.IntN(kestrelBuilders))
	if len(m.records) == 0 || b.Rank.Beats(&m.records[len(m.records)-1].Rank) {
		m.records = append(m.records, b)
	}
	m.offer(b, pick(m.dice, m.relays...))
}

func (m *meter) pollAll(key auction.Key) {
	winners := map[*bid]bool{}
	m.poll(everyone, key, func(_ *relay, a host.Answer) { winners[m.ledger.find(a.Bid)] = true })
	m.after(burstTime, func() { m.split += min(len(winners)-1, 1) })
}

func (m *meter) noteLeading(p *process, leader *bid) {
	for passed := &m.passed[p.ID]; *passed < len(m.records) && !m.records[*passed].Rank.Beats(&leader.Rank); *passed++ {
		record := m.records[*passed]
		if m.reached[record]++; m.reached[record] == len(m.relays) {
			m.times = append(m.times, m.now-record.offeredAt)
		}
	}
}

func (m *meter) figures() Figures {
	f := Figures{Relays: len(m.relays), Missed: m.missed, Violations: m.violations}
	f.Agreement = 1 - float64(m.split)/float64(m.slots*pollsPerBurst)
	if slices.Sort(m.times); len(m.times) > 0 {
		f.Median, f.P99 = m.times[len(m.times)/2], m.times[len(m.times)*99/100]
	}
	f.Voter, f.BusiestVoter = m.rates(isVoter)
	f.Follower, f.BusiestFollower = m.rates(group(isVoter).others)
	return f
}

func (m *meter) rates(g group) (mean, highest float64) {
	relays := m.list(g)
	for _, r := range relays {
		rate := float64(m.sent[r.ID]) / (float64(m.slots) * burstTime.Seconds())
		mean, highest = mean+rate/float64(len(relays)), max(highest, rate)
	}
	return mean, highest
}
