// Package admission chooses which bids are worth a payload upload.
//
// A bid is screened unread (screen.go), and waits at the relay that took it (queue.go). That relay
// tells its region's scheduler of the best that it has (grants.go). The scheduler grants the best of
// the region while the window has room (scheduler.go, window.go, cost.go, heavy.go), unless another region would
// overtake it (rivals.go, race.go). The bid is then uploaded and handed to replication (upload.go). Most bids never get that far: they are
// outbid while they wait, having cost neither a signature check nor a byte of payload.
//
// A bid's value is only a claim until it has been checked, so it competes only on its sender's
// credit. A sender that has none gets its bids checked first, in its turn (accounts.go).
package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Gossip is what admission needs to know of the other relays' news.
type Gossip interface {
	Outechoed(auction.Key, auction.Rank) bool
	Place(key auction.Key, parentRoot auction.Hash, rank *auction.Rank) auction.Key
	QuorumAnnounces(auction.Key) bool
	Standing(auction.Key) tips.Standing
	FreshAt(auction.Slot) time.Duration
	InTouch() bool
	WhyAbandoned(auction.Key) *auction.Refusal
	WhyOverruled(auction.Key) *auction.Refusal
	WhyUnplaced(key auction.Key, parentRoot auction.Hash, rank *auction.Rank) *auction.Refusal
	WhyStale() *auction.Refusal
}

// Replicator is where admitted bids go.
type Replicator interface {
	Bar(auction.Key) *auction.Rank
	Underway(auction.Key, *auction.Rank) bool
	Lead() time.Duration
	Liveness
	Prospects
	Choose(auction.Slot) placement.Placement
	TransferTime(bytes int) time.Duration
	Striped(placement.Placement) bool
	Stage(replication.Upload, placement.Placement)
	Pledge(replication.Upload, placement.Placement)
	Start(host.RequestID, replication.Upload, placement.Placement)
}

// Prospects says which bids and whose offers are not expected to be sold, and whether it is the others' turn.
type Prospects interface {
	Futile(step auction.Hash) bool
	Doubts(auction.Key, *auction.PublicKey) bool
	Stalled(auction.Key) bool
	SecondOverdue(auction.Key) bool
}

// Outbidding is an effect: a firm bid is stored, so no lower one of its auction needs any more work.
type Outbidding struct{ Bid *auction.Bid }

// Config is what admission works with.
type Config struct {
	Window     *window.Window
	Gossip     Gossip
	Replicator Replicator
	Lanes      *lanes.Keeper
	// Foreign reports whether another roster may serve a slot, and Claimed whether an auction's proposer has signed a block.
	Foreign func(auction.Slot) bool
	Claimed func(auction.Key) bool
	// MayBePledged reports whether some relay may let a bid stand on collateral, even if this one would not.
	MayBePledged func(bid *auction.Bid, listed bool) bool
	// PledgeFailed answers for such a bid that has not passed. The flag says that this relay knows it to be secured.
	PledgeFailed func(request host.RequestID, bid *auction.Bid, refusal *auction.Refusal, secured bool)
	// WhyNotTake, if set, says why a bid could not be sold.
	WhyNotTake func(auction.Bid) *auction.Refusal
	// CloseAt, if set, says how long after a slot starts its auctions take bids, or gives nil for no limit. It must not block.
	CloseAt func(auction.Slot) *time.Duration
}

// Counts are totals of the bids that came to this relay.
type Counts struct{ Offers, Uploads uint64 }

// Admission holds a relay's bids until they are replicated or refused.
type Admission struct {
	*host.Host
	config Config
	Counts Counts

	// A bid is in byRank and byDeadline while it waits, and otherwise in uploading.
	byRank, byDeadline *offers
	uploading          map[host.RequestID]*waiting
	queues             []*queue
	// standbys are in order of arrival, and may have left their queues.
	standbys []standby
	lead     lead
	// These offers' refusals wait for a quorum's news: of their roots, and then of the better bid.
	unplaced, beaten []*beaten
	beatenOf         map[accountName]int
	// lastOutbid is kept so that a beaten bid allocates nothing.
	lastOutbid   *auction.Refusal
	lastOutbidOn auction.Hash

	accounts map[accountName]*account
	// suspects says until when a key counts as one.
	suspects map[accountName]time.Duration
	pools    [classes]pool
	// strangersDisk is what unlisted builders have had stored, at any relay.
	strangersDisk meter
	launches      meter

	// lent is set while the scheduler lets this relay send one bid unasked.
	lent bool
	// pace is its last word on the network, and fullUntil on further copies.
	pace      message.Pace
	fullUntil time.Duration
	scheduler scheduler
	watch     watch
}

