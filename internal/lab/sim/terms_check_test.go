package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// KeepsTerms is P8.
const KeepsTerms Property = "P8-terms"

// edit is a client's request to give something a value. One that is not confirmed may yet take effect.
type edit struct {
	value        int
	began, ended time.Time
	confirmed    bool
}

type edits []*edit

// mayStand reports whether a read between two moments may find a value: it was asked for, and no later edit had been confirmed.
func (all edits) mayStand(value int, from, until time.Time) bool {
	return len(all.standing(value, from, until)) > 0
}

// standing returns the edits that make it so.
func (all edits) standing(value int, from, until time.Time) edits {
	return slices.DeleteFunc(slices.Clone(all), func(e *edit) bool {
		undoes := func(later *edit) bool {
			return later.confirmed && later.began.After(e.ended) && later.ended.Before(from)
		}
		return e.value != value || e.began.After(until) || !e.ended.IsZero() && slices.ContainsFunc(all, undoes)
	})
}

// noTerms is one more kind, which asks for nothing.
const termsKinds, noTerms = 3, 3

// termsOf returns terms that the answers to bids tell apart. Each kind trusts its own builder.
func termsOf(kind int) eth.Terms {
	if kind == noTerms {
		return eth.Terms{}
	}
	return eth.Terms{Builders: []auction.PublicKey{builderKey(kind + 1)}, Filtered: kind > 0, SimulatedOnly: kind == 2}
}

// reading is the terms and the lists by which a relay judges a slot. The two lists may be one.
type reading struct {
	kind  int
	lists [2]int
}

// judge offers a relay a bid of each builder. The slot's terms may have been fixed since a given time.
func (w *termsWorld) judge(r *termsRelay, slot auction.Slot, since time.Time) {
	a := ethtest.Attributes(termsNetwork, slot, auction.Hash{1}, 0)
	r.auctions.Open(a.Opening())
	defer r.auctions.Forget(slot + 1)
	for kind := range termsKinds {
		trace := &eth.SignedTrace{Slot: slot, Parent: a.ParentHash, Proposer: a.Proposer, Builder: builderKey(kind + 1), FeeRecipient: choosy.FeeRecipient, GasLimit: choosy.GasLimit, Value: auction.Wei(1)}
		_, under, err := r.auctions.SuitedTo(trace)
		unfit := termsOf(kind).SimulatedOnly && !r.auctions.Simulated
		w.locked(func() {
			switch refusal, _ := errors.AsType[*auction.Refusal](err); {
			case err == nil && len(under[0].Terms.Builders) == 0:
				w.checkTaken(slot, noTerms, under[0].Terms, since)
			case err == nil && unfit:
				w.violate("a relay with no simulator took a bid for slot %d", slot)
			case err == nil:
				w.checkTaken(slot, kind, under[0].Terms, since)
			case refusal.Code != auction.Unavailable && !unfit:
				w.refused[slot] = append(w.refused[slot], kind)
			}
			if taken, found := w.readings[slot]; found && slices.ContainsFunc(w.refused[slot], func(kind int) bool { return taken.kind == kind || taken.kind == noTerms }) {
				w.violate("one builder's bids for slot %d were both taken and refused", slot)
			}
		})
	}
}

func (w *termsWorld) checkTaken(slot auction.Slot, kind int, under *eth.Terms, since time.Time) {
	got := reading{kind: kind}
	if under.Avoided != nil {
		all := under.Avoided.All
		if got.lists = [2]int{int(all[0][0]), int(all[len(all)-1][0])}; len(all) > len(got.lists) {
			w.violate("slot %d is judged by %d lists", slot, len(all))
		}
	}
	if other, found := w.readings[slot]; found && other != got {
		w.violate("slot %d is judged by %+v, and by %+v", slot, other, got)
	}
	if !w.terms.mayStand(kind, since, time.Now()) {
		w.violate("slot %d took a builder that its proposer does not trust", slot)
	} else if w.isSigned(since) && !w.signatures.mayStand(kind, since, time.Now()) {
		w.violate("a token changed the terms that were signed for slot %d", slot)
	} else if a, b := got.lists[0], got.lists[1]; termsOf(kind).Filtered && !w.listsFit(kind, a, b, since) && !w.listsFit(kind, b, a, since) {
		w.violate("slot %d is judged by lists %v, and not by the newest and the one that was signed for", slot, got.lists)
	}
	w.readings[slot] = got
}

// isSigned reports whether signed terms have surely stood since a given time.
func (w *termsWorld) isSigned(since time.Time) bool {
	return slices.ContainsFunc(w.signatures, func(e *edit) bool { return e.confirmed && e.ended.Before(since) }) && !w.signatures.mayStand(noTerms, since, time.Now())
}

// listsFit reports whether a filter may avoid just two lists. One that a token set has only the newest.
func (w *termsWorld) listsFit(kind, newest, kept int, since time.Time) bool {
	now := time.Now()
	signedFor := func(e *edit) bool { return w.lists.mayStand(kept, e.began, cmp.Or(e.ended, now)) }
	return w.lists.mayStand(newest, since, now) && (kept == newest && !w.isSigned(since) || slices.ContainsFunc(w.signatures.standing(kind, since, now), signedFor))
}
