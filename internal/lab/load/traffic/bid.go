package traffic

import (
	"cmp"
	"math"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Relay is a place to send requests to.
type Relay struct {
	Name   string
	Region string
	URL    string
	// Key signs its headers. If it is zero, clients accept any.
	Key auction.PublicKey
}

// Bid is one scheduled bid, not yet tied to a chain.
type Bid struct {
	// Due counts from the start of the slot that is bid for.
	Due     time.Duration
	Builder int
	// Relays indexes the relays that get this very bid.
	Relays []int
	Value  auction.Value
	// Sequence is zero for a firm bid. Any other replaces those of its builder that have a lower one.
	Sequence uint64
	// Parent is FollowHead, or n for the slot's nth distinct parent.
	Parent int
	Txs    []Tx
	// Blobs names blobs by their number in the slot's pool.
	Blobs []int
	// appeared says when each blob of a pool does. It is nil if blobs appear with the bid.
	appeared []time.Duration
	// flows are the public and private parts of its builder's pool of transactions, if it has one.
	flows [2]*flow
	// Encoding is empty for a bid on the streaming API.
	Encoding Encoding
	Conduct  Conduct

	// startsAt, if set, is the one of Relays from whose region the others get it.
	startsAt *int
	// clientNamed keeps a trace's choice of Encoding from being drawn anew.
	clientNamed bool
}

// KnownAt says when the bid's builder learns of one of its blobs. It is
// AtOpening for those that are waiting when the auction opens.
func (b *Bid) KnownAt(blob int) time.Duration {
	if b.appeared == nil {
		return b.Due
	}
	return b.appeared[blob%len(b.appeared)]
}

// AtOpening is earlier than any bid.
const AtOpening time.Duration = math.MinInt64

// Client names the kind of client that sends the bid: HeaderFirst, or its encoding.
func (b *Bid) Client() string { return cmp.Or(string(b.Encoding), HeaderFirst) }

// HeaderFirst is the kind of client that uses the streaming API.
const HeaderFirst = "header-first"

// FollowHead is the parent of a bid that builds on its builder's current head.
const FollowHead = 0

// Tx stands for a transaction. Within a slot, equal IDs mean equal bytes.
type Tx struct {
	ID   uint32
	Size uint32
}

// Conduct is what a builder does when a relay wants its payload.
type Conduct string

// The kinds of conduct.
const (
	Honest  Conduct = ""
	Stall   Conduct = "stall"
	Drip    Conduct = "drip"
	Corrupt Conduct = "corrupt"
	// Invalid sends a block whose flaw only a simulator can find.
	Invalid Conduct = "invalid"
)

// Source gives each slot's bids, in the order in which they are due.
type Source interface {
	Bids(slot auction.Slot) []Bid
}

// NewSource returns the trace that the settings name, or else a generator. A
// trace's first slot is replayed in slot first.
func NewSource(settings Settings, relays []Relay, seed uint64, first auction.Slot) (Source, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if len(relays) == 0 {
		return nil, errNoRelays
	}
	if settings.Replays() {
		return loadTrace(settings, relays, seed, first)
	}
	strong, err := strongHome(settings.StrongBuilderIn, relays, seed)
	return &generator{settings: settings, seed: seed, relays: relays, strong: strong}, err
}
