package register

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Lanes holds the replaceable bids on one slot and parent. Each builder has a lane: a staircase that is ordered
// by sequence, so that its values may fall. A step may be a cut, which has no bid to serve. The winner is the best
// of the lanes and the firm bids. A map of max-registers merges in any order, as one does.
//
// A trace names no attributes, so the auctions on one parent share their lanes. A value of Lanes never changes.
type Lanes struct {
	// live are in order of owner. One of them hides its owner's resting lane.
	live    []*Register
	resting *resting
	// firmApart gives a builder's firm pledges a lane of their own. Otherwise any step with a sequence hides them.
	firmApart bool
}

// NewLanes returns empty ones. Relays that share steps must agree on firmApart.
func NewLanes(firmApart bool) Lanes { return Lanes{firmApart: firmApart} }

// ownerOf names a step's lane. That of a builder's firm pledges goes by a key that nobody can sign with.
func (ls Lanes) ownerOf(step *auction.Bid) auction.PublicKey {
	owner := step.Rank.Builder
	if ls.firmApart && step.Sequence == 0 {
		owner[len(owner)-1] ^= 0x80
	}
	return owner
}

// For returns the lane that a bid or cut belongs in, which may be empty. It must not be changed.
func (ls Lanes) For(step *auction.Bid) *Register { return ls.Of(ls.ownerOf(step)) }

// AllOf returns the steps of all of a builder's lanes.
func (ls Lanes) AllOf(builder auction.PublicKey) []Step {
	steps := ls.Of(builder).steps
	if ls.firmApart {
		return slices.Concat(steps, ls.For(&auction.Bid{Rank: auction.Rank{Builder: builder}}).steps)
	}
	return slices.Clip(steps)
}

func search(lanes []*Register, builder *auction.PublicKey) (at int, found bool) {
	return slices.BinarySearchFunc(lanes, builder, func(lane *Register, builder *auction.PublicKey) int {
		return bytes.Compare(lane.owner[:], builder[:])
	})
}

var noLane Register

// Of returns the lane of a builder's replaceable bids, which may be empty. It must not be changed.
func (ls Lanes) Of(builder auction.PublicKey) *Register {
	if at, found := search(ls.live, &builder); found {
		return ls.live[at]
	}
	return cmp.Or(ls.resting.find(&builder), &noLane)
}

// Live returns the lanes that do not rest, among which are all that have a bid. The list must not be changed.
func (ls Lanes) Live() []*Register { return ls.live }

// Since returns the lanes as if just those were live that have changed since a monotonic time.
func (ls Lanes) Since(at time.Duration) Lanes {
	changed := Lanes{resting: ls.resting, firmApart: ls.firmApart}
	for _, lane := range ls.live {
		if lane.changedAt >= at {
			changed.live = append(changed.live, lane)
		}
	}
	return changed
}

// Any reports whether there is a lane.
func (ls Lanes) Any() bool { return len(ls.live) > 0 || ls.AnyRests() }

// AnyRests reports whether a lane rests, or once did.
func (ls Lanes) AnyRests() bool { return ls.resting != nil }

// Without returns the lanes with none of a builder's replaceable bids.
func (ls Lanes) Without(builder auction.PublicKey) Lanes {
	if at, found := search(ls.live, &builder); found {
		ls.live = slices.Concat(ls.live[:at], ls.live[at+1:])
	}
	return ls
}

func (ls Lanes) with(lane *Register) Lanes {
	if !lane.rests() {
		return Lanes{inPlace(ls.live, lane), ls.resting, ls.firmApart}
	}
	return Lanes{ls.Without(lane.owner).live, ls.resting.with(lane), ls.firmApart}
}

// Merge returns the lanes with a step added, and whether that changed them.
func (ls Lanes) Merge(step Step) (_ Lanes, changed bool) {
	lane := ls.For(step.Bid).Clone()
	lane.owner, changed = ls.ownerOf(step.Bid), lane.Merge(step)
	// A cut that a ceiling makes is due when that was, which may be before the later steps that came ahead of it.
	if step.Bid.IsCut() && !slices.ContainsFunc(lane.tops, func(s Step) bool { return compare(s, step) >= 0 && s.Deadline <= step.Deadline }) {
		lane.tops, changed = append(lane.tops, step), true
		// One that covers it answers for it, as if it had come second. Its own stamp is no help if clocks have been put back.
		if at := slices.IndexFunc(lane.steps, func(held Step) bool { return held.covers(step) }); at >= 0 {
			lane.steps[at].Deadline = min(lane.steps[at].Deadline, step.Deadline)
		}
	}
	if step.Batched && (lane.batched == nil || step.Bid.CompareInLane(lane.batched) > 0) {
		lane.batched = step.Bid
	} else if !changed {
		return ls, false
	}
	lane.changedAt = step.MergedAt
	return ls.with(&lane), changed
}

// Forget returns the lanes without the steps that had been replaced by the horizon.
func (ls Lanes) Forget(horizon time.Duration) Lanes {
	for _, lane := range ls.live {
		if len(lane.steps) > 1 && lane.steps[1].VisibleAt <= horizon {
			lane = new(lane.Clone())
			lane.Forget(horizon)
			ls = ls.with(lane)
		}
	}
	return ls
}

