// Package choice settles which of several rival values stands. Once one is chosen, no other ever is.
//
// It is single-decree Paxos over a table whose copies merge. A writer merges a state into a quorum's
// copies, and learns what they then hold. Writing a ballot is Paxos's first phase, and writing it as
// accepted is the second. A copy that takes in an acceptance after a later promise shows that promise
// in its reply, and so does not count toward it.
//
// A ballot names the one value that it may propose. So writers who agree share a ballot, and as each
// backs the earliest offer that it has seen, later rivals only help it along. Two that begin
// together can outbid each other for as long as they keep in step, so a writer that is outbid should pause at random.
package choice

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// ballot is a round and a digest of its value, in an order that compares as bytes.
// Round zero is never promised. It ranks offers, and has the complement of their time in place of a digest.
type ballot [4 + 16]byte

func newBallot(round uint32, tag []byte) (b ballot) {
	binary.BigEndian.PutUint32(b[:], round)
	copy(b[4:], tag)
	return b
}

func ballotFor(round uint32, value []byte) ballot {
	digest := sha256.Sum256(value)
	return newBallot(round, digest[:])
}

func (b ballot) round() uint32 { return binary.BigEndian.Uint32(b[:]) }

func (b ballot) compare(other ballot) int { return bytes.Compare(b[:], other[:]) }

// final is above every ballot that a writer begins.
var final = newBallot(math.MaxUint32, nil)

// State is what is known of one choice.
type State struct {
	// Value is that of the latest accepted ballot, or else the earliest offer.
	Value              []byte
	promised, accepted ballot
}

// Offer returns the state of a value that arrived at a time, in Unix nanoseconds.
// The time only orders rivals that are on their way at once, so a wrong clock undoes no choice.
func Offer(value []byte, at int64) State {
	return State{Value: value, accepted: newBallot(0, binary.BigEndian.AppendUint64(nil, ^uint64(max(at, 0))))}
}

// Chosen returns the state in which a value stands for good.
func Chosen(value []byte) State { return State{Value: value, promised: final, accepted: final} }

// IsChosen reports whether the value stands for good.
func (s State) IsChosen() bool { return s.accepted == final }

// Merge returns what both states know. It is commutative, associative and idempotent.
func (s State) Merge(other State) State {
	if other.promised.compare(s.promised) > 0 {
		s.promised = other.promised
	}
	if cmp.Or(other.accepted.compare(s.accepted), bytes.Compare(other.Value, s.Value)) > 0 {
		s.Value, s.accepted = other.Value, other.accepted
	}
	return s
}

// Begin returns a writer's first write. It joins the latest ballot if that is for the value, and otherwise starts the next.
func (s State) Begin() State {
	if round := s.promised.round(); !s.IsChosen() && s.promised != ballotFor(round, s.Value) {
		s.promised = ballotFor(round+1, s.Value)
	}
	return s
}

// Next returns the write that follows s, given the merge of what a quorum held once each had taken s.
func (s State) Next(held State) State {
	if held.promised.compare(s.promised) < 0 || held.accepted.compare(s.accepted) < 0 {
		panic("choice: a quorum's state lacks the write that it answers")
	}
	next := held.Begin()
	switch {
	case next.promised != s.promised:
	case s.accepted != s.promised:
		next.accepted = s.promised
	default:
		next = Chosen(held.Value)
	}
	return next
}

// BallotsSize is how many bytes Append adds after the value.
const BallotsSize = 2 * len(ballot{})

// Append encodes the state.
func (s State) Append(dst []byte) []byte {
	return append(append(append(dst, s.Value...), s.promised[:]...), s.accepted[:]...)
}

// Decode reads what Append wrote, which has BallotsSize bytes at least.
func Decode(encoded []byte) State {
	size := len(encoded) - BallotsSize
	return State{Value: encoded[:size:size], promised: ballot(encoded[size:]), accepted: ballot(encoded[size+len(ballot{}):])}
}
