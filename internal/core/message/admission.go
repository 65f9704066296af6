package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var _ = kinds.Add(&Want{}, &Grant{}, &Loan{}, &Sent{}, &Lull{})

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
	// Replaceable is set for a bid that is not firm.
	Replaceable bool
	// Streaming is set while offers come to the sender in a stream.
	Streaming bool
}

// Lull tells the scheduler that a stream of offers to the sender has stopped.
type Lull struct{ Key auction.Key }

// Grant answers a Want. If granted, it lets the receiver send its best waiting
// bid. If not, it shows that the scheduler is alive and worth waiting for.
type Grant struct {
	Key     auction.Key
	Granted bool
	// Doubted, if set, is a builder whose word the region has taken too often with nothing to show for it.
	Doubted *auction.PublicKey
	// StrangersOwe is how far unlisted builders are ahead of their share of the disks.
	StrangersOwe time.Duration
	Pace         Pace
}

// Pace is a scheduler's word on what the network can carry.
type Pace struct {
	// Gap is the time between grants for bids of the usual size.
	Gap time.Duration
	// Crowded says that bids have lately queued, so that each should go to no more regions than it needs.
	Crowded bool
	// Backlog is the scheduler's. A follower hears of too few launches to have its own.
	Backlog time.Duration
}

// Loan says whether the receiver may send one bid without waiting for a Grant.
type Loan struct {
	Open bool
	Pace Pace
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

// Starts reports whether this is the first that is said of a bid.
func (m *Sent) Starts() bool { return m.Bytes == 0 && !m.Done && !m.Returned }