// NextChange returns how long it is until some lane moves on a step or a lowering counts, if either is to come.
func (ls Lanes) NextChange(asOf, now time.Duration) (wait time.Duration, pending bool) {
	for _, lane := range ls.live {
		if due, moves := lane.NextChange(asOf, now); moves && (!pending || due < wait) {
			wait, pending = due, true
		}
		if lowered := lane.Winner(asOf, now).Lowered; lowered != nil && lowered.From > asOf && (!pending || lowered.From-asOf < wait) {
			wait, pending = lowered.From-asOf, true
		}
	}
	return wait, pending
}

// Replaced reports whether a step that replaces a bid is past its deadline.
func (ls Lanes) Replaced(bid *auction.Bid, now time.Duration) bool {
	return slices.ContainsFunc(ls.For(bid).tops, func(s Step) bool { return s.Bid.CompareInLane(bid) > 0 && s.Deadline <= now })
}

// Outdate reports whether a builder's latest bid in an auction has passed, beats the given one and is past its deadline.
func (ls Lanes) Outdate(key auction.Key, bid *auction.Bid, now time.Duration) bool {
	return slices.ContainsFunc(ls.live, func(lane *Register) bool {
		top := lane.steps[len(lane.steps)-1]
		stands := top.Bid.Key == key && !top.Bid.IsCut() && !top.Bid.Pledged && top.Lowered == nil && !top.PassedOver
		return stands && top.Deadline <= now && (bid == nil || top.Bid.Rank.Beats(&bid.Rank))
	})
}

// LaneName stands for a lane's top step in a pull. Keys and IDs are folded, as every pull has one for each live lane.
type LaneName struct {
	Builder, ID [8]byte
	Sequence    uint64
	Pledged     bool
	// Value is set for a pledged step, since many share its sequence.
	Value     *auction.Value
	VisibleAt time.Duration
}

func fold(long []byte) (short [8]byte) {
	var sum uint64
	for word := range slices.Chunk(long, len(short)) {
		sum ^= binary.BigEndian.Uint64(word)
	}
	binary.BigEndian.PutUint64(short[:], sum)
	return short
}

func nameOf(lane *Register) LaneName {
	s := lane.steps[len(lane.steps)-1]
	name := LaneName{Builder: fold(lane.owner[:]), ID: fold(s.Bid.ID[:]), Sequence: s.Bid.Sequence, Pledged: s.Bid.Pledged, VisibleAt: s.VisibleAt}
	if name.Pledged {
		name.Value = &s.Bid.Rank.Value
	}
	return name
}

// Summarize describes the live lanes to a peer.
func (ls Lanes) Summarize() []LaneName {
	names := make([]LaneName, len(ls.live))
	for i, lane := range ls.live {
		names[i] = nameOf(lane)
	}
	return names
}

// SummarizeUnder describes the lanes as far as they are behind the live ones of others.
func (ls Lanes) SummarizeUnder(others Lanes) (names []LaneName) {
	for _, other := range others.live {
		if own := ls.Of(other.owner); own.Top() == nil {
			names = append(names, LaneName{Builder: fold(other.owner[:])})
		} else if other.Top().CompareInLane(own.Top()) > 0 {
			names = append(names, nameOf(own))
		}
	}
	return names
}

// Digest is the same for lanes whose live ones have the same tops.
func Digest(all ...Lanes) (digest auction.Hash) {
	hash := sha256.New()
	for _, ls := range all {
		for _, lane := range ls.live {
			top := lane.Top()
			hash.Write(binary.BigEndian.AppendUint64(slices.Concat(top.Rank.Builder[:], top.ID[:]), top.Sequence))
			if top.Pledged {
				hash.Write([]byte{1})
			}
		}
		hash.Write([]byte{2})
	}
	return auction.Hash(hash.Sum(nil))
}

// MissingFrom returns the steps of live lanes that the summarized ones may lack. Of two names for a lane, the first counts.
func (ls Lanes) MissingFrom(tops []LaneName, depth Depth) (missing []Step) {
	for _, lane := range ls.live {
		var theirs LaneName
		builder := fold(lane.owner[:])
		if at := slices.IndexFunc(tops, func(top LaneName) bool { return top.Builder == builder }); at >= 0 {
			theirs = tops[at]
		}
		for _, step := range lane.downTo(depth) {
			if theirs.lacks(step) {
				missing = append(missing, step)
			}
		}
	}
	return missing
}

func (top LaneName) lacks(step Step) bool {
	theirs := auction.Bid{Sequence: top.Sequence, Pledged: top.Pledged}
	copy(theirs.ID[:], top.ID[:])
	switch inLane := step.Bid.CompareInLane(&theirs); {
	case top == LaneName{Builder: top.Builder}:
		return true
	case inLane != 0:
		return inLane > 0
	case top.Value != nil && bytes.Compare(step.Bid.Rank.Value[:], top.Value[:]) < 0:
		return false
	case fold(step.Bid.ID[:]) == top.ID:
		return step.VisibleAt < top.VisibleAt
	}
	return !step.Bid.IsCut()
}
