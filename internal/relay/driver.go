package relay

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/node"
)

// driver lets many goroutines share one node. Each brings its event under a
// lock, which costs less than a hand-off to a goroutine that owns the node.
type driver struct {
	now func() node.Time
	// perform carries out an effect. It runs under the lock, so it must not block.
	perform func(node.Effect)

	mu      sync.Mutex
	node    *node.Node
	timer   *time.Timer
	timerAt time.Duration
	// requests holds the channel on which each open request hears from the node.
	requests   map[node.Ticket]chan node.Effect
	lastTicket node.Ticket
}

func newDriver(config node.Config, now func() node.Time, perform func(node.Effect)) *driver {
	return &driver{
		now: now, perform: perform,
		node: node.New(config, now()), timer: time.NewTimer(0), requests: map[node.Ticket]chan node.Effect{},
	}
}

// run ticks the node until ctx ends.
func (d *driver) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.timer.C:
			d.step(func(n *node.Node, now node.Time) []node.Effect {
				d.timerAt = 0
				return n.Tick(now)
			})
		}
	}
}

// step gives the node one event. The clocks are read under the lock, so that
// time never runs backwards for the node, and no wait for the lock goes uncounted.
func (d *driver) step(event func(*node.Node, node.Time) []node.Effect) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	for _, effect := range event(d.node, now) {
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
	if wake := d.node.NextWake(); wake != d.timerAt {
		d.timerAt = wake
		d.timer.Reset(wake - now.Mono)
	}
}

// inspect runs a function that reads the node, or changes it with no effects.
func (d *driver) inspect(look func(*node.Node, node.Time)) {
	d.step(func(n *node.Node, now node.Time) []node.Effect { look(n, now); return nil })
}

// open starts a client's request. Its channel gets at most one Validate, then one Answer.
func (d *driver) open(event func(*node.Node, node.Time, node.Ticket) []node.Effect) <-chan node.Effect {
	replies := make(chan node.Effect, 2)
	d.step(func(n *node.Node, now node.Time) []node.Effect {
		d.lastTicket++
		d.requests[d.lastTicket] = replies
		return event(n, now, d.lastTicket)
	})
	return replies
}

// ask makes a request that needs no Validate, and waits for its answer. The node
// finishes the work even if ctx ends first.
func (d *driver) ask(ctx context.Context, event func(*node.Node, node.Time, node.Ticket) []node.Effect) (node.Answer, error) {
	select {
	case reply := <-d.open(event):
		answer, _ := reply.(node.Answer)
		return answer, refusalOf(answer)
	case <-ctx.Done():
		return node.Answer{}, ctx.Err()
	}
}

func refusalOf(answer node.Answer) error {
	if answer.Refusal != nil {
		return answer.Refusal
	}
	return nil
}
