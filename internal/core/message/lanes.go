package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

var _ = kinds.Add(&Cuts{}, &CutVote{}, &Lowered{}, &Batches{})

// Cuts ends builders' replaceable bids on one slot and parent, and asks for a CutVote.
type Cuts struct {
	Asked Stamp
	Round uint64
	Key   auction.Key
	Cuts  []Cut
	// Number is that of their batch, whose origin is the sender's boot.
	Number uint64
}

// Batch is the cuts of one round, or those of them that still matter. Each run of a relay numbers its own on each parent.
type Batch struct {
	Origin, Number uint64
	Cuts           []Cut
}

// Batches are some on one slot and parent.
type Batches struct {
	Key     auction.Key
	Batches []Batch
}

// Run stands for the batches of one origin from a number to another.
type Run struct{ Origin, First, Last uint64 }

// Cut ends a builder's bids that have a lower sequence, from a network time on. If Stairs is set, it ends only those that they do.
type Cut struct {
	Builder   auction.PublicKey
	Sequence  uint64
	Pledged   bool
	VisibleAt time.Duration
	Stairs    auction.Stairs
	// Failed, if set, is the one bid whose pledges it ends instead.
	Failed *auction.Rank `level:"9"`
}

// CutOf describes a cut or ceiling.
func CutOf(cut *auction.Bid, visibleAt time.Duration) Cut {
	described := Cut{Builder: cut.Rank.Builder, Sequence: cut.Sequence, Pledged: cut.Pledged, VisibleAt: visibleAt}
	if cut.IsFailure() {
		described.Failed = &cut.Rank
	} else if cut.IsCeiling() {
		described.Stairs = cut.AllStairs()
	}
	return described
}

// On returns the step that a cut makes on a slot and parent.
func (c Cut) On(key auction.Key) *auction.Bid {
	if c.Failed != nil {
		return auction.Failure(key, *c.Failed)
	}
	if len(c.Stairs) > 0 {
		return auction.Ceiling(key, c.Builder, c.Stairs)
	}
	return auction.Cut(key, c.Builder, c.Sequence).AsPledged(c.Pledged)
}

// CutVote says that the sender has merged the cuts of a round.
type CutVote struct {
	Asked Stamp
	Round uint64
}

// Lowered tells of the lowering of the bid with a sequence.
type Lowered struct {
	Key      auction.Key
	Sequence uint64
	register.Lowering
}

// KnownLanes is what the sender of a Pull has of the lanes on one slot and parent.
type KnownLanes struct {
	Key auction.Key
	// Tops are those of the live lanes.
	Tops []register.LaneName
	// Digest takes the place of Tops once the slot takes no bids, unless the pull HasLanes.
	Digest *auction.Hash
	// Unpledged has, for each top that is a pledge, the last step that is not.
	Unpledged []register.LaneName
	// Runs stand for the ceilings, and for the lanes that rest.
	Runs []Run
}
