package traffic

import (
	"errors"
	"math"
	"slices"
	"time"
)

// Pool has builders draw on a finite set of transactions, so that one which leaves a block may come back.
type Pool struct {
	// Blocks is how many blocks' worth a builder knows. With 0 there is no pool, and every replacement is new.
	Blocks float64 `toml:"blocks"`
	// Rate is how many new ones a builder learns of in a second. Each pushes an old one out of its pool.
	Rate float64 `toml:"rate"`
	// PublicShare of them are known to all builders.
	PublicShare float64 `toml:"public_share"`
	// MovedShare of the transactions that stay from one bid to the next move to another place in the block.
	MovedShare float64 `toml:"moved_share"`
	// Ahead has streaming builders send their pools ahead of their bids.
	Ahead bool `toml:"ahead"`
}

// AheadEvery is how often a builder sends the transactions that it has learned of.
const AheadEvery = 250 * time.Millisecond

// GoesAhead reports whether builders have a pool, and send it ahead.
func (p *Pool) GoesAhead() bool { return p.Exists() && p.Ahead }

// Exists reports whether builders draw on a pool.
func (p *Pool) Exists() bool { return p.Blocks > 0 }

func (p *Pool) validate() error {
	if p.Blocks == 0 {
		return nil
	}
	return errors.Join(within("pool.blocks", p.Blocks, 2, 100), within("pool.rate", p.Rate, 0, 100_000),
		share("pool.public_share", p.PublicShare), share("pool.moved_share", p.MovedShare))
}

// flow is the public part of the pool, or one builder's private part.
type flow struct {
	txs  []Tx
	rate float64
	// arrived counts the new transactions since it opened.
	opened  time.Duration
	arrived int
	// all has those that it opened with, and then the new ones in order.
	all []Tx
}

// before returns how many of all have been learned of before a time.
func (f *flow) before(at time.Duration) int {
	if at == AtOpening {
		return 0
	}
	return min(len(f.txs)+max(int(f.rate*(at-f.opened).Seconds()), 0), len(f.all))
}

// HasPool reports whether the bid was drawn from its builder's pool.
func (b *Bid) HasPool() bool { return b.flows[0] != nil }

// Learned returns the transactions that join the pool of such a bid's builder between two times, whether or not it ever uses them.
func (b *Bid) Learned(from, to time.Duration) (txs []Tx) {
	for _, f := range b.flows {
		txs = append(txs, f.all[f.before(from):f.before(to)]...)
	}
	return txs
}

func (m *mempool) flowsOf(builder int) (flows [2]*flow) {
	if b := m.blocks[builder]; b != nil && b.private != nil {
		flows = [2]*flow{m.public, b.private}
	}
	return flows
}

func (m *mempool) newFlow(count int, share float64, now time.Duration) *flow {
	f := &flow{txs: make([]Tx, count), rate: share * m.settings.Pool.Rate, opened: now}
	for i := range f.txs {
		f.txs[i] = m.freshTx(uint32(m.drawSize(m.settings.SharedTxBytes)))
	}
	f.all = slices.Clone(f.txs)
	return f
}

func (m *mempool) advance(f *flow, now time.Duration) {
	for ; len(f.txs) > 0 && f.arrived < int(f.rate*(now-f.opened).Seconds()); f.arrived++ {
		i := m.rng.IntN(len(f.txs))
		f.txs[i] = m.freshTx(f.txs[i].Size)
		f.all = append(f.all, f.txs[i])
	}
}

// fromPool returns a builder's next transactions. Those that come in or move shift all that follow them.
func (m *mempool) fromPool(b *block, now time.Duration) []Tx {
	s := m.settings
	count := max(s.SharedBytes/s.SharedTxBytes, 1)
	known := int(s.Pool.Blocks * float64(count))
	public := int(s.Pool.PublicShare * float64(known))
	if m.public == nil {
		m.public = m.newFlow(public, s.Pool.PublicShare, now)
	}
	if b.private == nil {
		b.private, b.has = m.newFlow(known-public, 1-s.Pool.PublicShare, now), map[Tx]bool{}
	}
	m.advance(m.public, now)
	m.advance(b.private, now)
	if b.txs == nil {
		return m.drawOthers(b, count)
	}
	entering := m.drawOthers(b, m.churned(count))
	staying, leaving := m.takeOut(b.txs, len(entering))
	for _, tx := range leaving {
		delete(b.has, tx)
	}
	staying, moving := m.takeOut(staying, int(math.Round(s.Pool.MovedShare*float64(len(staying)))))
	return m.scatter(staying, append(entering, moving...))
}

// drawOthers picks transactions that a builder knows and its block lacks, and counts them as in the block.
func (m *mempool) drawOthers(b *block, count int) (drawn []Tx) {
	for len(drawn) < count {
		from, i := m.public.txs, m.rng.IntN(len(m.public.txs)+len(b.private.txs))
		if i >= len(from) {
			from, i = b.private.txs, i-len(from)
		}
		if !b.has[from[i]] {
			b.has[from[i]], drawn = true, append(drawn, from[i])
		}
	}
	return drawn
}

func (m *mempool) takeOut(txs []Tx, count int) (left, taken []Tx) {
	left = make([]Tx, 0, len(txs)-count)
	for i, chosen := range m.choose(len(txs), count) {
		if chosen {
			taken = append(taken, txs[i])
		} else {
			left = append(left, txs[i])
		}
	}
	return left, taken
}

// scatter puts more transactions at random places among some that keep their order.
func (m *mempool) scatter(ordered, more []Tx) []Tx {
	Shuffle(m.rng, more)
	all := make([]Tx, len(ordered)+len(more))
	for i, chosen := range m.choose(len(all), len(more)) {
		if chosen {
			all[i], more = more[0], more[1:]
		} else {
			all[i], ordered = ordered[0], ordered[1:]
		}
	}
	return all
}

// choose marks count random places of so many.
func (m *mempool) choose(places, count int) []bool {
	chosen := make([]bool, places)
	for count > 0 {
		if i := m.rng.IntN(places); !chosen[i] {
			chosen[i] = true
			count--
		}
	}
	return chosen
}
