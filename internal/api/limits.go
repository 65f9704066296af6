package api

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

// Limits on one request, after decompression.
const (
	maxBidBytes = payload.MaxBytes
	// Hex doubles a payload, and names and white space come on top.
	maxJSONBidBytes      = 2*maxBidBytes + 2<<20
	maxBlindedBlockBytes = 4 << 20
	maxRegistrations     = 100_000
	maxRegistrationBytes = 48 << 20
)

// Limits on what one address has under way. Its further requests wait.
const (
	maxBatchesPerSender   = 8
	maxReadBacksPerSender = 32
)

// Limits on slow senders and readers.
const (
	headerTimeout    = 5 * time.Second
	handshakeTimeout = 10 * time.Second
	bodyTimeout      = 15 * time.Second
	replyTimeout     = 30 * time.Second
	// idleTimeout outlasts an epoch, as proposers may call only once in each.
	idleTimeout = 10 * time.Minute
)

// Limits bounds what all clients together, and any one of them, can take. A
// zero field gets its default.
type Limits struct {
	// BidsInFlight bounds the bids that await an answer: 32,768.
	BidsInFlight int
	// BidsInFlightPerSender bounds one builder's streams together, or the
	// whole-body bids of one address: 8,192.
	BidsInFlightPerSender int
	// BytesPerSlot bounds what is uploaded for one Offer.Source: 4 GiB.
	BytesPerSlot int64
	// BodyMemory bounds the whole-body bids held at once: 128 MiB.
	// Registrations, signed blocks and saved bids each get half as much again.
	BodyMemory int
	// PieceCacheBytes bounds the pieces that streams may skip: 96 MiB.
	PieceCacheBytes int
}

func (l Limits) withDefaults() Limits {
	return Limits{
		BidsInFlight:          cmp.Or(l.BidsInFlight, 1<<15),
		BidsInFlightPerSender: cmp.Or(l.BidsInFlightPerSender, 1<<13),
		BytesPerSlot:          cmp.Or(l.BytesPerSlot, 4<<30),
		BodyMemory:            cmp.Or(l.BodyMemory, 128<<20),
		PieceCacheBytes:       cmp.Or(l.PieceCacheBytes, 96<<20),
	}
}

// quota shares out something that is taken and given back, so that no one
// holder can have it all.
type quota struct {
	what             string
	total, perHolder int
	refused          atomic.Uint64

	mu   sync.Mutex
	used int
	held map[string]int
}

func newQuota(what string, total, perHolder int) *quota {
	return &quota{what: what, total: total, perHolder: perHolder, held: make(map[string]int)}
}

func (q *quota) take(holder string, amount int) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held[holder]+amount > q.perHolder {
		q.refused.Add(1)
		return auction.Refuse(auction.Overloaded, "over the limit of %d %s for one sender", q.perHolder, q.what)
	}
	if q.used+amount > q.total {
		q.refused.Add(1)
		return auction.Refuse(auction.Overloaded, "the relay is at its limit of %d %s", q.total, q.what)
	}
	q.used += amount
	q.held[holder] += amount
	return nil
}

func (q *quota) giveBack(holder string, amount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used -= amount
	if q.held[holder] -= amount; q.held[holder] == 0 {
		delete(q.held, holder)
	}
}

// allowance counts the bytes uploaded by each source in the latest slots. Only
// bids that get a turn are counted, so the pace of turns bounds its size.
type allowance struct {
	limit int64

	mu    sync.Mutex
	spent map[auction.Slot]map[string]int64
}

func newAllowance(limit int64) *allowance {
	return &allowance{limit: limit, spent: make(map[auction.Slot]map[string]int64)}
}

func (a *allowance) check(source string, slot auction.Slot) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spent[slot][source] >= a.limit {
		return auction.Refuse(auction.Overloaded, "over the limit of %d bytes uploaded for slot %d", a.limit, slot)
	}
	return nil
}

func (a *allowance) spend(source string, slot auction.Slot, bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spent[slot] == nil {
		a.spent[slot] = make(map[string]int64)
		for earlier := range a.spent {
			if isStale(earlier, slot) {
				delete(a.spent, earlier)
			}
		}
	}
	a.spent[slot][source] += bytes
}

// isStale reports whether bidding for slot must be over, given that there is
// bidding for current. Two slots' auctions can overlap.
func isStale(slot, current auction.Slot) bool { return slot+1 < current }
