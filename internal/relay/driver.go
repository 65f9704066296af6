package relay

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/inbox"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// driver lets many goroutines share the protocol: one node for each roster.
// Each goroutine brings its event under a lock, which costs less than a hand-off
// to one that owns the nodes.
type driver struct {
	now func() node.Time
	// collect gives the nodes the notices that the tables have posted by now.
	collect func()
	// perform carries out an effect. It runs under the lock, so it must not block.
	perform func(host.Effect)
	// publish is given the winners after the events that may have changed them, under the lock too.
	publish func(*headers.Snapshot)

	// gather runs a function, and then sends the messages that it queued, with no hand-off to another thread.
	gather func(func())

	offering sync.Mutex

	// inbox has the messages of the packets that have been read.
	inboxMu sync.Mutex
	inbox   inbox.Inbox
	backlog backlog

	// served has the bids whose headers have left since the node's last event.
	servedMu sync.Mutex
	served   []*auction.Bid

	mu          sync.Mutex
	epochs      *membership.Epochs
	timer       *time.Timer
	timerAt     time.Duration
	requests    map[host.RequestID]request
	lastRequest host.RequestID
	nextExpiry  time.Duration
}

func newDriver(epochs *membership.Epochs, now func() node.Time, collect func(), perform func(host.Effect), publish func(*headers.Snapshot), gather func(func())) *driver {
	return &driver{
		now: now, collect: collect, perform: perform, publish: publish, gather: gather,
		epochs: epochs, timer: time.NewTimer(0), requests: map[host.RequestID]request{},
	}
}

// run ticks the node until ctx ends. It calls catchUp first, since a tick may answer requests that have waited.
func (d *driver) run(ctx context.Context, catchUp func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.timer.C:
			catchUp()
			d.gather(d.tick)
		}
	}
}

func (d *driver) tick() {
	d.inspect(func(epochs *membership.Epochs, now node.Time) {
		d.timerAt = 0
		d.dispatch(epochs.Step(now, node.Tick{}))
		d.expire(now.Mono)
		d.publish(epochs.Snapshot())
	})
}

// step gives the node one event, and sends the messages that come of it.
func (d *driver) step(event node.Event) {
	d.gather(func() {
		d.inspect(func(epochs *membership.Epochs, now node.Time) {
			d.dispatch(epochs.Step(now, event))
			d.publish(epochs.Snapshot())
		})
	})
}

// serving has the node learn of a header before any event that follows from it, with no wait for the lock.
func (d *driver) serving(bid *auction.Bid) {
	d.servedMu.Lock()
	defer d.servedMu.Unlock()
	d.served = append(d.served, bid)
}

func (d *driver) takeServed() (bids []*auction.Bid) {
	d.servedMu.Lock()
	defer d.servedMu.Unlock()
	bids, d.served = d.served, nil
	return bids
}

// post leaves a peer's message for readInbox. It has waited so long already.
func (d *driver) post(m node.Received, waited time.Duration) {
	arrived := d.now().Mono - waited
	d.inboxMu.Lock()
	defer d.inboxMu.Unlock()
	d.inbox.Add(m, arrived)
}

func (d *driver) nextPosted(now time.Duration) (m node.Received, found bool) {
	d.inboxMu.Lock()
	defer d.inboxMu.Unlock()
	m, waited, found := d.inbox.Next(now)
	d.backlog.note(waited, now)
	return m, found
}

func (d *driver) hasPosted() bool {
	d.inboxMu.Lock()
	defer d.inboxMu.Unlock()
	return d.inbox.Len() > 0
}

// readInbox gives the node posted messages for one turn of the lock, and reports whether any are left.
// With full cores each turn can take milliseconds to come, so a turn for each message would let them pile up for seconds.
func (d *driver) readInbox(catchUp func()) (more bool) {
	if !d.hasPosted() {
		return false
	}
	catchUp() // a reply vouches for this relay's view of the chain
	d.inspect(func(epochs *membership.Epochs, now node.Time) {
		epochs.Burst()
		for range inbox.Turn {
			m, found := d.nextPosted(now.Mono)
			if !found {
				break
			}
			if effects := epochs.Step(now, m); len(effects) > 0 { // a client may hear of one, and then look in the snapshot
				d.dispatch(effects)
				d.publish(epochs.Snapshot())
			}
			now = d.begin()
		}
		d.dispatch(epochs.EndBurst())
		d.publish(epochs.Snapshot())
	})
	return d.hasPosted()
}

// inspect runs a function under the lock. The clocks are read there too, so that
// time never runs backwards for the node, and no wait for the lock goes uncounted.
func (d *driver) inspect(look func(*membership.Epochs, node.Time)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer guard.Fatal()
	look(d.epochs, d.begin())
	if wake := d.epochs.NextWake(); wake != d.timerAt {
		d.timerAt = wake
		d.timer.Reset(wake - d.now().Mono)
	}
}

// begin comes before each event. It tells the node what has happened outside the lock, and returns the time.
func (d *driver) begin() node.Time {
	now := d.now()
	d.collect()
	for _, bid := range d.takeServed() {
		d.dispatch(d.epochs.Step(now, node.Served{Bid: bid}))
		d.publish(d.epochs.Snapshot())
	}
	return now
}

// dispatch carries out effects. Call it under the lock.
func (d *driver) dispatch(effects []host.Effect) {
	for _, effect := range effects {
		switch e := effect.(type) {
		case admission.Validate:
			d.validate(e)
		case host.Answer:
			d.answer(e)
		default:
			d.perform(effect)
		}
	}
}

// offer runs a function that dispatches a batch of bids. Batches queue for the lock among
// themselves first, so that gossip and proposers wait behind one of them, and not thousands.
func (d *driver) offer(batch func(*membership.Epochs, node.Time)) {
	d.offering.Lock()
	defer d.offering.Unlock()
	d.gather(func() { d.inspect(batch) })
}

// ask makes a request that needs no Validate, and waits for its answer. The node
// finishes the work even if ctx ends first.
func (d *driver) ask(ctx context.Context, request func(host.RequestID) node.Event) (host.Answer, error) {
	replies := make(chan host.Effect, 1)
	d.gather(func() {
		d.inspect(func(epochs *membership.Epochs, now node.Time) {
			d.dispatch(epochs.Step(now, request(d.newRequest(now.Mono, func(reply host.Effect) { replies <- reply }))))
		})
	})
	select {
	case reply := <-replies:
		answer, _ := reply.(host.Answer)
		return answer, asError(answer.Refusal)
	case <-ctx.Done():
		return host.Answer{}, ctx.Err()
	}
}

// asError keeps a nil refusal from becoming an error that is not nil.
func asError(refusal *auction.Refusal) error {
	if refusal == nil {
		return nil
	}
	return refusal
}

func asRefusal(err error) *auction.Refusal {
	if err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*auction.Refusal](err); ok {
		return refusal
	}
	return auction.Refuse(auction.Unavailable, "%v", err)
}
