package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	prefetchLimit = 2 * time.Second
	// parentPatience is how long an auction's first bids wait for the parent's gas limit.
	parentPatience = 50 * time.Millisecond
)

var unannounced = auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")

// auctions holds the Ethereum side of the open auctions, which the node treats as opaque.
type auctions struct {
	mu    sync.Mutex
	terms map[auction.Key]*terms
}

// terms is what a block must honour to enter an auction.
type terms struct {
	key        auction.Key
	attributes *eth.Attributes
	// atOpening is the proposer's registration when the auction opened. It is set,
	// if there was one, once settled is closed.
	atOpening *eth.Registration
	settled   chan struct{}
	// parentGasLimit is zero until a beacon node has given it. Bids wait for it
	// only until parentAwaited is closed.
	parentGasLimit atomic.Uint64
	parentAwaited  chan struct{}
}

func (r *Relay) opened(opening auction.Opening) {
	attributes, err := eth.ParseAttributes(opening)
	if err != nil {
		r.log.Error("unreadable payload attributes", "slot", opening.Key.Slot, "error", err)
		return
	}
	t := &terms{key: opening.Key, attributes: attributes, settled: make(chan struct{}), parentAwaited: make(chan struct{})}
	r.auctions.put(t)
	r.beacon.Watch(opening.Key, attributes.ParentRoot)
	go r.lookUpParent(t)
	go func() {
		defer close(t.settled)
		ctx, cancel := context.WithTimeout(context.Background(), prefetchLimit)
		defer cancel()
		if err := r.registry.Prefetch(ctx, []auction.PublicKey{attributes.Proposer}); err != nil {
			r.log.Debug("could not refresh the proposer's registration", "slot", attributes.Slot, "error", err)
		}
		if registration, ok := r.registry.Get(attributes.Proposer); ok {
			t.atOpening = &registration
		}
	}()
}

func (r *Relay) lookUpParent(t *terms) {
	stopWaiting := sync.OnceFunc(func() { close(t.parentAwaited) })
	defer stopWaiting()
	time.AfterFunc(parentPatience, stopWaiting)
	ctx, cancel := context.WithTimeout(context.Background(), r.network.SlotDuration)
	defer cancel()
	limit, err := r.beacon.ParentGasLimit(ctx, t.attributes)
	if err != nil {
		r.log.Warn("bids' gas limits went unchecked: no beacon node gave the parent block", "slot", t.attributes.Slot, "error", err)
	}
	t.parentGasLimit.Store(limit)
}

// suitedTo returns the attributes, and the proposer's registration under each, that a trace
// could have been built on. Only its payload can tell them apart.
func (r *Relay) suitedTo(trace *eth.SignedTrace) (attributes []*eth.Attributes, registrations []eth.Registration, err error) {
	for _, t := range r.auctions.on(trace.Key()) {
		registration, unsuited := r.registrationFor(t, trace)
		if unsuited == nil {
			attributes, registrations = append(attributes, t.attributes), append(registrations, registration)
		} else if err == nil || t.attributes.Proposer == trace.Proposer {
			err = unsuited
		}
	}
	if len(attributes) > 0 {
		return attributes, registrations, nil
	}
	return nil, nil, cmp.Or(err, error(unannounced))
}

// registrationFor returns the registration that a bid honours. One that changes
// during an auction is binding from the next, so either is accepted until then.
func (r *Relay) registrationFor(t *terms, trace *eth.SignedTrace) (eth.Registration, error) {
	<-t.parentAwaited
	if newest, ok := r.registry.Get(t.attributes.Proposer); ok && t.check(trace, newest) == nil {
		return newest, nil
	}
	<-t.settled
	if t.atOpening != nil && t.check(trace, *t.atOpening) == nil {
		return *t.atOpening, nil
	}
	newest, registered := r.registry.Get(t.attributes.Proposer)
	if !registered {
		return newest, auction.Refuse(auction.Unregistered, "the proposer of slot %d has not registered", trace.Slot)
	}
	return newest, t.check(trace, newest)
}

func (t *terms) check(trace *eth.SignedTrace, registration eth.Registration) error {
	return cmp.Or(trace.Suits(t.attributes, registration), trace.CheckGasLimit(t.parentGasLimit.Load(), registration))
}

func (a *auctions) put(t *terms) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.terms == nil {
		a.terms = map[auction.Key]*terms{}
	}
	a.terms[t.key] = t
}

// get returns an auction's terms, or nil. A bare key gets any for its slot and parent.
func (a *auctions) get(key auction.Key) *terms {
	for _, t := range a.on(key) {
		if key == t.key || key == key.Bare() {
			return t
		}
	}
	return nil
}

// on returns the terms of every auction for a key's slot and parent.
func (a *auctions) on(key auction.Key) (rivals []*terms) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.terms {
		if t.key.Bare() == key.Bare() {
			rivals = append(rivals, t)
		}
	}
	slices.SortFunc(rivals, func(a, b *terms) int { return a.key.Compare(b.key) })
	return rivals
}

func (a *auctions) newest() (slot auction.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for key := range a.terms {
		slot = max(slot, key.Slot)
	}
	return slot
}

func (a *auctions) forget(oldest auction.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.terms, func(key auction.Key, _ *terms) bool { return key.Slot < oldest })
}
