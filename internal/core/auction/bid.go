// Package auction is the vocabulary that every layer shares: slots, bids and
// the reasons for refusing a request. It knows nothing of Ethereum's forks.
package auction

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/big"
)

// Slot numbers the chain's proposal opportunities.
type Slot uint64

// Hash is a 32-byte digest.
type Hash [32]byte

func (h Hash) String() string { return "0x" + hex.EncodeToString(h[:]) }

// Compare orders hashes as byte strings.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// PublicKey is a compressed BLS key of a builder, proposer or relay.
type PublicKey [48]byte

func (k PublicKey) String() string { return "0x" + hex.EncodeToString(k[:]) }

// Value is an amount of wei, big-endian so that byte order is numeric order.
type Value [32]byte

// Wei converts a small amount to a Value.
func Wei(amount uint64) (v Value) {
	new(big.Int).SetUint64(amount).FillBytes(v[:])
	return v
}

// Big returns the amount as an integer.
func (v Value) Big() *big.Int { return new(big.Int).SetBytes(v[:]) }

func (v Value) String() string { return v.Big().String() }

// Span is the amounts from Least to Most.
type Span struct{ Least, Most Value }

// Has reports whether an amount is in the span.
func (s Span) Has(v Value) bool {
	return bytes.Compare(s.Least[:], v[:]) <= 0 && bytes.Compare(v[:], s.Most[:]) <= 0
}

// Rank is a bid's place in its auction. It holds signed fields only, so every
// relay orders two bids alike whichever it saw first.
type Rank struct {
	Value     Value
	BlockHash Hash
	Builder   PublicKey
}

// LowestRank beats no other. It is never modified.
var LowestRank = Rank{BlockHash: Hash(bytes.Repeat([]byte{0xff}, len(Hash{}))), Builder: PublicKey(bytes.Repeat([]byte{0xff}, len(PublicKey{})))}

// Compare is positive if r wins. Equal values go to the lower block hash, as
// in mev-boost, and then to the lower builder key.
func (r *Rank) Compare(other *Rank) int {
	if byValue := bytes.Compare(r.Value[:], other.Value[:]); byValue != 0 {
		return byValue
	}
	return cmp.Or(other.BlockHash.Compare(r.BlockHash), bytes.Compare(other.Builder[:], r.Builder[:]))
}

// Beats reports whether r wins against other.
func (r *Rank) Beats(other *Rank) bool { return r.Compare(other) > 0 }

// Bid is a validated bid without its payload. It is never modified once made.
type Bid struct {
	// ID commits to the builder's signed trace, and to Root.
	ID   Hash
	Key  Key
	Rank Rank
	// Root commits to the pieces of the payload.
	Root Hash
	// Seal commits to the parts of a block that the proposer takes from the
	// bid. A signed block unlocks the payload only if it has the same seal.
	Seal Hash
	// Header is all that a relay needs to serve the bid. Only package eth reads it.
	Header []byte
	// Raises is set, before Gloas, if the block pays another amount, or its entry relay knew it at another value. It is not stored,
	// so each message that can bring a bid into a register carries it.
	Raises bool
	// Sequence is zero for a firm bid. Any other stands only until its builder sends a higher one. Like Raises, it is not stored.
	Sequence uint64
	// Pledged is set if it has passed every check but the simulator's, and stands on its builder's collateral meanwhile.
	// Once it has passed, it comes again without.
	Pledged bool
	// Stairs is set only in a ceiling.
	Stairs Stairs
}

// MaxSequence is the highest that a bid may have, which leaves room for the cut that ends it.
const MaxSequence uint64 = math.MaxUint64 - 1

// Cut returns the step that ends a builder's replaceable bids below a sequence. It has no block, and is never served.
func Cut(key Key, builder PublicKey, sequence uint64) *Bid {
	return &Bid{Key: key.Bare(), Rank: Rank{BlockHash: LowestRank.BlockHash, Builder: builder}, Sequence: sequence}
}

