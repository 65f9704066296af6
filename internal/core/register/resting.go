package register

import (
	"encoding/binary"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Most builders never have a bid stored, so their lanes hold only cuts. Those can win nothing, and are read only when
// that builder's bid comes. They rest in a table that nothing walks. A change copies one path of it, and shares the rest.

const fanOut = 32

type resting [fanOut]*[fanOut][]*Register

// rests reports whether a lane has only cuts, and gossip has its top in a batch.
func (r *Register) rests() bool {
	return r.batched != nil && r.batched.CompareInLane(r.Top()) >= 0 && !slices.ContainsFunc(r.steps, func(s Step) bool { return !s.Bid.IsCut() })
}

func pathOf(builder *auction.PublicKey) (branch, leaf uint64) {
	folded := fold(builder[:])
	mixed := binary.BigEndian.Uint64(folded[:]) * 0x9e3779b97f4a7c15 >> 32
	return mixed % fanOut, mixed / fanOut % fanOut
}

func (t *resting) find(builder *auction.PublicKey) *Register {
	if t == nil {
		return nil
	}
	if branch, leaf := pathOf(builder); t[branch] != nil {
		if at, found := search(t[branch][leaf], builder); found {
			return t[branch][leaf][at]
		}
	}
	return nil
}

func (t *resting) with(lane *Register) *resting {
	branch, leaf := pathOf(&lane.owner)
	table, leaves := new(resting), new([fanOut][]*Register)
	if t != nil {
		*table = *t
	}
	if table[branch] != nil {
		*leaves = *table[branch]
	}
	table[branch], leaves[leaf] = leaves, inPlace(leaves[leaf], lane)
	return table
}

// inPlace returns a copy of some lanes, with one in its builder's place.
func inPlace(lanes []*Register, lane *Register) []*Register {
	at, found := search(lanes, &lane.owner)
	if found {
		return slices.Concat(lanes[:at], []*Register{lane}, lanes[at+1:])
	}
	return slices.Concat(lanes[:at], []*Register{lane}, lanes[at:])
}
