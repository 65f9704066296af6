package terms

import (
	"cmp"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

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
