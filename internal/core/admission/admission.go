// Package admission chooses which bids are worth a payload upload.
//
// A bid is screened unread (screen.go), and waits in a queue at the relay that took it. That
// relay tells its region's scheduler of the best that it has (grants.go). The scheduler
// grants the best of the region as fast as its window of bytes in flight allows (scheduler.go,
// inflight.go), and the bid is then uploaded and handed to replication (upload.go). Most bids
// never get that far: they are outbid while they wait, having cost neither a signature check
// nor a byte of payload. sources.go says whose word for a bid's value is good enough to compete.
package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Gossip is what admission needs to know of the other relays' news.
type Gossip interface {
	Place(auction.Key, *auction.Rank) auction.Key
	Standing(auction.Key) tips.Standing
	FreshAt(auction.Slot) time.Duration
	InTouch() bool
}

// Replicator is where admitted bids go.
type Replicator interface {
	Bar(auction.Key) *auction.Rank
	Choose(slot auction.Slot, late roster.Regions) placement.Placement
	Striped(placement.Placement) bool
	TransferTime(bytes int) time.Duration
	Stage(replication.Upload, placement.Placement)
	Start(host.RequestID, replication.Upload, placement.Placement)
}

// Config is what admission works with.
type Config struct {
	Window     *window.Window
	Gossip     Gossip
	Replicator Replicator
	// Foreign reports whether another roster may serve a slot, and Claimed whether its block has been signed.
	Foreign, Claimed func(auction.Slot) bool
	// CloseAt, if set, is how long after its slot starts an auction takes bids.
	CloseAt *time.Duration
}

// Counts are totals of the bids that came to this relay.
type Counts struct{ Offers, Uploads uint64 }

// Admission holds a relay's bids until they are replicated or refused.
type Admission struct {
	*host.Host
	config Config
	Counts Counts

	sources *Sources
	// A bid is in one of these: early until its parent is announced, then in its auction's queue, then uploading.
	early     []*Waiting
	queues    []*queue
	uploading map[host.RequestID]*Waiting
	// late are the regions that the scheduler last said were late.
	late roster.Regions

	scheduler scheduler
}

// New returns an admission with no bids.
func New(h *host.Host, config Config) *Admission {
	return &Admission{
		Host: h, config: config, sources: NewSources(), uploading: map[host.RequestID]*Waiting{},
		scheduler: newScheduler(h, config.Replicator.Bar, config.Replicator.TransferTime),
	}
}

// Receive handles a message that is admission's, and ignores any other.
func (a *Admission) Receive(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Want:
		a.scheduler.onWant(from, m)
	case *message.Sent:
		a.scheduler.inFlight.add(m)
	case *message.Valid:
		a.scheduler.race.note(a.Roster.RegionOf(from.Peer), m)
	case *message.Receipt:
		a.scheduler.onReceipt(m)
	case *message.Grant:
		a.onGrant(m)
	case *message.WhoLeads:
		a.Send(from, &message.Leads{Key: m.Key, Rank: a.scheduler.lead(m.Key)})
	case *message.Leads:
		a.onLeads(m)
	}
}

// Tick refuses the bids that have waited in vain, and moves the rest along.
func (a *Admission) Tick() {
	a.early = slices.DeleteFunc(a.early, a.settleEarly)
	for _, q := range a.queues {
		if q.Len() == 0 {
			continue
		}
		if refusal := a.whyShut(q.auction.Key); refusal != nil {
			a.evict(q, q.TakeAll(), refusal)
		}
		a.refuse(waitedLong, q.TakeOlder(a.Now-waitLimit)...)
		a.advance(q)
	}
	a.scheduler.grant()
}

// Stored refuses the waiting bids that a newly stored one beats.
func (a *Admission) Stored(bid *auction.Bid) {
	if q := a.queueFor(bid.Key); q != nil {
		a.evict(q, q.TakeBelow(&bid.Rank), replication.Outbid)
	}
}

// Forget refuses the bids of the slots that have left the window.
func (a *Admission) Forget() {
	a.queues = slices.DeleteFunc(a.queues, func(q *queue) bool {
		past := q.auction.Key.Slot < a.config.Window.Oldest()
		if past {
			a.refuse(auction.SlotOver, q.TakeAll()...)
		}
		return past
	})
	a.sources.Forget(a.Now)
}

// Waiting counts the bids in an auction's queue.
func (a *Admission) Waiting(key auction.Key) int {
	if q := a.queueFor(key); q != nil {
		return q.Len()
	}
	return 0
}

// Tasks counts the bids in hand that are in no queue.
func (a *Admission) Tasks() int { return len(a.early) + len(a.uploading) }

// queueFor returns the queue of an auction, or nil if that is not open.
func (a *Admission) queueFor(key auction.Key) *queue {
	for _, q := range slices.Backward(a.queues) {
		if q.auction.Key == key {
			return q
		}
	}
	open := a.config.Window.Find(key)
	if !open.IsOpen() {
		return nil
	}
	a.queues = append(a.queues, newQueue(open))
	return a.queues[len(a.queues)-1]
}
