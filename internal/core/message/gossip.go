package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

var _ = kinds.Add(&Pull{}, &State{}, &Stored{}, &Raised{}, &Reorg{})

// Pull asks a peer for whatever the sender lacks.
type Pull struct {
	Asked Stamp
	// Patient lets a voter put off its reply until it has next polled its region.
	Patient     bool
	Auctions    []Known
	TipVersions []int64
	Depth       register.Depth
	// Unproved is the network time from which the sender wants the names of the steps that Depth leaves out.
	Unproved time.Duration
	// Wants is set if a proposer is waiting for proof of that moment.
	Wants *time.Duration
	// Lacks are bids that voters have echoed, and that the sender wants as steps.
	Lacks   []BidName
	Notices notices.Known
	Lanes   []KnownLanes
	// Recovering is set by a voter that has yet to learn what its earlier runs voted for.
	Recovering bool
	// HasLanes is the Written of the receiver's last reply, if any. Lanes then names only those that have changed lately.
	HasLanes *Stamp
	// HasWords spares the reply the words that go no further.
	HasWords Spoken `level:"9"`
}

// Known is what the sender of a Pull has of one auction.
type Known struct {
	Key      auction.Key
	Opened   bool
	Register register.Summary
}

// State answers a Pull. Merged whole, it makes the asker as fresh as the sender.
type State struct {
	Asked Stamp
	// Held is how long the sender put off the reply.
	Held time.Duration
	// PulledBy is the relay that forwarded the pull, if one did.
	PulledBy *roster.RelayID
	// VouchesFrom is the first slot for which the sender remembers all that it
	// has ever voted for.
	VouchesFrom auction.Slot
	Recovery    Recovery
	Openings    []auction.Opening
	Steps       []Stored
	Claims      []Claimed
	Paxos       paxos.State
	Tips        []tips.Tip
	Freshness   []freshness.Report
	// Named are the lower steps, for a voter that asked only for the top one.
	Named    []register.StepName
	Progress Progress

	// The rest are hints, which affect speed but never an answer.
	Abilities Abilities
	Presence  []Presence
	Paths     []Path
	// Reach is how long the sender takes to reach its farthest region.
	Reach   time.Duration
	Wall    time.Duration
	Network time.Duration
	// Late is set if the pull may have waited unread, so that the clocks' readings are not from the middle of the round trip.
	Late bool

	// TipAges is no hint. It says how lately each of the sender's tips was known to be current.
	TipAges []byte
	// Settled is a hint that Network rests on more than the sender's own guess.
	Settled bool
	// Lacked are the bids of steps that the pull named, and that the sender wants as Stored.
	Lacked []auction.Hash
	// Early, in a checkpoint, has the openings that await a quorum's leave.
	Early []auction.Opening
	// Notices are no hint. They are the bans and the slots' terms that the asker lacks.
	Notices notices.Page
	// Offers are only for an asker that is Recovering.
	Offers []Offer
	// TimeDoubt is the sender's about Network, for a follower.
	TimeDoubt TimeDoubt
	// Links are hints for a follower: a row of round trips for each region.
	Links []time.Duration
	// Cuts are no hint. They are the batches that the asker lacks.
	Cuts []Batches
	// Written is the sender's own stamp, if it has lanes.
	Written *Stamp
}

// TimeDoubt is how much earlier, and how much later, than a relay's network time it may be.
type TimeDoubt struct{ Earlier, Later time.Duration }

// Path is how a relay reaches one region.
type Path struct {
	RoundTrip time.Duration
	// Reach is that region's own, if it has said.
	Reach time.Duration
	// Cut says that direct messages do not arrive. Hop is then a relay that forwards, if one is known.
	Cut bool
	Hop *roster.RelayID
	// Jitter is how much longer than their shortest the round trips have lately been.
	Jitter time.Duration
}

// WrittenAfter returns a time on the asker's clock before which the reply cannot have been written.
// It allows for each clock being 1% off the true rate.
func (s *State) WrittenAfter() time.Duration { return s.Asked.At + s.Held - s.Held/50 }

// RoundTrip returns the time that the pull and its reply spent on the way.
func (s *State) RoundTrip(now time.Duration) time.Duration { return max(now-s.Asked.At-s.Held, 0) }

// Abilities says which jobs a voter can do just now.
type Abilities uint16

// The jobs of a voter.
const (
	Answers Abilities = 1 << iota
	Holds
	Publishes
	_
	// PromptDisk is no job. It says that the voter's disk has time for more.
	PromptDisk
	// SignsEnvelopes is for a voter that has the key of the network's on-chain builder.
	SignsEnvelopes
	// Full says that the voter has just now had no CPU to spare.
	Full
	stuckInEven
	stuckInOdd
	// Unvouching qualifies Publishes: none of the voter's nodes could show that another relay's block is public.
	Unvouching
)

// Strained is the worst grade of a voter's lag. Prompt has the bits of the grade, which are all set for the best.
const (
	Strained   = 7
	gradeShift = 13
	Prompt     = Abilities(Strained << gradeShift)
)

// Graded returns the bits for a grade.
func Graded(grade int) Abilities { return Abilities(Strained-grade) << gradeShift } //nolint:gosec // at most Strained

// Grade is the inverse of Graded.
func (a Abilities) Grade() int { return Strained - int(a>>gradeShift) }

// StuckIn is no job either. The voter cannot write a slot to its disk, and so grants no claim in it.
// Proposers ask for two slots at most, so parity tells them apart.
func StuckIn(slot auction.Slot) Abilities {
	if slot%2 == 0 {
		return stuckInEven
	}
	return stuckInOdd
}

// Presence lists the abilities of one region's voters, in roster order.
type Presence struct {
	Voters [roster.MaxVotersPerRegion]Abilities
	Age    time.Duration
}

// Stored is a register's step: a bid that most regions hold, or a cut.
type Stored struct {
	Bid       auction.Bid
	VisibleAt time.Duration
	Holders   []roster.RelayID
}

// Raised is a Stored for a voter that probably has the bid already.
type Raised struct {
	Raises    bool
	ID        auction.Hash
	VisibleAt time.Duration
	Holders   []roster.RelayID
}

// Reorg says that the sender's beacon nodes have seen a parent leave the chain, or come back.
type Reorg struct{ Tip tips.Tip }
