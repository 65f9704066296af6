package relay

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/node"
	"github.com/tollgate-relay/tollgate/internal/protocol/succession"
)

// driver lets many goroutines share the protocol: a line of nodes, one per roster.
// Each goroutine brings its event under a lock, which costs less than a hand-off
// to one that owns the line.
type driver struct {
	now func() node.Time
	// perform carries out an effect. It runs under the lock, so it must not block.
	perform func(node.Effect)

	offering sync.Mutex

	mu      sync.Mutex
	line    *succession.Line
	timer   *time.Timer
	timerAt time.Duration
	// requests holds the channel on which each open request hears from the node.
	requests   map[node.Ticket]chan node.Effect
	lastTicket node.Ticket
}

func newDriver(line *succession.Line, now func() node.Time, perform func(node.Effect)) *driver {
	return &driver{
		now: now, perform: perform,
		line: line, timer: time.NewTimer(0), requests: map[node.Ticket]chan node.Effect{},
	}
}

// run ticks the node until ctx ends. Each tick runs inside gather, which sends its messages.
func (d *driver) run(ctx context.Context, gather func(func())) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.timer.C:
			gather(d.tick)
		}
	}
}

func (d *driver) tick() {
	d.step(func(l *succession.Line, now node.Time) []node.Effect {
		d.timerAt = 0
		return l.Tick(now)
	})
}

// step gives the node one event. The clocks are read under the lock, so that
// time never runs backwards for the node, and no wait for the lock goes uncounted.
func (d *driver) step(event func(*succession.Line, node.Time) []node.Effect) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	for _, effect := range event(d.line, now) {
		switch e := effect.(type) {
		case node.Validate:
			d.requests[e.Ticket] <- effect
		case node.Answer:
			d.requests[e.Ticket] <- effect
			delete(d.requests, e.Ticket)
		default:
			d.perform(effect)
		}
	}
	if wake := d.line.NextWake(); wake != d.timerAt {
		d.timerAt = wake
		d.timer.Reset(wake - now.Mono)
	}
}

// inspect runs a function that reads the node, or changes it with no effects.
func (d *driver) inspect(look func(*succession.Line, node.Time)) {
	d.step(func(l *succession.Line, now node.Time) []node.Effect { look(l, now); return nil })
}

// open starts a client's request. Its channel gets at most one Validate, then one Answer.
func (d *driver) open(event func(*succession.Line, node.Time, node.Ticket) []node.Effect) <-chan node.Effect {
	replies := make(chan node.Effect, 2)
	d.step(func(l *succession.Line, now node.Time) []node.Effect {
		d.lastTicket++
		d.requests[d.lastTicket] = replies
		return event(l, now, d.lastTicket)
	})
	return replies
}

// offer opens a bid's request. Bids queue for the lock among themselves first, so
// that gossip and proposers wait behind one of them, and not behind thousands.
func (d *driver) offer(event func(*succession.Line, node.Time, node.Ticket) []node.Effect) <-chan node.Effect {
	d.offering.Lock()
	defer d.offering.Unlock()
	return d.open(event)
}

// ask makes a request that needs no Validate, and waits for its answer. The node
// finishes the work even if ctx ends first.
func (d *driver) ask(ctx context.Context, event func(*succession.Line, node.Time, node.Ticket) []node.Effect) (node.Answer, error) {
	select {
	case reply := <-d.open(event):
		answer, _ := reply.(node.Answer)
		return answer, asError(answer.Refusal)
	case <-ctx.Done():
		return node.Answer{}, ctx.Err()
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
