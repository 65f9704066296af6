package register

import (
	"bytes"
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
type Lanes []*Register

func (ls Lanes) search(builder *auction.PublicKey) (at int, found bool) {
	return slices.BinarySearchFunc(ls, builder, func(lane *Register, builder *auction.PublicKey) int {
		return bytes.Compare(lane.Top().Rank.Builder[:], builder[:])
	})
}

var noLane Register

// Of returns a builder's lane, which may be empty. It must not be changed.
func (ls Lanes) Of(builder auction.PublicKey) *Register {
	if at, found := ls.search(&builder); found {
		return ls[at]
	}
	return &noLane
}

// Merge returns the lanes with a step added, and whether that changed them.
func (ls Lanes) Merge(step Step) (_ Lanes, changed bool) {
	lane := ls.Of(step.Bid.Rank.Builder).Clone()
	changed = lane.Merge(step)
	// A cut that a ceiling makes is due when that was, which may be before the later steps that came ahead of it.
	if step.Bid.IsCut() && !slices.ContainsFunc(lane.tops, func(s Step) bool { return compare(s, step) >= 0 && s.Deadline <= step.Deadline }) {
		lane.tops, changed = append(lane.tops, step), true
	}
	if !changed {
		return ls, false
	}
	at, found := ls.search(&step.Bid.Rank.Builder)
	if ls = slices.Clone(ls); !found {
		return slices.Insert(ls, at, &lane), true
	}
	ls[at] = &lane
	return ls, true
}

// Forget returns the lanes without the steps that had been replaced by the horizon.
func (ls Lanes) Forget(horizon time.Duration) Lanes {
	for i, lane := range ls {
		if len(lane.steps) > 1 && lane.steps[1].VisibleAt <= horizon {
			ls = slices.Clone(ls)
			ls[i] = new(lane.Clone())
			ls[i].Forget(horizon)
		}
	}
	return ls
}

// NextChange returns how long it is until some lane moves on a step or a lowering counts, if either is to come.
func (ls Lanes) NextChange(asOf, now time.Duration) (wait time.Duration, pending bool) {
	for _, lane := range ls {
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
	return slices.ContainsFunc(ls.Of(bid.Rank.Builder).tops, func(s Step) bool { return s.Bid.CompareInLane(bid) > 0 && s.Deadline <= now })
}

// Outdate reports whether a builder's latest bid in an auction has passed, beats the given one and is past its deadline.
func (ls Lanes) Outdate(key auction.Key, bid *auction.Bid, now time.Duration) bool {
	return slices.ContainsFunc(ls, func(lane *Register) bool {
		top := lane.steps[len(lane.steps)-1]
		stands := top.Bid.Key == key && !top.Bid.IsCut() && !top.Bid.Pledged && top.Lowered == nil && !top.PassedOver
		return stands && top.Deadline <= now && (bid == nil || top.Bid.Rank.Beats(&bid.Rank))
	})
}

// LaneName stands for a lane's top step in a pull. Keys and IDs are folded, as every pull has one for each lane.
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

func nameOf(s Step) LaneName {
	name := LaneName{Builder: fold(s.Bid.Rank.Builder[:]), ID: fold(s.Bid.ID[:]), Sequence: s.Bid.Sequence, Pledged: s.Bid.Pledged, VisibleAt: s.VisibleAt}
	if name.Pledged {
		name.Value = &s.Bid.Rank.Value
	}
	return name
}

// Summarize describes the lanes to a peer.
func (ls Lanes) Summarize() []LaneName {
	names := make([]LaneName, len(ls))
	for i, lane := range ls {
		names[i] = nameOf(lane.steps[len(lane.steps)-1])
	}
	return names
}

// Under returns the lanes whose tops are behind those of others.
func (ls Lanes) Under(others Lanes) (under Lanes) {
	for _, lane := range ls {
		if top := lane.Top(); others.Of(top.Rank.Builder).Top().CompareInLane(top) > 0 {
			under = append(under, lane)
		}
	}
	return under
}

// SummarizeUnder describes the lanes as far as they are behind others.
func (ls Lanes) SummarizeUnder(others Lanes) (names []LaneName) {
	for _, other := range others {
		if builder := other.Top().Rank.Builder; ls.Of(builder).Top() == nil {
			names = append(names, LaneName{Builder: fold(builder[:])})
		}
	}
	return append(names, ls.Under(others).Summarize()...)
}

// Digest is the same for lanes that have the same tops.
func (ls Lanes) Digest() (digest auction.Hash) {
	hash := sha256.New()
	for _, lane := range ls {
		top := lane.Top()
		hash.Write(binary.BigEndian.AppendUint64(slices.Concat(top.Rank.Builder[:], top.ID[:]), top.Sequence))
		if top.Pledged {
			hash.Write([]byte{1})
		}
	}
	return auction.Hash(hash.Sum(nil))
}

// MissingFrom returns the steps that the summarized lanes may lack. Of two names for a lane, the first counts.
func (ls Lanes) MissingFrom(tops []LaneName, depth Depth) (missing []Step) {
	for _, lane := range ls {
		var theirs LaneName
		builder := fold(lane.Top().Rank.Builder[:])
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
