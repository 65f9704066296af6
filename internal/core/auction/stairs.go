package auction

import (
	"bytes"
	"cmp"
	"slices"
)

// Stair ends a builder's bids that have a lower sequence and are worth more than it spares.
type Stair struct {
	Sequence uint64
	Spares   Value
}

func (s Stair) implies(other Stair) bool {
	return s.Sequence >= other.Sequence && bytes.Compare(s.Spares[:], other.Spares[:]) <= 0
}

// Stairs is a set in which none implies another, in order of sequence and so of value.
// No fewer would end the same bids, since an unseen one may lie between any two.
type Stairs []Stair

// from returns the index of the stair that spares least, of those which reach a sequence.
func (ss Stairs) from(sequence uint64) int {
	at, _ := slices.BinarySearchFunc(ss, sequence, func(s Stair, sequence uint64) int { return cmp.Compare(s.Sequence, sequence) })
	return at
}

// Imply reports whether they end every bid that a stair does.
func (ss Stairs) Imply(stair Stair) bool {
	at := ss.from(stair.Sequence)
	return at < len(ss) && ss[at].implies(stair)
}

// End reports whether they end a bid of their builder's.
func (ss Stairs) End(bid *Bid) bool {
	at := ss.from(bid.Sequence + 1)
	return bid.Sequence != 0 && at < len(ss) && bytes.Compare(ss[at].Spares[:], bid.Rank.Value[:]) < 0
}

// With returns them with more added. Like append, it may change them in place.
func (ss Stairs) With(more ...Stair) Stairs {
	for _, stair := range more {
		if ss.Imply(stair) {
			continue
		}
		start := ss.from(stair.Sequence)
		end := start
		if end < len(ss) && stair.implies(ss[end]) {
			end++
		}
		for start > 0 && stair.implies(ss[start-1]) {
			start--
		}
		ss = slices.Replace(ss, start, end, stair)
	}
	return ss
}
