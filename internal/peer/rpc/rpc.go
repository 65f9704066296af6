// Package rpc makes calls between relays over the transport's Calls channel.
package rpc

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/base/heap"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// Parity sees a small request and its answer through, so it is repeated only once the answer is late.
	firstRetry = 50 * time.Millisecond
	lastRetry  = 500 * time.Millisecond
	// The transport repairs large messages itself, so they are repeated only in case it gave up.
	bulkRetry = 3 * time.Second

	maxHandlerTime = 30 * time.Second
	maxServing     = 1024
	maxBodySize    = transport.MaxMessageSize - maxHeaderSize
)

// Method names a procedure, in at most 255 bytes.
type Method = string

// Handler answers a call. It may run more than once for one call, so it must be idempotent.
// Its context ends at the caller's deadline, or after 30 s. Its reply must never change afterwards.
type Handler = func(ctx context.Context, from roster.RelayID, request []byte) ([]byte, error)

// RemoteError is the error that a peer's handler returned.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

type callID struct {
	peer roster.RelayID
	id   uint64
}

// Peers is an Endpoint, or a test's stand-in for one.
type Peers interface {
	Handle(method Method, handler Handler)
	SetUrgency(method Method, urgency transport.Urgency)
	Call(ctx context.Context, to roster.RelayID, method Method, request []byte) ([]byte, error)
}

// Endpoint makes and answers calls.
type Endpoint struct {
	transport *transport.Transport
	repeats   repeats

	mu        sync.Mutex
	handlers  map[Method]Handler
	urgencies map[Method]transport.Urgency
	waiting   map[callID]chan message
	serving   map[callID]struct{} // calls whose repeats are ignored
}

// New takes over the Calls channel of t, which must not be running yet.
func New(t *transport.Transport) *Endpoint {
	e := &Endpoint{
		transport: t, handlers: map[Method]Handler{}, urgencies: map[Method]transport.Urgency{},
		waiting: map[callID]chan message{}, serving: map[callID]struct{}{},
	}
	t.Handle(transport.Calls, e.receive)
	return e
}

// Handle sets a method's handler. Each call runs on a goroutine of its own.
func (e *Endpoint) Handle(method Method, handler Handler) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handlers[method] = handler
}

// SetUrgency sets the urgency of a method's large requests and replies, which is otherwise Urgent.
func (e *Endpoint) SetUrgency(method Method, urgency transport.Urgency) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.urgencies[method] = urgency
}

func (e *Endpoint) urgency(method Method) transport.Urgency {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.urgencies[method]
}

type directKey struct{}

// Directly marks calls that test a link, and so must not seek a way round it.
func Directly(ctx context.Context) context.Context { return context.WithValue(ctx, directKey{}, true) }

// Call asks a peer, again and again, until it answers or ctx ends. The request must never change afterwards.
func (e *Endpoint) Call(ctx context.Context, to roster.RelayID, method Method, request []byte) ([]byte, error) {
	switch {
	case !e.transport.HasPeer(to):
		return nil, fmt.Errorf("calling %s: relay %d is not a peer", method, to)
	case len(method) > math.MaxUint8 || len(request) > maxBodySize:
		return nil, fmt.Errorf("calling %s: the request of %d bytes, or the method's name, is too long", method, len(request))
	}
	call := callID{to, rand.Uint64()} //nolint:gosec // only needs to differ, across restarts too
	answers, stop := e.await(call)
	defer stop()
	for try, retry := 0, firstRetry; ctx.Err() == nil; try, retry = try+1, min(retry*3/2, lastRetry) {
		wait := retry + e.transport.RoundTrip(to)
		m := message{Kind: kindRequest, ID: call.id, Timeout: timeLeft(ctx), Method: method, body: request}
		// The protocol finds hops only between regions' voters, so every other try goes round the direct link.
		if try%2 == 1 && ctx.Value(directKey{}) == nil {
			if hop, found := e.transport.SomeHop(to, try%4 == 1); found {
				m.Via = &hop
			}
		}
		if e.send(to, m, e.urgency(method)) {
			wait = bulkRetry
		}
		switch answer, answered := e.listen(ctx, to, answers, wait); {
		case answered && answer.Kind == kindFailure:
			return nil, &RemoteError{string(answer.body)}
		case answered:
			return answer.body, nil
		}
	}
	return nil, fmt.Errorf("calling %s on relay %d: %w", method, to, ctx.Err())
}

