// Package slots answers "why did slot N go wrong?". Each relay keeps a small record of
// what it saw in each recent slot, and a story puts all relays' records together.
// A record holds what the data API would publish of a bid, and never any of its payload.
package slots

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// Record is what one relay saw of one slot. Its times count from the slot's start, by the voters' clocks.
type Record struct {
	Slot auction.Slot `json:"slot"`
	// Partial is set if the relay started after the slot went on sale, or slept through it, so that more may have come to it.
	Partial bool     `json:"partial,omitempty"`
	Parents []Parent `json:"parents,omitempty"`
	// NextParents are what the next slot's auctions built on, which shows what became of this one.
	NextParents []Parent `json:"next_parents,omitempty"`
	// Ended is the execution block that the relay's nodes had for the slot as it ended, or zero for none. It is asked only if those leave a sale in doubt.
	Ended *common.Hash `json:"ended_on,omitempty"`
	// Leaders are the last bids to become the one served, oldest first.
	Leaders []Leader `json:"leaders,omitempty"`
	// Offered and Saved count the bids that came in at this relay. Entries are the best of those that it took up.
	Offered int     `json:"offered"`
	Saved   int     `json:"saved"`
	Entries []Entry `json:"entries,omitempty"`
	// Headers and Blocks are proposers' requests. Blocks has only those that the slot's proposer signed.
	Headers []Request `json:"headers,omitempty"`
	Blocks  []Request `json:"blocks,omitempty"`
	// Omitted counts the requests that did not fit. Their refusals are counted all the same.
	Omitted      int           `json:"omitted,omitempty"`
	Publications []Publication `json:"publications,omitempty"`
	Refusals     []Tally       `json:"refusals,omitempty"`
	// Elsewhere is set if the proposer signed another builder's Gloas bid, and Unimported if beacon nodes took this network's payload and dropped it.
	Elsewhere  bool `json:"elsewhere,omitempty"`
	Unimported bool `json:"unimported,omitempty"`
	// SelfBuilt is set with Elsewhere if that builder is the proposer itself.
	SelfBuilt bool `json:"self_built,omitempty"`
	// Problems are those that the relay had while the slot was on sale.
	Problems status.Health `json:"problems,omitempty"`

	// restored is set if an earlier run began the record, and unsaved while the disk lacks some of it.
	restored, unsaved bool
}

// Parent is a block for which an auction opened.
type Parent struct {
	Hash     common.Hash      `json:"hash"`
	Proposer config.PublicKey `json:"proposer"`
	Opened   status.Millis    `json:"opened_ms"`
	// Announced is when the relay's own beacon nodes named it. If they never did, the relay heard of it from a peer.
	Announced *status.Millis `json:"announced_ms,omitempty"`
	// Abandoned is when a reorg took it off the chain, unless it has come back.
	Abandoned *status.Millis `json:"abandoned_ms,omitempty"`
}

// Bid is the public part of a bid.
type Bid struct {
	Parent  common.Hash      `json:"parent"`
	Block   common.Hash      `json:"block"`
	Builder config.PublicKey `json:"builder"`
	Value   Wei              `json:"wei"`
}

func bidOf(key auction.Key, rank auction.Rank) Bid {
	return Bid{common.Hash(key.Parent), common.Hash(rank.BlockHash), config.PublicKey(rank.Builder), Wei(rank.Value)}
}

func (b Bid) compare(other Bid) int { return slices.Compare(b.Value[:], other.Value[:]) }

// Wei is a value, written in decimal.
type Wei auction.Value