// New returns an admission with no bids.
func New(h *host.Host, config Config) *Admission {
	a := &Admission{
		Host: h, config: config, byRank: newOffers(rankOrder), byDeadline: newOffers(deadlineOrder),
		uploading: map[host.RequestID]*waiting{}, accounts: map[accountName]*account{}, suspects: map[accountName]time.Duration{},
		beatenOf: map[accountName]int{},
	}
	for class := range a.pools {
		a.pools[class] = newPool()
	}
	a.watch.Host = h
	a.scheduler = scheduler{flights: flights{watch: &a.watch, regions: config.Replicator, prospects: config.Replicator, Host: h, transferTime: config.Replicator.TransferTime}, bar: config.Replicator.Bar, underway: config.Replicator.Underway, strangersDisk: &a.strangersDisk, waitingSince: host.Forever}
	return a
}

// Receive handles a message that is admission's, and ignores any other.
func (a *Admission) Receive(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Want:
		a.scheduler.onWant(from, m)
	case *message.Sent:
		a.scheduler.onSent(from, m)
	case *message.Receipt:
		a.watch.time(m)
		a.scheduler.onReceipt(m)
	case *message.Valid:
		a.overtake(&m.Bid)
		a.scheduler.proved(&m.Bid)
		a.scheduler.onValid(from.Peer, m)
		if from.Peer != a.Self.ID {
			a.strangersDisk.charge(a.Now, diskTime(m.StrangersBytes))
			if len(m.SentTo) > 0 {
				a.watch.add(&m.Bid, from.Peer)
			}
		}
	case *message.Lull:
		a.scheduler.onLull(m)
	case *message.Launches:
		a.scheduler.onLaunches(from.Peer, m)
	case *message.Way:
		a.scheduler.onLaunches(from.Peer, new(launchesOf(m)))
	case *message.Copied:
		a.scheduler.onCopied(from, m)
	case *message.NoRoom:
		a.fullUntil = a.Now + m.For
	case *message.Grant:
		a.onGrant(m)
	case *message.Loan:
		a.lent = m.Open
		a.hearPace(m.Pace)
		a.advanceAll()
	}
}

// Tick refuses the bids that have waited in vain, and moves the rest along.
func (a *Admission) Tick() {
	a.watch.reckon()
	a.Heard()
	a.takeOver()
	if a.byRank.Len() > 0 {
		a.placeEarly()
		for _, q := range a.queues {
			if q.waiting == 0 {
				continue
			}
			if refusal := a.whyShut(q.key); refusal != nil {
				a.evict(q.key, nil, refusal)
			}
		}
		a.sweepReplaced()
		a.expire()
		a.setSlowAside()
		a.advanceAll()
	}
	a.scheduler.grant()
}

// Stored refuses the waiting bids that a newly stored one beats, and returns the credit of those that it has passed.
func (a *Admission) Stored(bid *auction.Bid) {
	if !bid.Replaceable() {
		a.Emit(Outbidding{bid})
		a.evict(bid.Key, &bid.Rank, replication.Outbid)
	}
	a.scheduler.passed(bid)
	a.scheduler.grant()
}

// Forget refuses the bids of the slots that have left the window.
func (a *Admission) Forget() {
	past := func(q *queue) bool { return q.key.Slot < a.config.Window.Oldest() }
	for _, q := range a.queues {
		if past(q) {
			a.refuse(a.config.Window.WhyOver(q.key.Slot), a.takeBelow(q.key, nil)...)
		}
	}
	a.queues = slices.DeleteFunc(a.queues, past)
	a.forgetAccounts()
	a.watch.forget(a.config.Window.Oldest())
}

// Waiting counts the bids in an auction's queue.
func (a *Admission) Waiting(key auction.Key) int {
	if q := a.queueFor(key); q != nil {
		return q.waiting
	}
	return 0
}

// Tasks counts the bids in hand that are in no queue.
func (a *Admission) Tasks() int {
	tasks := a.byRank.Len() + len(a.uploading) + len(a.unplaced) + len(a.beaten)
	for _, q := range a.queues {
		tasks -= q.waiting
	}
	return tasks
}