// listen waits for the answer to a request that has just been sent, until ctx ends or that is worth repeating.
func (e *Endpoint) listen(ctx context.Context, to roster.RelayID, answers <-chan message, wait time.Duration) (_ message, answered bool) {
	for sent, patience := time.Now(), wait; wait > 0; wait = min(e.repeats.take(to, sent, time.Now()), patience) {
		select {
		case answer := <-answers:
			e.repeats.answered(to, sent)
			return answer, true
		case <-ctx.Done():
			return message{}, false
		case <-time.After(wait):
		}
	}
	return message{}, false
}

func timeLeft(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(max(time.Until(deadline), 0), maxHandlerTime)
	}
	return maxHandlerTime
}

func (e *Endpoint) await(call callID) (answers chan message, stop func()) {
	answers = make(chan message, 1)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiting[call] = answers
	return answers, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.waiting, call)
	}
}

// send reports whether the message was large enough to go as bulk.
func (e *Endpoint) send(to roster.RelayID, m message, urgency transport.Urgency) (bulk bool) {
	header := codec.Marshal(&m)
	switch bulk = len(header)+len(m.body) > transport.MaxControlSize; {
	case m.Via != nil:
		e.transport.SendVia(*m.Via, to, transport.Calls, [][]byte{header, m.body}, urgency)
	case bulk:
		e.transport.SendBulk(to, transport.Calls, [][]byte{header, m.body}, urgency)
	default:
		e.transport.SendUrgent(to, transport.Calls, append(header, m.body...))
	}
	return bulk
}

func (e *Endpoint) receive(from roster.RelayID, data []byte) {
	m, ok := parseMessage(data)
	if !ok {
		return
	}
	call := callID{from, m.ID}
	e.mu.Lock()
	defer e.mu.Unlock()
	if m.Kind == kindRequest {
		e.admit(call, m)
	} else if answers, ok := e.waiting[call]; ok {
		delete(e.waiting, call)
		answers <- m
	}
}

// admit starts a request's handler, or refuses it. The caller holds e.mu.
func (e *Endpoint) admit(call callID, request message) {
	handler, known := e.handlers[request.Method]
	switch _, repeat := e.serving[call]; {
	case repeat:
	case !known:
		e.send(call.peer, request.failure(fmt.Errorf("unknown method %q", request.Method)), transport.Urgent)
	case len(e.serving) >= maxServing:
		e.send(call.peer, request.failure(fmt.Errorf("busy with %d calls", maxServing)), transport.Urgent)
	default:
		e.serving[call] = struct{}{}
		go e.serve(call, handler, request)
	}
}

func (e *Endpoint) serve(call callID, handler Handler, request message) {
	heap.GrowStack()
	ctx, cancel := context.WithTimeout(context.Background(), min(request.Timeout, maxHandlerTime))
	defer cancel()
	body, err := handler(ctx, call.peer, request.body)
	if err == nil && len(body) > maxBodySize {
		err = fmt.Errorf("the reply of %d bytes is too long", len(body))
	}
	answer := message{Kind: kindReply, ID: call.id, Via: request.Via, body: body}
	if err != nil {
		answer = request.failure(err)
	}
	finish := func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.serving, call)
	}
	if e.send(call.peer, answer, e.urgency(request.Method)) {
		time.AfterFunc(bulkRetry-lastRetry, finish) // in time for the next try of a large request
	} else {
		finish()
	}
}
