package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

var _ = kinds.Add(&Cuts{}, &CutVote{}, &Lowered{})

// Cuts ends builders' replaceable bids on one slot and parent, and asks for a CutVote.
type Cuts struct {
	Asked Stamp
	Round uint64
	Key   auction.Key
	Cuts  []Cut
}

// Cut ends a builder's bids that have a lower sequence, from a network time on. If Stairs is set, it ends only those that they do.
type Cut struct {
	Builder   auction.PublicKey
	Sequence  uint64
	Pledged   bool
	VisibleAt time.Duration
	Stairs    auction.Stairs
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
	Key  auction.Key
	Tops []register.LaneName
	// Digest takes the place of Tops once the slot takes no bids.
	Digest *auction.Hash
	// Unpledged has, for each top that is a pledge, the last step that is not.
	Unpledged []register.LaneName
	Ceilings  []register.CeilingName
}
