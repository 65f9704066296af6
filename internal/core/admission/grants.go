package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// wantSpacing keeps a relay's messages to the scheduler from growing with the bid rate.
	wantSpacing = 4 * time.Millisecond
	// wantRefresh is how often a relay repeats itself to the scheduler, which forgets one that falls silent.
	wantRefresh = 30 * time.Millisecond
	// A relay that hears nothing from its scheduler asks for a sign of life, and without one goes ahead unasked.
	probeAfter, schedulerSilence = 2 * wantRefresh, 8 * wantRefresh
)

// contender returns the offer that should have this relay's next grant, if any. Those that are not expected to be sold get every other one at most.
func (a *Admission) contender(q *queue) *waiting {
	if prospects := a.config.Replicator; q.waiting > 0 && prospects.Stalled(q.key) {
		if w := a.contenderAmong(q, func(w *waiting) bool { return !prospects.Doubts(q.key, &w.Rank.Builder) }); w != nil {
			return w
		}
	}
	return a.contenderAmong(q, func(*waiting) bool { return true })
}

// firmContender returns the best firm offer that is valid or whose sender is believed, or nil if a bid in flight beats it.
// A stranger's waits while it has no share of the disks, so that what room there is goes to the best and not the luckiest.
func (a *Admission) firmContender(q *queue, among func(*waiting) bool) (best *waiting) {
	consider := func(w *waiting) (tryNext bool) {
		if a.diskIsSpent(w.account) || !among(w) {
			return true
		}
		if best == nil || w.Rank.Beats(&best.Rank) {
			best = w
		}
		return false
	}
	q.valid.Descend(consider)
	for class := range classes {
		if a.pools[class].credit.good(a.Now) && (class != stranger || !a.spent(a.strangersDisk)) {
			q.heads[class].Descend(consider)
		}
	}
	if best == nil || a.isHeldBack(best) {
		return nil
	}
	return best
}

func (a *Admission) advanceAll() {
	for _, q := range a.queues {
		a.advance(q)
	}
}

// advance gives the turns that are due, and sends the best contender or tells the scheduler of it.
func (a *Admission) advance(q *queue) {
	if q.waiting > 0 {
		a.giveTurns()
		a.WakeAt(a.Now + wantRefresh) // the bid that holds the others back may fail
	}
	a.tellOfLull(q)
	best := a.contender(q)
	if best == nil {
		q.unansweredSince = host.Forever
		return
	}
	q.unansweredSince = min(q.unansweredSince, a.Now)
	silence := a.Now - q.unansweredSince
	// A stranger waits for a grant, which alone tells a follower what strangers have stored elsewhere. So does a bid that may be underway.
	if a.lent && best.account.class != stranger && !best.Standby || silence > schedulerSilence+a.Peers.Backlog() && a.Now >= q.nextUnasked {
		if q.nextUnasked = a.Now + probeAfter; !a.lent {
			a.pace.Light = 0 // nobody is there to give it the way
		}
		a.useGrant(best)
		a.advance(q)
		return
	}
	spacing := wantSpacing
	if best == q.wanted {
		spacing = wantRefresh
	}
	if a.Due(q.wantedAt + spacing) {
		q.wanted, q.wantedAt = best, a.Now
		a.tellScheduler(&message.Want{Key: q.key, Rank: best.Rank, Valid: best.upload != nil, Probe: silence > probeAfter, Urgent: q.urgent, Replaceable: best.Sequence != 0, Streaming: q.stream.flows(streamStart)})
	}
}

func (a *Admission) tellScheduler(m message.Message) { a.Send(host.Direct(a.schedulerID()), m) }

// schedulerID returns the voter that paces this region, which is one with time to spare if there is any.
func (a *Admission) schedulerID() roster.RelayID {
	if up := a.Peers.QuickVoters(a.Self.Region, a.Now); len(up) > 0 {
		return up[0]
	}
	return a.Self.ID
}

func (a *Admission) hearPace(pace message.Pace) {
	if a.pace = pace; !a.Self.Voter {
		a.Peers.Told(pace.Backlog, a.Now)
	}
}

func (a *Admission) onGrant(m *message.Grant) {
	a.strangersDisk.paidAt = max(a.strangersDisk.paidAt, a.Now+m.StrangersOwe)
	a.hearPace(m.Pace)
	q := a.queueFor(m.Key)
	if q == nil {
		return
	}
	q.unansweredSince = host.Forever
	switch {
	case m.Granted:
		if best := a.contender(q); best == nil || !a.useGrant(best) {
			a.tellScheduler(&message.Sent{Key: m.Key, Returned: true})
		}
	case m.Doubted != nil && q.wanted != nil && q.wanted.Rank.Builder == *m.Doubted && q.wanted.upload == nil:
		a.spend(q.wanted.account)
	default:
		return
	}
	q.wantedAt = freshness.Never
	a.advance(q)
}
