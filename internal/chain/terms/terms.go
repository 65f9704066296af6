// Package terms holds the Ethereum side of the open auctions, which the core treats
// as opaque: what a block must honour to enter each of them.
package terms

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// lookupLimit bounds one attempt to read the proposer's registration from a quorum, and a bid's wait for it.
	lookupLimit = 2 * time.Second
	// A final refusal rests on a look-up of at most refusalAge ago, as the proposer may have registered during a cut.
	refusalAge  = time.Second
	lookupRetry = 50 * time.Millisecond
	// lookupOverdue is when an auction's first look-up gets another beside it.
	lookupOverdue = 500 * time.Millisecond
	// parentPatience is how long an auction's first bids wait for the parent's gas limit.
	parentPatience = 50 * time.Millisecond
	// parentLimit is the same for those that cannot be judged without it. It counts from the opening, since each holds its sender's turn.
	parentLimit = time.Second
)

var (
	unconfirmed     = auction.Refuse(auction.Unavailable, "this relay has yet to hear from a quorum what the slot's proposer has registered, and its terms")
	unannounced     = auction.Refuse(auction.UnknownParent, "no beacon node has announced this slot and parent")
	unknownGasLimit = auction.Refuse(auction.Unavailable, "this bid's gas limit cannot be checked yet: no beacon node has given the parent's")
)

// Chain is a relay's beacon nodes.
type Chain interface {
	Network() *eth.Network
	Watch(key auction.Key, parentRoot auction.Hash)
	ParentGasLimit(context.Context, *eth.Attributes) (uint64, error)
}

// Registry is a relay's copy of what proposers ask of a slot's block: their registrations, or from Gloas on their preferences.
type Registry interface {
	Get(auction.Slot, auction.PublicKey) (eth.Registration, bool)
	// Confirm reads a quorum, after which Get returns nothing older. It returns what is binding
	// for the rest of the auction, if anything is: another branch's preferences only stand in.
	Confirm(context.Context, auction.Slot, auction.PublicKey) (*eth.Registration, error)
	// Terms returns those by which every relay judges the slot. They are never nil.
	Terms(context.Context, auction.Slot, auction.PublicKey) (*eth.Terms, error)
	// Payable says why a bid that suits an auction cannot pay its proposer, or returns nil.
	Payable(*eth.SignedTrace, *eth.Attributes, eth.Registration) error
}

// Auctions are the open auctions' terms. They are safe for concurrent use.
type Auctions struct {
	// Simulated is set, before use, if a block simulator checks each bid's gas limit too.
	Simulated bool
	// BorrowGasLimit, if set before use, asks other relays for their ParentGasLimit.
	BorrowGasLimit func(context.Context, auction.Key) uint64
	// Chosen, if set before use, reports whether no read of a quorum could change what Get returns.
	Chosen func(auction.Slot, auction.PublicKey) bool

	chain    Chain
	registry Registry
	logger   *slog.Logger

	mu   sync.Mutex
	open map[auction.Key]*terms
}

type terms struct {
	key        auction.Key
	attributes *eth.Attributes
	// atOpening is the proposer's registration as a quorum had it once the auction had opened.
	// It is set, if there was one, once settled is closed. No bid is judged before that.
	atOpening *eth.Registration
	settled   chan struct{}
	// asked is what else the proposer asks. It is set before settled is closed.
	asked atomic.Pointer[eth.Terms]
	// confirmedAt is when the latest look-up that succeeded began. Bids share the later ones.
	confirmedAt atomic.Pointer[time.Time]
	lookups     singleflight.Group
	// unheardOf is set if a majority of regions had no registration either.
	unheardOf atomic.Bool
	// parentGasLimit is zero until a beacon node has given it. Bids wait for it
	// only until parentAwaited is closed.
	parentGasLimit atomic.Uint64
	parentAwaited  chan struct{}
	// parentTried is closed once the limit is known, or its look-up has ended or taken parentLimit.
	parentTried chan struct{}
}

// New returns an empty set of auctions.
func New(chain Chain, registry Registry, logger *slog.Logger) *Auctions {
	return &Auctions{chain: chain, registry: registry, logger: logger, open: map[auction.Key]*terms{}}
}

// Open adds an auction, and looks up in the background what its attributes leave out.
func (a *Auctions) Open(opening auction.Opening) {
	attributes, err := eth.ParseAttributes(opening)
	if err != nil {
		a.logger.Error("unreadable payload attributes", "slot", opening.Key.Slot, "error", err)
		return
	}
	t := &terms{key: opening.Key, attributes: attributes, settled: make(chan struct{}), parentAwaited: make(chan struct{}), parentTried: make(chan struct{})}
	a.mu.Lock()
	a.open[t.key] = t
	a.mu.Unlock()
	a.chain.Watch(opening.Key, attributes.ParentRoot)
	go a.lookUpParent(t)
	go a.lookUpRegistration(t)
}

