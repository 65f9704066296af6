package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

var _ = kinds.Add(&Want{}, &Grant{}, &Loan{}, &Sent{}, &Lull{}, &Way{}, &Launches{}, &Copied{}, &NoRoom{})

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
	// A bid of over Light bytes needs the whole window. Light is zero if it has that, and only the stated rate's if the network is Untimed.
	Light   int
	Untimed bool
	// Late says that copies queue, so that a header would wait long for a bid that had won before it was stored.
	Late bool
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
	// Kept is how many in all have been uploaded, and wait for the bid's checks.
	Kept int
	// Done says that no more bytes will follow, and Returned that nothing will come of the grant.
	Done, Returned bool
	// Heavy says that it has turned out to need the whole window.
	Heavy bool
	// Replaceable is set in the first for a bid that is not firm.
	Replaceable bool
}

// Starts reports whether this is the first that is said of a bid.
func (m *Sent) Starts() bool { return m.Bytes+m.Kept == 0 && !m.Done && !m.Returned }

// Way is sent in place of Launches below level 9, and tells only of heavy bids.
type Way struct {
	Ask Ask
	// Holds is set while one of its region's bids has the way, and Heavy if one has lately needed it.
	Holds, Heavy bool
	// Light, unless zero, is how many bytes the sender has found that a bid may have without it. Only v0.7.0 uses it.
	Light int
}

// Ask names a bid to other regions. Urgent is as in a Want.
type Ask struct {
	Key    auction.Key
	Rank   auction.Rank
	Urgent bool
}

// Launches is a scheduler's word to those of other regions.
type Launches struct {
	_ struct{} `level:"9"`
	// Launched is its best firm bid that has had a grant, and is not yet known everywhere to be valid.
	Launched Ask
	// Waiting is its best bid that waits for the whole window.
	Waiting Ask
	// Unstored is the cost of its launches that have yet to be stored.
	Unstored time.Duration
	// Floor says how well it is placed, and Delay how much later than the links explain it stores a megabyte.
	Floor, Delay time.Duration
	// Heavy is set if one has lately needed the whole window, and Replaceable if one is not firm.
	Heavy, Replaceable bool
}

// IsIdle reports whether the word holds no region back.
func (m *Launches) IsIdle() bool { return *m == Launches{Floor: m.Floor, Delay: m.Delay} }

// Copied tells the scheduler of further copies of a payload with so many new bytes.
type Copied struct {
	_             struct{} `level:"9"`
	Bytes, Copies int
}

// NoRoom answers it if the window is full.
type NoRoom struct {
	_   struct{} `level:"9"`
	For time.Duration
}
