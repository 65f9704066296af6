package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&Overdue{})

// Milli is a network time in whole milliseconds, as a proposer's date is.
type Milli int64

// MilliOf rounds a network time down.
func MilliOf(t time.Duration) Milli { return Milli(t / time.Millisecond) }

// Time returns the network time.
func (m Milli) Time() time.Duration { return time.Duration(m) * time.Millisecond }

// AttemptName names one entry relay's attempt to store a bid. Half of the ID is enough: two
// bids that share it would take 2^64 hashes, and could not be sought before their parent is known.
type AttemptName struct {
	Bid   [16]byte
	Entry roster.RelayID
}

// NameAttempt returns the name of an entry relay's attempt for the bid with an ID.
func NameAttempt(id auction.Hash, entry roster.RelayID) AttemptName {
	var name [16]byte
	for i, b := range id {
		name[i%len(name)] ^= b
	}
	return AttemptName{Bid: name, Entry: entry}
}

// Attempt is what is known of the stamps that will say when a bid becomes visible.
type Attempt struct {
	Name AttemptName
	// Valid is the entry relay's stamp, and Receipts are the coordinators'.
	Valid    Bound
	Receipts []Bound
	// Bid is left out of gossip while it is new, as the readers have nearly always just heard it.
	Bid *Contender
}

// Bound is an issuer's stamp if it is Final, and until then the earliest that the stamp can be.
type Bound struct {
	Issuer roster.RelayID
	At     Milli
	Final  bool
	// Withdrawn says that the issuer no longer expects to stamp. If it does after all, that will be well after it says so.
	Withdrawn bool
}

// Contender is enough of a bid to tell whether it could win.
type Contender struct {
	Key  auction.Key
	ID   auction.Hash
	Rank auction.Rank
}

// Overdue is an issuer's news that its stamps will be later than was expected.
type Overdue struct{ Attempts []Attempt }

// Progress says how much of the future the sender of a State knows.
type Progress struct {
	// Marks has a time for each voter, in roster order. If that voter holds a bid which is
	// visible before then, the State names the bid or its attempt, or a better bid.
	Marks    []Milli
	Attempts []Attempt
	// Proved are moments for which the State brings every step that could win.
	Proved []Span
	// Void are moments that some relay proved without a step that has come to light since.
	Void []Span
}

// Span is the moments from From up to, but not including, To.
type Span struct{ From, To Milli }