// lookUpRegistration settles an auction, unless that is dropped first.
func (a *Auctions) lookUpRegistration(t *terms) {
	var fixing sync.WaitGroup
	fixing.Go(func() {
		asked, _ := insist(a, t, func(ctx context.Context) (*eth.Terms, error) {
			ctx, cancel := context.WithTimeout(ctx, lookupLimit)
			defer cancel()
			return a.registry.Terms(ctx, t.key.Slot, t.attributes.Proposer)
		})
		t.asked.Store(asked)
	})
	var binding *eth.Registration
	confirmed := a.inherit(t)
	if !confirmed {
		binding, confirmed = insist(a, t, func(context.Context) (*eth.Registration, error) { return a.confirm(t) })
	}
	if fixing.Wait(); confirmed && t.asked.Load() != nil {
		t.atOpening = binding
		t.unheardOf.Store(!a.isRegistered(t))
		close(t.settled)
		a.awaitRegistration(t)
	}
}

// inherit lets a slot's later auction go by an earlier one's look-up, since a late reorg leaves its bids no time for another.
func (a *Auctions) inherit(t *terms) (confirmed bool) {
	if a.Chosen == nil || !a.Chosen(t.key.Slot, t.attributes.Proposer) {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, earlier := range a.open {
		if at := earlier.confirmedAt.Load(); at != nil && earlier.key.Slot == t.key.Slot {
			t.confirmedAt.Store(at)
			return true
		}
	}
	return false
}

// insist asks a quorum for as long as the auction is held.
func insist[T any](a *Auctions, t *terms, ask func(context.Context) (*T, error)) (_ *T, answered bool) {
	for pause := lookupRetry; a.holds(t); pause = min(2*pause, 5*lookupRetry) {
		// A look-up that one voter refuses, as while a roster changes, may go on to wait out another that is dead.
		answer, err := hedge.First(context.Background(), []int{1, 2, 3, 4}, lookupOverdue, func(ctx context.Context, _ int) (*T, error) { return ask(ctx) })
		if err == nil {
			return answer, true
		}
		a.logger.Debug("could not read what the proposer asks from a quorum", "slot", t.attributes.Slot, "error", err)
		time.Sleep(pause)
	}
	return nil, false
}

func (a *Auctions) confirm(t *terms) (*eth.Registration, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	start := time.Now()
	binding, err := a.registry.Confirm(ctx, t.key.Slot, t.attributes.Proposer)
	if err == nil {
		t.confirmedAt.Store(&start)
	}
	return binding, err
}

// confirmAgain reports whether a quorum has been read within refusalAge, or can be now.
func (a *Auctions) confirmAgain(t *terms) bool {
	if time.Since(*t.confirmedAt.Load()) < refusalAge {
		return true
	}
	_, err, _ := t.lookups.Do("", func() (any, error) { return a.confirm(t) })
	return err == nil
}

// awaitRegistration keeps asking about a proposer that has none, since Screen cannot.
func (a *Auctions) awaitRegistration(t *terms) {
	for a.holds(t) && !a.isRegistered(t) && a.Newest() == t.key.Slot {
		time.Sleep(refusalAge / 4)
		a.confirmAgain(t)
	}
}

func (a *Auctions) isRegistered(t *terms) bool {
	_, registered := a.registry.Get(t.key.Slot, t.attributes.Proposer)
	return registered
}

func (a *Auctions) holds(t *terms) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.open[t.key] == t
}

// Close drops every auction, which ends their look-ups.
func (a *Auctions) Close() error {
	a.Forget(math.MaxUint64)
	return nil
}

// Screen refuses a bid whose proposer is known to have no registration, or to take no bid from its builder. It never waits.
// No such bid can be saved, so they might not be outbid, and would all queue for their refusals.
func (a *Auctions) Screen(trace *eth.SignedTrace) *auction.Refusal {
	if !a.openedUnregistered(trace) {
		return a.unwanted(trace)
	}
	if _, registered := a.registry.Get(trace.Slot, trace.Proposer); registered {
		return nil
	}
	return a.unregistered(trace.Slot)
}

func (a *Auctions) unwanted(trace *eth.SignedTrace) *auction.Refusal {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.open {
		if t.key.Slot == trace.Slot && t.attributes.Proposer == trace.Proposer && t.asked.Load() != nil {
			return t.asked.Load().Admit(trace.Builder, a.Simulated)
		}
	}
	return nil
}

func (a *Auctions) openedUnregistered(trace *eth.SignedTrace) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.open {
		if t.unheardOf.Load() && time.Since(*t.confirmedAt.Load()) < 3*refusalAge && t.key.Bare() == trace.Key().Bare() && t.attributes.Proposer == trace.Proposer {
			return true
		}
	}
	return false
}

