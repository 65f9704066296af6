package slots

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// Outcome is what became of a slot, as far as this network is concerned.
type Outcome string

const (
	// Delivered means that the proposer signed one of this network's blocks, and it was published.
	Delivered Outcome = "delivered"
	// Missed means that the proposer signed one, and it did not reach the chain.
	Missed Outcome = "missed"
	// Empty means that somebody asked for a header, no signed block came, and the chain has no block for the slot.
	Empty Outcome = "empty"
	// Refused means that a header was asked for, and no relay would give one, or that a fault kept every bid out.
	Refused Outcome = "refused"
	// Unsold means that the proposer did not take a block from this network.
	Unsold Outcome = "unsold"
	// Open means that the slot's block may still come.
	Open Outcome = "open"
	// Unknown means that the relays which would know have restarted, were paused, or did not answer.
	Unknown Outcome = "unknown"
)

// Outcomes lists those of a slot that is over and remembered.
var Outcomes = []Outcome{Delivered, Missed, Empty, Refused, Unsold}

// promptAnswer is so quick that a block refused within it was not made late by the relay.
const promptAnswer status.Millis = 250

// Story is a slot as all relays saw it. It is the body of GET /slots/N.
type Story struct {
	Slot    auction.Slot `json:"slot"`
	Start   time.Time    `json:"start"`
	Outcome Outcome      `json:"outcome"`
	// Cause explains the outcome in a sentence.
	Cause string `json:"cause"`
	// ProposersFault is set for a missed slot that no operator could have saved.
	ProposersFault bool      `json:"proposers_fault,omitempty"`
	Winner         *Winner   `json:"winner,omitempty"`
	Witnesses      []Witness `json:"relays"`
	// Silent relays did not answer. Blank ones have no record, as after a restart.
	Silent []string `json:"silent_relays"`
	Blank  []string `json:"blank_relays"`
	// Builders gives the names of those listed builders that the records mention, by key.
	Builders map[string]string `json:"builders"`

	// due is when a signed block becomes late.
	due status.Millis
	// disputed is set if relays' nodes differ on whether the published block is on the chain, and lead is by how many more say that it is not.
	disputed bool
	lead     int
	// sale is the bid that the ledger has as delivered, if any.
	sale *Winner
}

// Witness is one relay's record.
type Witness struct {
	Relay string `json:"relay"`
	Record
}

// seen is an item of a record, with the relay that made it.
type seen[T any] struct {
	relay string
	item  T
}

// gather joins one list of every record.
func gather[T any](s *Story, list func(*Record) []T) (all []seen[T]) {
	for _, w := range s.Witnesses {
		for _, item := range list(&w.Record) {
			all = append(all, seen[T]{w.Relay, item})
		}
	}
	return all
}

func first[T any](all []seen[T], matches func(T) bool) (seen[T], bool) {
	if i := slices.IndexFunc(all, func(s seen[T]) bool { return matches(s.item) }); i >= 0 {
		return all[i], true
	}
	return seen[T]{}, false
}

func (s *Story) requests(list func(*Record) []Request) []seen[Request] {
	all := gather(s, list)
	slices.SortStableFunc(all, func(a, b seen[Request]) int { return cmp.Compare(a.item.At, b.item.At) })
	return all
}

func (s *Story) headers() []seen[Request] {
	return s.requests(func(r *Record) []Request { return r.Headers })
}

func (s *Story) blocks() []seen[Request] {
	return s.requests(func(r *Record) []Request { return r.Blocks })
}

func (s *Story) publications() []seen[Publication] {
	all := gather(s, func(r *Record) []Publication { return r.Publications })
	slices.SortStableFunc(all, func(a, b seen[Publication]) int { return cmp.Compare(a.item.At+a.item.Took, b.item.At+b.item.Took) })
	return all
}

func (s *Story) leaders() []seen[Leader] {
	return gather(s, func(r *Record) []Leader { return r.Leaders })
}

// standing yields the parents that no reorg took off the chain.
func (s *Story) standing(list func(*Record) []Parent) iter.Seq[common.Hash] {
	return func(yield func(common.Hash) bool) {
		parents := gather(s, list)
		for _, p := range parents {
			if !isAbandoned(parents, p.item.Hash) && !yield(p.item.Hash) {
				return
			}
		}
	}
}

// isAbandoned believes the relays that saw a block leave the chain, unless more relays' own nodes have kept it.
func isAbandoned(parents []seen[Parent], block common.Hash) bool {
	left, kept := fateOf(parents, block)
	return left > 0 && left >= kept
}

// fateOf counts the relays whose own nodes have dropped a block, and those whose nodes still build on it.
func fateOf(parents []seen[Parent], block common.Hash) (left, kept int) {
	for _, p := range parents {
		switch {
		case p.item.Hash != block:
		case p.item.Abandoned != nil:
			left++
		case p.item.Announced != nil:
			kept++
		}
	}
	return left, kept
}

// builtOn reports whether the next slot's auction was for a child of the block.
func (s *Story) builtOn(block common.Hash) bool {
	return slices.Contains(slices.Collect(s.standing(func(r *Record) []Parent { return r.NextParents })), block)
}

// skipped reports whether the next slot built only on this one's parents, so that the chain has no block for this one.
func (s *Story) skipped() (skipped bool) {
	parents := gather(s, func(r *Record) []Parent { return r.Parents })
	for next := range s.standing(func(r *Record) []Parent { return r.NextParents }) {
		_, known := first(parents, func(p Parent) bool { return p.Hash == next })
		if skipped = known || s.sale != nil && s.sale.Parent == next; !skipped {
			return false
		}
	}
	return skipped
}

