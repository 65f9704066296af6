package traffic

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// mempool fills one slot's blocks. Builders may share blobs, and transactions only through a Pool.
type mempool struct {
	settings *Settings
	rng      *rand.Rand
	lastTx   uint32
	// blobTimes says when each blob appears, past those that the slot starts with.
	blobTimes []time.Duration
	blocks    map[int]*block
	// privatePools counts the pools of blobs, besides the shared one, that are in use.
	privatePools int
	// public is the part of the Pool that all builders know.
	public *flow
}

// block is a builder's latest. Its slices are shared with a bid, so they are
// copied before any change.
type block struct {
	txs       []Tx
	blobs     []int
	blobsSeen int
	// pool is the number of the first blob in its builder's pool.
	pool int
	// private is its builder's own part of the Pool, and has is the set of txs if there is one.
	private *flow
	has     map[Tx]bool
}

func newMempool(s *Settings, rng *rand.Rand, start, end time.Duration) *mempool {
	return &mempool{settings: s, rng: rng, blobTimes: arrivals(rng, s.BlobPool-s.Blobs, start, end), blocks: map[int]*block{}}
}

// next returns the contents of a builder's next bid.
func (m *mempool) next(builder int, due time.Duration) (txs []Tx, blobs []int) {
	s := m.settings
	if s.Payloads == Unique {
		return m.freshTxs(s.UniqueBytes, s.UniqueTxBytes), nil
	}
	b := m.blocks[builder]
	if b == nil {
		b = m.newBlock(s.Blobs, s.PrivateBlobs)
		m.blocks[builder] = b
	}
	switch {
	case s.Pool.Exists():
		b.txs = m.fromPool(b, due)
	case b.txs == nil:
		b.txs = m.freshTxs(s.SharedBytes, s.SharedTxBytes)
	default:
		b.txs = m.churn(b.txs)
	}
	m.takeNewBlobs(b, due)
	return b.txs, b.blobs
}

// unseen returns contents that no other bid has any part of.
func (m *mempool) unseen() (txs []Tx, blobs []int) {
	s := m.settings
	if s.Payloads == Unique {
		return m.freshTxs(s.UniqueBytes, s.UniqueTxBytes), nil
	}
	return m.freshTxs(s.SharedBytes, s.SharedTxBytes), m.newBlock(cmp.Or(s.LateWinnerBlobs, s.Blobs), true).blobs
}

func (m *mempool) newBlock(blobs int, privateBlobs bool) *block {
	s := m.settings
	b := &block{blobs: make([]int, blobs)}
	if privateBlobs {
		m.privatePools++
		b.pool = m.privatePools * s.BlobPool
	}
	for i := range b.blobs {
		b.blobs[i] = b.pool + i
	}
	return b
}

// freshTxs returns new transactions that total the given bytes.
func (m *mempool) freshTxs(bytes, meanSize int) []Tx {
	txs := make([]Tx, 0, bytes/meanSize+1)
	for bytes > 0 {
		size := m.drawSize(meanSize)
		if bytes-size < MinTxBytes {
			size = bytes
		}
		txs = append(txs, m.freshTx(uint32(size)))
		bytes -= size
	}
	return txs
}

// drawSize makes most transactions small and a few large, as on mainnet.
func (m *mempool) drawSize(mean int) int {
	return MinTxBytes + int(m.rng.ExpFloat64()*float64(mean-MinTxBytes))
}

// churned draws how many of a block's transactions its next bid replaces.
func (m *mempool) churned(transactions int) int {
	s := m.settings
	return int(math.Ceil((s.ChurnMin + m.rng.Float64()*(s.ChurnMax-s.ChurnMin)) * float64(transactions)))
}

func (m *mempool) freshTx(size uint32) Tx {
	m.lastTx++
	return Tx{ID: m.lastTx, Size: size}
}

// churn replaces a few of a block's transactions with fresh ones of the same size.
func (m *mempool) churn(old []Tx) []Tx {
	txs := slices.Clone(old)
	for left := m.churned(len(txs)); left > 0; {
		if i := m.rng.IntN(len(txs)); txs[i] == old[i] {
			txs[i] = m.freshTx(txs[i].Size)
			left--
		}
	}
	return txs
}

// takeNewBlobs lets each blob that has appeared displace a random one.
func (m *mempool) takeNewBlobs(b *block, now time.Duration) {
	for len(b.blobs) > 0 && b.blobsSeen < len(m.blobTimes) && m.blobTimes[b.blobsSeen] <= now {
		b.blobs = slices.Clone(b.blobs)
		b.blobs[m.rng.IntN(len(b.blobs))] = b.pool + len(b.blobs) + b.blobsSeen
		b.blobsSeen++
	}
}
