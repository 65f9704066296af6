package slots

import (
	"fmt"
	"slices"
)

// gaps counts the relays that cannot say all that came to them: they are silent, or have restarted.
func (s *Story) gaps() (gaps, relays int) {
	gaps = len(s.Silent) + len(s.Blank)
	relays = gaps + len(s.Witnesses)
	for _, w := range s.Witnesses {
		if w.Partial {
			gaps++
		}
	}
	return gaps, relays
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
	case s.Outcome == Missed && len(next) > 0: // the chain itself shows it
	// Any one relay may have taken a signed block and lost it, unless the block is known or the chain has one for the slot.
	case !mostKnow, s.Outcome != Refused && len(s.blocks()) == 0 && (len(next) == 0 || s.skipped()):
		return fmt.Sprintf("%d of %d relays have restarted or do not answer, and by what the records have, %s", gaps, relays, s.Cause)
	}
	return ""
}