// Ceiling returns a cut that ends just the bids which some stairs do. It has the sequence and value of the last.
func Ceiling(key Key, builder PublicKey, stairs Stairs) *Bid {
	last := stairs[len(stairs)-1]
	cut := Cut(key, builder, last.Sequence)
	if last.Spares != (Value{}) {
		cut.Rank.Value, cut.Stairs = last.Spares, stairs
	}
	return cut
}

// Failure returns a ceiling that ends just the pledges of one signed bid, whatever sequences they were sent with.
func Failure(key Key, rank Rank) *Bid { return &Bid{Key: key.Bare(), Rank: rank, Pledged: true} }

// IsFailure reports whether Failure made the bid.
func (b *Bid) IsFailure() bool {
	return b.IsCut() && b.Pledged && b.Rank.BlockHash != LowestRank.BlockHash
}

// IsCeiling reports whether the bid is a cut that spares some.
func (b *Bid) IsCeiling() bool { return b.IsCut() && b.Rank.Value != Value{} || b.IsFailure() }

// AllStairs returns a ceiling's. One from an earlier checkpoint has only its last.
func (b *Bid) AllStairs() Stairs {
	if len(b.Stairs) == 0 {
		return Stairs{{b.Sequence, b.Rank.Value}}
	}
	return b.Stairs
}

// IsCut reports whether Cut or Ceiling made the bid.
func (b *Bid) IsCut() bool { return b.Replaceable() && b.ID == Hash{} }

// Replaceable reports whether a bid, which may be nil, is not firm.
func (b *Bid) Replaceable() bool { return b != nil && (b.Sequence != 0 || b.Pledged) }

// AsPledged returns the bid with Pledged as given. A pledged cut also ends the pledged bids of its own sequence.
func (b *Bid) AsPledged(pledged bool) *Bid {
	if b.Pledged == pledged {
		return b
	}
	b = new(*b)
	b.Pledged = pledged
	return b
}

// CompareInLane is positive if a step takes the place of another of its builder's, whatever their ranks.
func (b *Bid) CompareInLane(other *Bid) int {
	return cmp.Or(cmp.Compare(b.Sequence, other.Sequence), b.tier()-other.tier())
}

// tier orders the steps of one sequence. No withdrawal of a pledge touches a bid that has passed.
func (b *Bid) tier() int {
	switch cut := b.IsCut(); {
	case cut && !b.Pledged:
		return 0
	case !cut && b.Pledged:
		return 1
	case cut:
		return 2
	}
	return 3
}

// Sequenced returns a bid, which may be nil, with Sequence as given.
func (b *Bid) Sequenced(sequence uint64) *Bid {
	if b == nil || b.Sequence == sequence {
		return b
	}
	b = new(*b)
	b.Sequence = sequence
	return b
}

// StepID names the bid on its way into a register. One bid may be sent with several sequences, and their votes must not mix.
func (b *Bid) StepID() Hash {
	id := StepID(b.ID, b.Sequence)
	if b.Pledged {
		return sha256.Sum256(id[:])
	}
	return id
}

// StepID returns that of the bid with an ID and a sequence. A firm bid's is its ID.
func StepID(id Hash, sequence uint64) Hash {
	if sequence == 0 {
		return id
	}
	var named [len(id) + 8]byte
	binary.BigEndian.PutUint64(named[copy(named[:], id[:]):], sequence)
	return sha256.Sum256(named[:])
}

// Marked returns the bid with Raises as given.
func (b *Bid) Marked(raises bool) *Bid {
	if b.Raises == raises {
		return b
	}
	marked := *b
	marked.Raises = raises
	return &marked
}

// Ref returns the name under which the bid is kept.
func (b *Bid) Ref() Ref { return Ref{Slot: b.Key.Slot, BlockHash: b.Rank.BlockHash, ID: b.ID} }

// Ref locates a bid on a disk.
type Ref struct {
	Slot      Slot
	BlockHash Hash
	ID        Hash
}

// Pledge names a bid that has stood on its builder's collateral.
type Pledge struct {
	Slot Slot
	Rank Rank
}

// Pledge returns the bid's name as one.
func (b *Bid) Pledge() Pledge { return Pledge{Slot: b.Key.Slot, Rank: b.Rank} }