func (a *Auctions) unregistered(slot auction.Slot) *auction.Refusal {
	if a.chain.Network().InGloas(slot) {
		return auction.Refuse(auction.Unregistered, "no relay has heard the preferences of slot %d's proposer", slot)
	}
	return auction.Refuse(auction.Unregistered, "the proposer of slot %d has not registered", slot)
}

// SuitedTo returns the attributes, and the proposer's registration under each, that a trace
// could have been built on. Only its payload can tell them apart.
func (a *Auctions) SuitedTo(trace *eth.SignedTrace) (attributes []*eth.Attributes, registrations []eth.Registration, err error) {
	for _, t := range a.on(trace.Key()) {
		registration, unsuited := a.suit(t, trace)
		if unsuited == nil {
			attributes, registrations = append(attributes, t.attributes), append(registrations, registration)
		} else if err == nil || t.attributes.Proposer == trace.Proposer && !errors.Is(err, unconfirmed) {
			err = unsuited
		}
	}
	if len(attributes) > 0 {
		return attributes, registrations, nil
	}
	return nil, nil, cmp.Or[error](err, unannounced)
}

// Under is SuitedTo for the one auction that has some attributes.
func (a *Auctions) Under(trace *eth.SignedTrace, attributes *eth.Attributes) (eth.Registration, error) {
	for _, t := range a.on(trace.Key()) {
		if t.attributes == attributes {
			return a.suit(t, trace)
		}
	}
	return eth.Registration{}, unannounced
}

func (a *Auctions) suit(t *terms, trace *eth.SignedTrace) (eth.Registration, error) {
	registration, err := a.registrationFor(t, trace)
	if err != nil {
		return registration, err
	}
	registration.Terms = t.asked.Load()
	if refusal := registration.Terms.Admit(trace.Builder, a.Simulated); refusal != nil {
		return registration, refusal
	}
	return registration, a.registry.Payable(trace, t.attributes, registration)
}

// registrationFor returns the registration that a bid honours. One that changes
// during an auction is binding from the next, so either is accepted until then.
func (a *Auctions) registrationFor(t *terms, trace *eth.SignedTrace) (eth.Registration, error) {
	<-t.parentAwaited
	select {
	case <-t.settled:
	case <-time.After(lookupLimit):
		return eth.Registration{}, unconfirmed
	}
	registration, err := a.judge(t, trace)
	switch {
	case err == nil || errors.Is(err, unknownGasLimit) || trace.Proposer != t.attributes.Proposer:
		return registration, err
	case !a.confirmAgain(t):
		return registration, unconfirmed
	}
	return a.judge(t, trace)
}

func (a *Auctions) judge(t *terms, trace *eth.SignedTrace) (eth.Registration, error) {
	newest, registered := a.registry.Get(t.key.Slot, t.attributes.Proposer)
	switch {
	case registered && (t.suitsEitherGasLimit(trace, newest) || !a.Simulated && t.missesTarget(trace, newest)) && !t.awaitParent():
		return newest, unknownGasLimit
	case registered && t.check(trace, newest) == nil:
		return newest, nil
	case t.atOpening != nil && t.check(trace, *t.atOpening) == nil:
		return *t.atOpening, nil
	case !registered && trace.Proposer == t.attributes.Proposer:
		return newest, a.unregistered(trace.Slot)
	}
	return newest, t.check(trace, newest)
}

func (t *terms) check(trace *eth.SignedTrace, registration eth.Registration) error {
	return cmp.Or(trace.Suits(t.attributes, registration), trace.CheckGasLimit(t.parentGasLimit.Load(), registration))
}

// CheckGasLimit says why a saved bid's gas limit does not suit a registration, if its parent's is known.
func (a *Auctions) CheckGasLimit(key auction.Key, trace *eth.SignedTrace, registration eth.Registration) error {
	a.mu.Lock()
	t := a.open[key]
	a.mu.Unlock()
	if t == nil {
		return nil
	}
	return trace.CheckGasLimit(t.parentGasLimit.Load(), registration)
}

// Attributes returns those of every auction for a key's slot and parent.
func (a *Auctions) Attributes(key auction.Key) (attributes []*eth.Attributes) {
	for _, t := range a.on(key) {
		attributes = append(attributes, t.attributes)
	}
	return attributes
}

func (a *Auctions) on(key auction.Key) (rivals []*terms) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, t := range a.open {
		if t.key.Bare() == key.Bare() {
			rivals = append(rivals, t)
		}
	}
	slices.SortFunc(rivals, func(a, b *terms) int { return a.key.Compare(b.key) })
	return rivals
}

// Newest returns the latest slot with an auction, or zero.
func (a *Auctions) Newest() (slot auction.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for key := range a.open {
		slot = max(slot, key.Slot)
	}
	return slot
}

// Forget drops the auctions of earlier slots.
func (a *Auctions) Forget(oldest auction.Slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.open, func(key auction.Key, _ *terms) bool { return key.Slot < oldest })
}
