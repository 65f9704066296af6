package transport

import (
	"slices"
	"time"
)

const (
	maxPeerTransfers = 1024
	maxPeerBytes     = 64 << 20
	silenceMargin    = 100 * time.Millisecond
)

// bulkQueue is the bulk messages that one peer has yet to confirm, and the link that they take.
type bulkQueue struct {
	transfers  []*transfer // in the order of sending
	bytes      int
	path       path
	pacer      pacer
	unanswered time.Time // when the first packet since the last report left
}

func (q *bulkQueue) add(x *transfer) {
	at := len(q.transfers)
	for at > 0 && x.before(q.transfers[at-1]) {
		at--
	}
	q.transfers = slices.Insert(q.transfers, at, x)
	q.bytes += x.size
}

// remove drops the transfers that match, and returns how many.
func (q *bulkQueue) remove(match func(*transfer) bool) uint64 {
	before := len(q.transfers)
	q.transfers = slices.DeleteFunc(q.transfers, func(x *transfer) bool {
		if !match(x) {
			return false
		}
		q.bytes -= x.size
		x.end()
		return true
	})
	return uint64(before - len(q.transfers))
}

func (q *bulkQueue) overfull() bool {
	return len(q.transfers) > maxPeerTransfers || q.bytes > maxPeerBytes
}

// shed drops one of the least urgent transfers: the oldest that has not begun, since dropping
// those under way would let an overloaded link finish none, or else the oldest.
func (q *bulkQueue) shed() uint64 {
	least := q.transfers[len(q.transfers)-1].urgency
	at := slices.IndexFunc(q.transfers, func(x *transfer) bool { return x.urgency == least && !x.begun() })
	if at < 0 {
		at = slices.IndexFunc(q.transfers, func(x *transfer) bool { return x.urgency == least })
	}
	victim := q.transfers[at]
	return q.remove(func(x *transfer) bool { return x == victim })
}

// silent reports whether the peer has stopped answering. It then gets only probes, which leaves
// the bandwidth to the others.
func (q *bulkQueue) silent(now time.Time) bool {
	return !q.unanswered.IsZero() && now.Sub(q.unanswered) > 2*q.path.roundTrip+silenceMargin
}

// next returns the transfer with shards to send first, and the one to probe first. Either may be nil.
func (q *bulkQueue) next(now time.Time) (send, probe *transfer) {
	if q.silent(now) {
		return nil, q.transfers[0]
	}
	for _, x := range q.transfers {
		switch {
		case x.sending() && send == nil && x.wantedBy.Err() == nil:
			send = x
		case !x.sending() && (probe == nil || x.probeAt.Before(probe.probeAt)):
			probe = x
		}
	}
	return send, probe
}
