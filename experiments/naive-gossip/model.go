package main

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

const fanout = 3

// policy says which of the headers that a relay sees for the first time it passes on.
type policy string

const (
	forwardAll      policy = "all"
	forwardIfBetter policy = "if better"
)

type header struct {
	traffic.Bid
	rank auction.Rank
}

type relay struct {
	region    roster.Region
	idleCores int
	queue     []*header
	seen      map[*header]bool
	// raises is the history of the register, so the last is the winner now served.
	raises []raise

	sent, sentInBurst, deepestQueue int
}

type raise struct {
	at time.Duration
	to *header
}

func (r *relay) wouldRaise(h *header) bool {
	return len(r.raises) == 0 || h.rank.Beats(&r.raises[len(r.raises)-1].to.rank)
}

// model is one slot's auction. Times count from the start of the slot.
type model struct {
	trial
	random  *rand.Rand
	headers []*header
	relays  []*relay
	now     time.Duration
	agenda  agenda
}

func newModel(t trial, bids []traffic.Bid, random *rand.Rand) *model {
	m := &model{trial: t, random: random}
	for _, r := range t.Network.Relays() {
		m.relays = append(m.relays, &relay{region: r.Region, idleCores: t.Relay.Cores, seen: map[*header]bool{}})
	}
	for i, bid := range bids {
		h := &header{bid, auction.Rank{Value: bid.Value, BlockHash: ethtest.Hash("block", uint64(i))}}
		m.headers = append(m.headers, h)
		for _, entry := range bid.Relays {
			m.at(bid.Due, func() { m.arrive(m.relays[entry], h) })
		}
	}
	return m
}

func (m *model) at(when time.Duration, do func()) { heap.Push(&m.agenda, event{when, do}) }

// run goes on until every queue and link is empty.
func (m *model) run() {
	for len(m.agenda) > 0 {
		next, _ := heap.Pop(&m.agenda).(event)
		m.now = next.at
		next.do()
	}
}

func (m *model) arrive(r *relay, h *header) {
	r.queue = append(r.queue, h)
	m.takeNext(r)
	r.deepestQueue = max(r.deepestQueue, len(r.queue))
}

func (m *model) takeNext(r *relay) {
	if r.idleCores == 0 || len(r.queue) == 0 {
		return
	}
	h := r.queue[0]
	r.queue = r.queue[1:]
	r.idleCores--

	reading := m.costs.hop/2 + m.costs.decode
	if r.seen[h] {
		m.freeCore(r, reading)
		return
	}
	r.seen[h] = true
	m.at(m.now+reading+m.costs.verify, func() { m.merge(r, h) })
}

func (m *model) freeCore(r *relay, after time.Duration) {
	m.at(m.now+after, func() {
		r.idleCores++
		m.takeNext(r)
	})
}

func (m *model) merge(r *relay, h *header) {
	better := r.wouldRaise(h)
	if better {
		r.raises = append(r.raises, raise{m.now, h})
	}
	var sending time.Duration
	if better || m.policy == forwardAll {
		for _, peer := range m.drawPeers(r) {
			m.send(r, peer, h)
			sending += m.costs.hop / 2
		}
	}
	m.freeCore(r, sending)
}

func (m *model) drawPeers(r *relay) (peers []*relay) {
	for _, i := range m.random.Perm(len(m.relays)) {
		if m.relays[i] != r && len(peers) < fanout {
			peers = append(peers, m.relays[i])
		}
	}
	return peers
}

func (m *model) send(from, to *relay, h *header) {
	from.sent++
	if start, end := m.Traffic.BurstSpan(); start <= m.now && m.now < end {
		from.sentInBurst++
	}
	link := m.Network.Link(from.region, to.region)
	if m.random.Float64() >= link.Loss {
		jitter := time.Duration(m.random.Float64() * float64(link.Jitter))
		m.at(m.now+link.Delay+jitter, func() { m.arrive(to, h) })
	}
}

type event struct {
	at time.Duration
	do func()
}

// agenda is a heap of events, soonest first.
type agenda []event

func (a *agenda) Len() int           { return len(*a) }
func (a *agenda) Less(i, j int) bool { return (*a)[i].at < (*a)[j].at }
func (a *agenda) Swap(i, j int)      { (*a)[i], (*a)[j] = (*a)[j], (*a)[i] }

func (a *agenda) Push(x any) {
	e, _ := x.(event)
	*a = append(*a, e)
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