// MarshalText implements encoding.TextMarshaler.
func (w Wei) MarshalText() ([]byte, error) { return []byte(auction.Value(w).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (w *Wei) UnmarshalText(text []byte) error {
	var value math.Decimal256
	err := value.UnmarshalText(text)
	math.ReadBits((*big.Int)(&value), w[:])
	return err
}

// Leader is a bid that became the best.
type Leader struct {
	Bid
	Visible status.Millis `json:"visible_ms"`
}

// Entry is a bid that a relay took up: it asked for the payload, and tried to save it.
type Entry struct {
	Bid
	Arrived status.Millis `json:"arrived_ms"`
	Steps   []Step        `json:"steps"`
	Saved   bool          `json:"saved"`
	Refusal Refusal       `json:"refusal,omitzero"`
}

// compare puts saved bids above all others, since anybody can claim a high value.
func (e Entry) compare(other Entry) int {
	if e.Saved == other.Saved {
		return e.Bid.compare(other.Bid)
	} else if e.Saved {
		return 1
	}
	return -1
}

// Step is a point on a bid's path, and how long after its arrival it got there.
type Step struct {
	Name  string        `json:"name"`
	After status.Millis `json:"after_ms"`
}

// Request stands for the requests of one caller that got the same answer. Its times are of the one nearest the slot's start.
type Request struct {
	Caller Caller        `json:"caller"`
	At     status.Millis `json:"at_ms"`
	Took   status.Millis `json:"took_ms"`
	Count  int           `json:"count"`
	// Block is the one that was served or signed, and zero if none was.
	Block common.Hash `json:"block,omitzero"`
	// Foreign is set if a signed block has another builder's bid, whatever its hash.
	Foreign bool `json:"foreign,omitempty"`
	// Value is that of a header.
	Value   Wei     `json:"wei,omitzero"`
	Refusal Refusal `json:"refusal,omitzero"`
}

// alike is the same for the requests of one caller that got the same answer.
func (q Request) alike() Request {
	return Request{Caller: q.Caller, Block: q.Block, Foreign: q.Foreign, Value: q.Value, Refusal: Refusal{Code: q.Refusal.Code}}
}

// offCenter is how far from the slot's start the request came.
func (q Request) offCenter() status.Millis { return max(q.At, -q.At) }

// Publication is an attempt to publish the signed block through the relay's own beacon nodes.
type Publication struct {
	Block common.Hash   `json:"block"`
	At    status.Millis `json:"at_ms"`
	Took  status.Millis `json:"took_ms"`
	// Problem is empty if a node validated and broadcast the block.
	Problem string `json:"problem,omitempty"`
}

// Refusal is what a client was told.
type Refusal struct {
	Code   auction.Code `json:"code"`
	Detail string       `json:"detail"`
}

func (r Refusal) String() string { return string(r.Code) + ": " + r.Detail }

// Tally counts the refusals of one kind of request with one code. Its detail is the first one's.
type Tally struct {
	// Request is "bid", "header" or "block".
	Request string `json:"request"`
	Refusal
	Count int `json:"count"`
}

// Abandoned counts the parents that a reorg has taken off the chain.
func (r *Record) Abandoned() int {
	return len(slices.DeleteFunc(slices.Clone(r.Parents), func(p Parent) bool { return p.Abandoned == nil }))
}

// Best returns the best bid that still leads on a parent that is still on the chain.
func (r *Record) Best() (best Bid, found bool) {
	for _, leader := range r.Leaders {
		if parent := r.parent(leader.Parent); parent != nil && parent.Abandoned == nil && r.stillLeads(leader.Bid) && leader.compare(best) >= 0 {
			best, found = leader.Bid, true
		}
	}
	return best, found
}

// stillLeads reports whether a bid was the last to lead on its parent. One that was replaced may be higher than that.
func (r *Record) stillLeads(bid Bid) bool {
	for _, leader := range slices.Backward(r.Leaders) {
		if leader.Parent == bid.Parent {
			return leader.Bid == bid
		}
	}
	return false
}

// Of the leaders and entries, a summary keeps this many.
const keptLeaders, keptEntries = 4, 4

// clone returns a copy that shares nothing that changes.
func (r *Record) clone() Record {
	c := *r
	c.Parents, c.NextParents, c.Leaders = slices.Clone(r.Parents), slices.Clone(r.NextParents), slices.Clone(r.Leaders)
	c.Entries, c.Headers, c.Blocks = slices.Clone(r.Entries), slices.Clone(r.Headers), slices.Clone(r.Blocks)
	c.Publications, c.Refusals, c.Problems = slices.Clone(r.Publications), slices.Clone(r.Refusals), slices.Clone(r.Problems)
	return c
}

// summary returns a copy with only the bids worth telling of: the best, and those that were served or signed.
func (r *Record) summary() Record {
	c := r.clone()
	asked := func(b Bid) bool {
		has := func(q Request) bool { return q.Block == b.Block }
		return slices.ContainsFunc(r.Blocks, has) || slices.ContainsFunc(r.Headers, has)
	}
	c.Leaders = nil
	for i, leader := range r.Leaders {
		if i >= len(r.Leaders)-keptLeaders || asked(leader.Bid) {
			c.Leaders = append(c.Leaders, leader)
		}
	}
	slices.SortStableFunc(c.Entries, func(a, b Entry) int { return b.compare(a) })
	c.Entries = slices.Clone(c.Entries[:min(len(c.Entries), keptEntries)])
	return c
}
