package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	// A relay that hears nothing from its scheduler asks for a sign of life, and
	// without one goes ahead unasked.
	probeAfter       = 60 * time.Millisecond
	schedulerSilence = 250 * time.Millisecond

	// wantSpacing keeps a relay's messages to the scheduler from growing with the bid rate.
	wantSpacing = 4 * time.Millisecond
	// A scan of the queue can be as long as the queue, so offers share one.
	scanSpacing = time.Millisecond
	rescanAfter = 5 * time.Millisecond
)

// queue is the bids waiting for one auction, and this relay's dealings with the scheduler about them.
type queue struct {
	Queue
	auction   *window.Auction
	scannedAt time.Duration

	wanted   auction.Rank
	wantedAt time.Duration
	// unansweredSince is when the scheduler was first asked and has not answered since.
	unansweredSince time.Duration
	nextUnasked     time.Duration

	// lead is the region's best bid, as the scheduler last told it.
	lead                                   auction.Rank
	leadAt, leadAskedAt, nextPrevalidation time.Duration
}

func newQueue(open *window.Auction) *queue {
	return &queue{
		auction: open, scannedAt: freshness.Never, wantedAt: freshness.Never, leadAt: freshness.Never, leadAskedAt: freshness.Never,
		unansweredSince: host.Forever, nextUnasked: freshness.Never, nextPrevalidation: freshness.Never,
	}
}

// contenders returns, lowest first, the bids that are not parked behind one in flight.
func (a *Admission) contenders(q *queue) []*Waiting {
	return q.Unparked(a.config.Replicator.Bar(q.auction.Key))
}

// advance pre-validates a bid if one is due, and tells the scheduler of the best that can compete.
func (a *Admission) advance(q *queue) {
	if q.Len() > 0 {
		a.WakeAt(a.Now + rescanAfter)
	}
	a.prevalidate(q)
	q.scannedAt = a.Now
	best := a.sources.ForGrant(a.contenders(q), a.Now)
	if best == nil {
		q.unansweredSince = host.Forever
		return
	}
	q.unansweredSince = min(q.unansweredSince, a.Now)
	silence := a.Now - q.unansweredSince
	if silence > schedulerSilence && a.Now >= q.nextUnasked {
		q.nextUnasked = a.Now + probeAfter
		a.useGrant(q, best)
		return
	}
	spacing := wantSpacing
	if best.Rank == q.wanted {
		spacing = wantRefresh
	}
	if a.Due(q.wantedAt + spacing) {
		q.wanted, q.wantedAt = best.Rank, a.Now
		a.Send(host.Direct(a.schedulerID()), &message.Want{Key: q.auction.Key, Rank: best.Rank, Probe: silence > probeAfter})
	}
}

// schedulerID returns the voter that paces this region. It stays the same from slot
// to slot, so that it remembers which regions are late.
func (a *Admission) schedulerID() roster.RelayID {
	if up := a.Peers.VotersUp(a.Self.Region, a.Now); len(up) > 0 {
		return up[0]
	}
	return a.Self.ID
}

func (a *Admission) onGrant(m *message.Grant) {
	q := a.queueFor(m.Key)
	if q == nil {
		return
	}
	q.unansweredSince, a.late = host.Forever, m.Late
	if m.Granted {
		q.wantedAt = freshness.Never
		if w := a.sources.ForGrant(a.contenders(q), a.Now); w != nil {
			a.useGrant(q, w)
		}
		a.advance(q)
	}
}
