package auction

import (
	"cmp"
	"time"
)

// Fate is what a relay knows of how a bid ended in its builder's lane. The zero value is nothing.
type Fate struct {
	ID Hash
	// Sequence is the last that it was sent with, or zero if it was sent firm too, and so could not be replaced.
	Sequence uint64
	// ReplacedAt is a network time by which its builder had replaced it, or it had been withdrawn. Relays may pass it over from then.
	// It is zero if neither is known.
	ReplacedAt time.Duration
}

// Merge returns what two fates of one bid add up to, in any order. A bid that was sent again has the fate of its last sending.
func (f Fate) Merge(other Fate) Fate {
	if f == (Fate{}) || other == (Fate{}) {
		return cmp.Or(f, other)
	}
	// Zero wraps round to the highest in both.
	if cmp.Or(cmp.Compare(f.Sequence-1, other.Sequence-1), cmp.Compare(uint64(other.ReplacedAt-1), uint64(f.ReplacedAt-1))) > 0 { //nolint:gosec // as above
		return f
	}
	return other
}
