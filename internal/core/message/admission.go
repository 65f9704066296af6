package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var _ = kinds.Add(&Want{}, &Grant{}, &Loan{}, &Sent{})

// Want tells the region's scheduler of the best bid waiting at the sender.
type Want struct {
	Key  auction.Key
	Rank auction.Rank
	// Valid is set if the bid has been checked. Otherwise its rank is only its builder's word.
	Valid bool
	// Probe asks for a Grant even if nothing is granted.
	Probe bool
	// Urgent puts the bid before better ones, which may yet be lowered.
	Urgent bool
}

// Grant answers a Want. If granted, it lets the receiver send its best waiting
// bid. If not, it shows that the scheduler is alive and worth waiting for.
type Grant struct {
	Key     auction.Key
	Granted bool
	// Doubted, if set, is a builder whose word the region has taken too often with nothing to show for it.
	Doubted *auction.PublicKey
	// StrangersOwe is how far unlisted builders are ahead of their share of the disks.
	StrangersOwe time.Duration
	Room         Room
}

// Room is a scheduler's word on how much more than its region's bids the network could carry.
type Room uint8

// From the most to the least.
const (
	Ample Room = iota
	// Scarce says that the usual bid has lately been larger than the window.
	Scarce
	// NoRoom says that bids have lately queued.
	NoRoom
)

// Loan says whether the receiver may send one bid without waiting for a Grant.
type Loan struct {
	Open bool
	Room Room
}

// Sent tells the scheduler that a bid has started to leave, and then of each run of its bytes.
type Sent struct {
	Key  auction.Key
	Rank auction.Rank
	// ID is zero until the whole payload is known.
	ID    auction.Hash
	Bytes int
	// Done says that no more bytes will follow, and Returned that nothing will come of the grant.
	Done, Returned bool
	// Replaceable is set in the first for a bid that is not firm.
	Replaceable bool
}