// orphaned reports whether the chain went on without a block, or a reorg took it off.
func (s *Story) orphaned(block common.Hash) bool {
	next := gather(s, func(r *Record) []Parent { return r.NextParents })
	left, kept := fateOf(next, block)
	without := s.wentOnWithout(block)
	s.lead, s.disputed = max(left, without)-kept, kept > 0 && left+without > 0 || without > 0 && s.builtOn(block)
	// One relay's nodes may just be slow.
	return s.skipped() || s.passedOver(block) || isAbandoned(next, block) || without > max(kept, 1)
}

// wentOnWithout counts the relays whose own nodes built the next slot on one of this slot's parents, and not on the block.
func (s *Story) wentOnWithout(block common.Hash) (relays int) {
	for _, w := range s.Witnesses {
		own := slices.DeleteFunc(slices.Clone(w.NextParents), func(p Parent) bool { return p.Announced == nil || p.Abandoned != nil })
		if len(own) > 0 && !slices.ContainsFunc(own, func(p Parent) bool { return p.Hash == block || w.parent(p.Hash) == nil }) {
			relays++
		}
	}
	return relays
}

// offered reports whether a block is one of this network's. A proposer sends the
// block that it signs to all of its relays, whichever of them served it.
func (s *Story) offered(block common.Hash) bool {
	_, led := first(s.leaders(), func(l Leader) bool { return l.Block == block })
	_, served := first(s.headers(), func(q Request) bool { return q.Block == block })
	return led || served
}

// judge sets the outcome and its cause. Over says that no more blocks are taken for the slot.
func (s *Story) judge(over bool) {
	s.Outcome, s.Cause = s.verdict()
	s.Winner = s.winner()
	if s.sale != nil {
		s.Winner = s.sale
	}
	switch doubt := s.doubt(); {
	case !over && len(s.Witnesses) == 0 && s.sale == nil:
		s.Outcome, s.Cause = Unknown, "it is not over, and no relay that answered has heard of it yet"
	case !over && s.Outcome != Delivered:
		s.Outcome, s.Cause = Open, "its block may still come"
	case len(s.Witnesses) == 0 && s.sale == nil:
		s.Outcome, s.Cause = Unknown, fmt.Sprintf("no relay that answered has a record of it, and each keeps only the last %d slots", Kept)
	case doubt != "":
		s.Outcome, s.Cause, s.ProposersFault = Unknown, doubt, false
	}
}

func (s *Story) verdict() (Outcome, string) {
	blocks := s.blocks()
	published, isPublished := first(s.publications(), func(p Publication) bool { return p.Problem == "" })
	answered, isAnswered := first(blocks, func(q Request) bool { return q.Refusal.Code == "" })
	signed, isSigned := first(blocks, func(q Request) bool { return !q.Foreign && s.offered(q.Block) })
	_, onChain := first(s.leaders(), func(l Leader) bool { return s.builtOn(l.Block) })
	switch {
	case s.unimported():
		return Missed, "beacon nodes were given the signed block's payload, and none has imported it"
	case (isPublished || isAnswered) && s.orphaned(cmp.Or(published.item.Block, answered.item.Block)):
		return Missed, fmt.Sprintf("the signed block was published by %s, but the next slot did not build on it",
			moment(cmp.Or(published.item.At+published.item.Took, answered.item.At+answered.item.Took)))
	case isPublished:
		return Delivered, fmt.Sprintf("%s published the signed block at %s", published.relay, moment(published.item.At+published.item.Took))
	case isAnswered:
		return Delivered, fmt.Sprintf("%s told the proposer at %s that its block was published", answered.relay, moment(answered.item.At+answered.item.Took))
	case s.sale != nil && s.orphaned(s.sale.Block):
		return Missed, "the signed block was published, but the next slot did not build on it"
	case s.sale != nil:
		return Delivered, "the ledger has the signed block as published, though no relay that answered remembers it"
	case s.soldElsewhere() && !isSigned:
		return s.lost()
	case onChain && !isSigned:
		return Delivered, "this network's block is on the chain, though no relay that answered published it"
	case isSigned && s.builtOn(signed.item.Block):
		return Delivered, "the signed block is on the chain, though no relay that answered published it"
	case isSigned:
		return Missed, s.whyMissed(signed)
	case len(blocks) > 0:
		return Unsold, s.whereFrom()
	}
	return s.unsigned()
}

func (s *Story) whyMissed(signed seen[Request]) string {
	cause := fmt.Sprintf("the signed block reached %s at %s, and got %s", signed.relay, moment(signed.item.At), signed.item.Refusal)
	switch q := signed.item; q.Refusal.Code {
	case auction.Equivocation, auction.BlockMismatch:
		s.ProposersFault = true
		return cause
	case auction.TooLate:
		if s.ProposersFault = q.At >= s.due || q.Took < promptAnswer; s.ProposersFault {
			return "the proposer was late: " + cause
		}
		return fmt.Sprintf("%s, after it had waited there for %s", cause, q.Took)
	}
	if failed := s.publications(); len(failed) > 0 && signed.item.Refusal.Code != auction.BlockRejected {
		last := failed[len(failed)-1]
		cause += fmt.Sprintf(" (%s could not publish it: %s)", last.relay, last.item.Problem)
	}
	return cause
}

// moment words a time within a slot.
func moment(at status.Millis) string { return fmt.Sprintf("%+.3f s", at/1000) }
