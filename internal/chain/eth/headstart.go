package eth

import (
	"hash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// rememberedLists is far above the bids that are validated at once.
	rememberedLists = 256
	// batchBytes takes about as long to hash as to wake a thread a few times.
	batchBytes = 48 << 10
)

// HeadStart hashes a payload's pieces while others are arriving, so that Summarise finds that done. All is remembered by
// the pieces' names, so a wrong guess at what a piece is only wastes time. Its methods may be called at once, and only Finish waits.
type HeadStart struct {
	validator *Validator
	slot      auction.Slot

	mu                 sync.Mutex
	list, transactions line
	runs               payload.Payload
	keccak             hash.Hash
	finished           atomic.Bool
}

// line works through batches of pieces, one at a time.
type line struct {
	work    func(payload.Payload)
	pending payload.Payload
	bytes   int
	done    chan struct{}
}

func (l *line) add(piece payload.Piece) {
	if l.pending, l.bytes = append(l.pending, piece), l.bytes+len(piece.Data); l.bytes >= batchBytes {
		l.start()
	}
}

func (l *line) start() {
	batch, earlier, done := l.pending, l.done, make(chan struct{})
	l.pending, l.bytes, l.done = make(payload.Payload, 0, len(batch)), 0, done
	go func() {
		defer close(done)
		if earlier != nil {
			<-earlier
		}
		guard.Do(func() { l.work(batch) })
	}()
}

// HeadStart begins one payload.
func (v *Validator) HeadStart(slot auction.Slot) *HeadStart {
	h := &HeadStart{validator: v, slot: slot, keccak: newListHasher()}
	h.list.work, h.transactions.work = h.hashRuns, h.examine
	return h
}

// Run takes the next piece of the access list.
func (h *HeadStart) Run(piece payload.Piece) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.finished.Load() { // or the hash would not be that of the runs which it is remembered by
		h.runs = append(h.runs, piece)
		h.list.add(piece)
	}
}

// Transaction takes a piece that may be one.
func (h *HeadStart) Transaction(piece payload.Piece) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.transactions.add(piece)
}

func (h *HeadStart) hashRuns(runs payload.Payload) {
	for _, run := range runs {
		h.keccak.Write(run.Data)
	}
}

func (h *HeadStart) examine(pieces payload.Payload) {
	if !h.finished.Load() {
		_ = h.validator.CheckTransactions(h.slot, slices.DeleteFunc(pieces, func(p payload.Piece) bool { return !isUsual(p.Data) })) // no usual one fails
	}
}

// Finish follows the last piece. It leaves the transactions that are not begun to Summarise, which has all the cores.
func (h *HeadStart) Finish() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.finished.Swap(true) {
		return
	}
	if len(h.runs) > 0 {
		h.list.start()
		done, keccak := h.list.done, h.keccak
		hashed := sync.OnceValue(func() auction.Hash { <-done; return auction.Hash(keccak.Sum(nil)) })
		h.validator.lists.put(h.runs.RootOfNames(), hashed, h.slot)
	}
	if h.transactions.done != nil {
		<-h.transactions.done
	}
}
