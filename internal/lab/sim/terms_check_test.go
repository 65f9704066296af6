package sim

import (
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
	return slices.ContainsFunc(all, func(e *edit) bool {
		undoes := func(later *edit) bool {
			return later.confirmed && later.began.After(e.ended) && later.ended.Before(from)
		}
		return e.value == value && !e.began.After(until) && (e.ended.IsZero() || !slices.ContainsFunc(all, undoes))
	})
}

const termsKinds = 3

// termsOf returns terms that the answers to bids tell apart. Each kind trusts its own builder.
func termsOf(kind int) eth.Terms {
	return eth.Terms{Builders: []auction.PublicKey{builderKey(kind + 1)}, Filtered: kind > 0, SimulatedOnly: kind == 2}
}

// reading is the terms and the edition of the list by which a relay judges a slot.
type reading struct{ kind, list int }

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
			case err == nil && unfit:
				w.violate("a relay with no simulator took a bid for slot %d", slot)
			case err == nil:
				w.checkTaken(slot, kind, under[0].Terms, since)
			case refusal.Code != auction.Unavailable && !unfit:
				w.refused[slot] = append(w.refused[slot], kind)
			}
			if taken, found := w.readings[slot]; found && slices.Contains(w.refused[slot], taken.kind) {
				w.violate("one builder's bids for slot %d were both taken and refused", slot)
			}
		})
	}
}

func (w *termsWorld) checkTaken(slot auction.Slot, kind int, under *eth.Terms, since time.Time) {
	got := reading{kind: kind}
	if under.Avoided != nil {
		got.list = int(under.Avoided.All[0][0])
	}
	if other, found := w.readings[slot]; found && other != got {
		w.violate("slot %d is judged by %+v, and by %+v", slot, other, got)
	}
	if !w.terms.mayStand(kind, since, time.Now()) {
		w.violate("slot %d took a builder that its proposer does not trust", slot)
	} else if termsOf(kind).Filtered && !w.lists.mayStand(got.list, since, time.Now()) {
		w.violate("slot %d is judged by list %d, which had been replaced", slot, got.list)
	}
	w.readings[slot] = got
}
