package slots

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
)

// Slept notes that the relay has not run since before a slot closed. It may no longer know a signed block for what it is.
func (r *Recorder) Slept(since auction.Slot) {
	now := r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awake = now
	for _, record := range r.records {
		if record != nil && record.Slot >= since {
			record.Partial, record.unsaved = true, true
		}
	}
}

// Left notes that a relay is in no roster from a slot on. It can no longer be asked of the slots before.
func (r *Recorder) Left(relay string, from auction.Slot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.left[relay] = from
}

// Leavers names the relays that were still members in a slot, and have left since.
func (r *Recorder) Leavers(slot auction.Slot) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.left)), func(relay string) bool { return slot >= r.left[relay] })
}

func (r *Recorder) withLeavers(slot auction.Slot, replies []survey.Reply[[]Record]) []survey.Reply[[]Record] {
	return survey.WithSilent(replies, r.Leavers(slot))
}

// gaps counts the relays that cannot say all that came to them: they are silent, have restarted, or were paused.
func (s *Story) gaps() (gaps, relays int) {
	absent := len(s.Silent) + len(s.Blank)
	return absent + len(s.partial()), absent + len(s.Witnesses)
}

func (s *Story) partial() (relays []string) {
	for _, w := range s.Witnesses {
		if w.Partial {
			relays = append(relays, w.Relay)
		}
	}
	return relays
}

// firstHand leaves out what partial records have of the auction, since their relays may only have caught up on it from a peer.
func firstHand[T any](s *Story, all []seen[T]) []seen[T] {
	partial := s.partial()
	return slices.DeleteFunc(slices.Clone(all), func(item seen[T]) bool { return slices.Contains(partial, item.relay) })
}

// doubt says why the records do not prove the outcome that they suggest, if they do not.
func (s *Story) doubt() string {
	gaps, relays := s.gaps()
	mostKnow := 2*gaps < relays
	next := slices.Collect(s.standing(func(r *Record) []Parent { return r.NextParents }))
	switch {
	case gaps == 0:
	case s.Outcome == Delivered:
		if gaps == relays && len(next) == 0 {
			return s.Cause + ", and nobody remembers whether the next slot built on it"
		}
	case s.Outcome == Missed && s.disputed && s.lead <= gaps:
		return fmt.Sprintf("the signed block was published, but beacon nodes differ on whether the chain kept it, and %d of %d relays have no whole record", gaps, relays)
	case s.Outcome == Missed && len(next) > 0: // the chain itself shows it
	// Any one relay may have taken a signed block and lost it, unless the block is known or the chain has one for the slot.
	case !mostKnow, len(s.blocks()) == 0 && (len(next) == 0 || s.skipped()):
		return fmt.Sprintf("%d of %d relays have restarted, were paused or do not answer, and by what the records have, %s", gaps, relays, s.Cause)
	}
	return ""
}
