package transfer

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	messageOverhead = 256
	maxAssemblies   = 256
	// grace is how long a manifest waits with no more of its pieces coming, as they take other ways.
	grace = 25 * time.Millisecond
	// patience is the first wait for the answer to a refetch. It doubles with each.
	patience     = 200 * time.Millisecond
	maxRefetches = 4
)

// assembly is a manifest that is waiting for its pieces.
type assembly struct {
	*manifest
	urgency transport.Urgency
	// missing are the positions of the pieces that have yet to come, and missed how many there were a wait ago.
	missing   []int
	missed    int
	refetches int
}

func (e *Endpoint) handle(from roster.RelayID, msg []byte) {
	switch m, data, err := decode(msg); {
	case err != nil:
		e.dropped.Add(1)
	case m.Refetch != nil:
		e.answer(from, m)
	default:
		e.enqueue(e.receiving, len(msg)+messageOverhead, func() { e.receive(m, data) })
	}
}

func (e *Endpoint) receive(m message, data []byte) {
	c := m.Chunk
	pieces, err := c.pieces(data)
	if err != nil || c.Route.Head() != e.self {
		e.dropped.Add(1)
		return
	}
	e.forward(m, *c, c.Route.Next(e.self), e.own(m.Slot, pieces))
	if c.Manifest == nil {
		e.assemble()
		return
	}
	if len(e.assemblies) == maxAssemblies {
		e.giveUp(e.assemblies[0])
	}
	a := &assembly{manifest: c.Manifest, urgency: m.Urgency}
	e.assemblies = append(e.assemblies, a)
	if e.assemble(); len(a.missing) > 0 {
		e.refetchAfter(a, grace)
	}
}

// assemble announces every payload whose pieces have all come.
func (e *Endpoint) assemble() {
	e.assemblies = slices.DeleteFunc(e.assemblies, func(a *assembly) bool {
		whole := e.collect(a)
		switch {
		case len(a.missing) > 0:
			return false
		case whole.Root() != a.Bid.Root:
			e.dropped.Add(1)
		default:
			e.announce(a.manifest, e.keep(a.manifest, whole))
		}
		return true
	})
}

// collect returns an assembly's payload, or else notes which pieces are missing.
func (e *Endpoint) collect(a *assembly) payload.Payload {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.cache.slot(a.Bid.Key.Slot)
	if a.missing = slices.DeleteFunc(a.missing, func(i int) bool { return s.pieces[a.Pieces[i]].isHere() }); len(a.missing) > 0 {
		return nil
	}
	whole := make(payload.Payload, len(a.Pieces))
	for i, k := range a.Pieces {
		if p := s.pieces[k]; p.isHere() {
			whole[i] = p.Piece
		} else {
			a.missing = append(a.missing, i)
		}
	}
	return whole
}

func (e *Endpoint) keep(m *manifest, whole payload.Payload) (newBytes int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.cache.addPayload(new(m.Bid), whole)
}

func (e *Endpoint) announce(m *manifest, newBytes int) {
	e.arrivals.Add(1)
	e.arrived(m.Origin, new(m.Bid), m.Note, newBytes)
}

func (e *Endpoint) refetchAfter(a *assembly, wait time.Duration) {
	a.missed = len(a.missing)
	// With no weight the job cannot be refused. There is one at most for each assembly.
	time.AfterFunc(wait, func() { e.receiving.push(0, func() { e.refetch(a) }) })
}

// refetch asks a payload's origin for the pieces that have not come.
func (e *Endpoint) refetch(a *assembly) {
	switch e.assemble(); {
	case !slices.Contains(e.assemblies, a):
	case len(a.missing) < a.missed:
		// They are still coming, and asking would only add to the queue that they are in.
		e.refetchAfter(a, grace)
	case a.refetches == maxRefetches:
		e.giveUp(a)
	default:
		if ask := (&refetch{Ref: a.Bid.Ref(), Positions: e.unasked(a)}); len(ask.Positions) > 0 {
			e.refetches.Add(1)
			e.network.Send(a.Origin, transport.Payloads, message{Slot: ask.Ref.Slot, Urgency: a.urgency, Refetch: ask}.encode(nil)[0])
		}
		e.refetchAfter(a, patience<<a.refetches)
		a.refetches++
	}
}

// unasked leaves out, the first time, the pieces that another payload has just asked the same
// origin for. Without that, every bid sent after a lost blob would ask for it.
func (e *Endpoint) unasked(a *assembly) (positions []int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.cache.slot(a.Bid.Key.Slot)
	for _, i := range a.missing {
		p := e.cache.piece(s, a.Pieces[i])
		if other := p.askedBy; a.refetches > 0 || other == nil || other.refetches != 1 || other.Origin != a.Origin || other.urgency > a.urgency {
			p.askedBy, positions = a, append(positions, i)
		}
	}
	e.cache.trim()
	return positions
}

func (e *Endpoint) giveUp(a *assembly) {
	e.assemblies = slices.DeleteFunc(e.assemblies, func(other *assembly) bool { return other == a })
	e.dropped.Add(1)
}
