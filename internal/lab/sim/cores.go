package sim

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/inbox"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// NoCollapse is broken if a fault or a shortage makes relays do more work, and so makes itself worse.
const NoCollapse Property = "no-collapse"

// A relay that is short of CPU pays for the protocol's own work, so that more of it makes the relay slower.
// These are times of a whole core, and are about what profiles of real relays show.
const (
	packetCost     = 15 * time.Microsecond
	eventCost      = 30 * time.Microsecond
	checkpointCost = 70 * time.Microsecond
	// cutCost is for each cut that a message carries, at each end.
	cutCost       = time.Microsecond
	signatureCost = 700 * time.Microsecond
)

// core is what a machine has of one.
type core struct {
	// share is how many relays it serves, or zero if work takes no time.
	share int
	server
	// These count some of its work.
	cuts, pulls, checkpoints, signatures int
	// replies is what sending those to pulls has taken.
	replies time.Duration
}

func (c *core) spend(now, work time.Duration) {
	c.serve(now, work*time.Duration(c.share))
}

func (c *core) note(send host.Send) {
	switch bare(send.Message).(type) {
	case *message.Cuts:
		c.cuts += len(send.To)
	case *message.Pull:
		c.pulls += len(send.To)
	case *message.State:
		c.replies += costOf(send.Message)
	}
}

// workload is what waits for a process's core.
type workload struct {
	inbox  inbox.Inbox
	events []node.Event
	// scheduled is set while a turn is to come.
	scheduled bool
}

// shareCore has a relay share its core with others for a time.
func (w *world) shareCore(r *relay, share int, span time.Duration) {
	r.machine.core.share += share
	w.inflict(span, &w.chaos.delayed, func() { r.machine.core.share -= share }, r)
}

// queues reports whether an event must wait for the core, and if so keeps it.
func (p *process) queues(event node.Event) bool {
	load := &p.workload
	if p.machine.core.share == 0 && !load.scheduled {
		return false
	}
	switch received, is := event.(node.Received); {
	case isAwaited(event):
		p.machine.core.spend(p.world.now, eventCost)
		return false
	case is && received.Payload == nil:
		p.machine.core.spend(p.world.now, costOf(received.Message))
		load.inbox.Add(received, p.clocks().Mono)
	case !isTick(event) || !slices.ContainsFunc(load.events, isTick):
		load.events = append(load.events, event)
	}
	p.scheduleTurn()
	return true
}

// isAwaited reports whether a relay answers nobody until its node has had an event.
func isAwaited(event node.Event) bool {
	switch event.(type) {
	case node.Observed, node.Served:
		return true
	}
	return false
}

func isTick(event node.Event) bool {
	_, is := event.(node.Tick)
	return is
}

func (p *process) scheduleTurn() {
	if load := &p.workload; !load.scheduled && len(load.events)+load.inbox.Len() > 0 {
		load.scheduled = true
		p.world.after(p.machine.core.serve(p.world.now, 0), func() { p.run(p.takeTurn) })
	}
}

// takeTurn does as the driver's lock does: whoever has waited has a turn, and so does the inbox.
func (p *process) takeTurn() {
	load := &p.workload
	events := load.events
	load.events = nil
	for _, event := range events {
		if !p.turnsAway(event) {
			p.pay(eventCost, event, p.node.Step(p.clocks(), event))
		}
	}
	p.node.Burst()
	for range inbox.Turn {
		if m, _, found := load.inbox.Next(p.clocks().Mono); found && !p.killed {
			p.pay(eventCost, m, p.node.Step(p.clocks(), m))
		}
	}
	p.pay(0, nil, p.node.EndBurst())
	load.scheduled = false
	p.scheduleTurn()
}

// turnsAway checks a replacement's signature, unless it can be refused without.
func (p *process) turnsAway(event node.Event) bool {
	offer, is := event.(node.Offer)
	if !is || offer.Sequence == 0 {
		return false
	}
	refusal := p.node.WhyUnheard(p.clocks(), offer)
	if refusal == nil {
		p.machine.core.signatures++
		p.machine.core.spend(p.world.now, signatureCost)
	} else {
		p.answer(host.Answer{Request: offer.Request, Refusal: refusal})
	}
	return refusal != nil
}

func (p *process) pay(work time.Duration, event node.Event, effects []host.Effect) {
	if p.killed {
		return
	}
	for _, effect := range effects {
		switch e := effect.(type) {
		case host.Send:
			work += costOf(e.Message) + packetCost*time.Duration(max(len(e.To)-1, 0))
			p.machine.core.note(e)
		case membership.Checkpoint:
			work += checkpointCost
			p.machine.core.checkpoints++
		}
	}
	p.machine.core.spend(p.world.now, work)
	p.carryOut(event, effects)
}

func costOf(m message.Message) time.Duration {
	var batches []message.Batches
	switch m := bare(m).(type) {
	case *message.Via:
		return costOf(m.Inner)
	case *message.Cuts:
		return packetCost + cutCost*time.Duration(len(m.Cuts))
	case *message.Batches:
		batches = []message.Batches{*m}
	case *message.State:
		batches = m.Cuts
	}
	cuts := 0
	for _, some := range batches {
		for _, batch := range some.Batches {
			cuts += 1 + len(batch.Cuts)
		}
	}
	return packetCost + cutCost*time.Duration(cuts)
}
