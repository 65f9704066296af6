package register

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Ceilings are the cuts on one slot and parent that name a value. Each ends just those of its builder's earlier bids
// that are worth more, whenever they come. It is no step of a lane, since it spares the rest. Instead every relay makes
// the same plain cut for each step that it ends. They merge in any order, and a value of Ceilings never changes.
type Ceilings []Ceiling

// Ceiling is one of them.
type Ceiling struct {
	Step
	name CeilingName
}

// CeilingName stands for a ceiling and its stamp in a pull.
type CeilingName [8]byte

func nameCeiling(s Step) CeilingName {
	named := binary.BigEndian.AppendUint64(slices.Clone(s.Bid.Rank.Builder[:]), uint64(s.VisibleAt))
	for _, stair := range s.Bid.AllStairs() {
		named = binary.BigEndian.AppendUint64(append(named, stair.Spares[:]...), stair.Sequence)
	}
	sum := sha256.Sum256(named)
	return CeilingName(sum[:])
}

// ends reports whether a ceiling ends a bid. It leaves a firm one that is pledged.
func ends(ceiling, bid *auction.Bid) bool {
	return bid.Rank.Builder == ceiling.Rank.Builder && ceiling.AllStairs().End(bid)
}

// implies reports whether a ceiling ends every bid that another does.
func implies(ceiling, other *auction.Bid) bool {
	return ceiling.Sequence >= other.Sequence && ceiling.Rank.Builder == other.Rank.Builder &&
		!slices.ContainsFunc(other.AllStairs(), func(s auction.Stair) bool { return !ceiling.AllStairs().Imply(s) })
}

// Merge returns the ceilings with one added, and whether that changed them.
func (cs Ceilings) Merge(step Step) (_ Ceilings, changed bool) {
	covers := func(a, b Step) bool { return a.VisibleAt <= b.VisibleAt && implies(a.Bid, b.Bid) }
	if slices.ContainsFunc(cs, func(held Ceiling) bool { return covers(held.Step, step) }) {
		return cs, false
	}
	cs = slices.DeleteFunc(slices.Clone(cs), func(held Ceiling) bool {
		if !covers(step, held.Step) {
			return false
		}
		step.Deadline = min(step.Deadline, held.Deadline) // it answers for those that it replaces
		return true
	})
	return append(cs, Ceiling{step, nameCeiling(step)}), true
}

// Cuts returns the plain cuts that they make for a step. None counts before its ceiling, or the step, does.
func (cs Ceilings) Cuts(step Step) (cuts []Step) {
	for _, c := range cs {
		if bid := step.Bid; ends(c.Bid, bid) {
			cuts = append(cuts, Step{Bid: auction.Cut(bid.Key, bid.Rank.Builder, bid.Sequence+1), VisibleAt: max(c.VisibleAt, step.VisibleAt), Deadline: c.Deadline, NewAt: c.NewAt})
		}
	}
	return cuts
}

// Forget returns them without those whose work another ceiling, or a step of the lanes, has done since the horizon.
func (cs Ceilings) Forget(lanes Lanes, horizon, now time.Duration) Ceilings {
	settled := func(s Step) bool { return s.VisibleAt <= horizon && s.Deadline <= now }
	needless := func(c Ceiling) bool {
		return slices.ContainsFunc(lanes.Of(c.Bid.Rank.Builder).steps, func(s Step) bool { return settled(s) && s.Bid.Sequence >= c.Bid.Sequence }) ||
			slices.ContainsFunc(cs, func(other Ceiling) bool {
				return other.Bid != c.Bid && settled(other.Step) && implies(other.Bid, c.Bid) && !implies(c.Bid, other.Bid)
			})
	}
	if !slices.ContainsFunc(cs, needless) {
		return cs
	}
	return slices.DeleteFunc(slices.Clone(cs), needless)
}

// Summarize describes them to a peer.
func (cs Ceilings) Summarize() (names []CeilingName) {
	for _, c := range cs {
		names = append(names, c.name)
	}
	return names
}

// MissingFrom returns those that are not named.
func (cs Ceilings) MissingFrom(names []CeilingName) (missing []Step) {
	for _, c := range cs {
		if !slices.Contains(names, c.name) {
			missing = append(missing, c.Step)
		}
	}
	return missing
}

// AddTo mixes their names into a digest, in any order.
func (cs Ceilings) AddTo(digest auction.Hash) auction.Hash {
	for _, c := range cs {
		for i, b := range c.name {
			digest[i] ^= b
		}
	}
	return digest
}
