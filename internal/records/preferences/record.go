package preferences

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// Unless it is dated, a record is all that is known of one kind for one slot:
//
//	1 byte    the kind, plus withBallots unless every entry is chosen. Format 1 has only chosen ones
//	8 bytes   the slot
//	the rest  entries in order of name, each a name, a value and perhaps the ballots of its choice
//
// The name of a cap, or of terms, is its proposer's key. That of preferences has half of the key, and then as much of their dependent root.
// A later slot takes the place of one that is ring slots older, so these records never grow in number.
const (
	format      = 3
	ring        = 1024
	withBallots = 0x80

	headSize  = 1 + 8
	keySize   = len(auction.PublicKey{})
	valueSize = 20 + 8
	entrySize = keySize + valueSize
	// fixedHeadSize is what comes before the terms in an entry of fixedTerms.
	fixedHeadSize = keySize + len(auction.Hash{})
	// maxEntries allows for a proposer on each of many forks of the chain.
	maxEntries = 64
)

type kind byte

const (
	wishes     kind = iota // a fee recipient and a gas limit
	paymentCap             // 20 zeros, and an amount of gwei or, under a closingName, Unix milliseconds

	// The rest came with format 3. All but the first are dated.
	fixedTerms    // the digest of an edition or zeros, and the terms
	standingTerms // a validator's terms and, behind a signed filter, the digest of the edition that it keeps
	token         // the digest of the token that may set them
	currentList   // the digest of an edition, and of the one that filters signed up to v0.6.1 keep
	edition       // addresses in order
	stamp         // the signed terms that were last begun, under their timestamp
	trace         // a member's command, as JSON

	// reserved is added to a dated kind, for the highest record that a change may have left.
	reserved kind = 0x40
)

func keyFor(k kind, slot auction.Slot) []byte {
	return binary.BigEndian.AppendUint16([]byte{byte(k)}, uint16(slot%ring))
}

// nameOf tells apart what a proposer has signed on each branch of the chain.
func nameOf(proposer auction.PublicKey, dependentRoot auction.Hash) auction.PublicKey {
	copy(proposer[keySize/2:], dependentRoot[:])
	return proposer
}

func newEntry(name auction.PublicKey, address [20]byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat(name[:], address[:]), number)
}

func byName(x, y choice.State) int { return bytes.Compare(x.Value[:keySize], y.Value[:keySize]) }

func isOpen(entry choice.State) bool { return !entry.IsChosen() }

func encode(k kind, slot auction.Slot, entries ...choice.State) []byte {
	record, open := binary.BigEndian.AppendUint64([]byte{byte(k)}, uint64(slot)), slices.ContainsFunc(entries, isOpen)
	for _, entry := range entries {
		if open {
			record[0] |= withBallots
			record = entry.Append(record)
		} else {
			record = append(record, entry.Value...)
		}
	}
	return record
}

func kindOf(record []byte) kind { return kind(record[0] &^ withBallots) }

func slotOf(record []byte) auction.Slot { return auction.Slot(binary.BigEndian.Uint64(record[1:])) }

// split returns the entries of a slot's record, and whether it has nothing else.
func split(record []byte) (entries []choice.State, ok bool) {
	for rest := record[headSize:]; len(rest) > 0; {
		size, decode := entrySize, choice.Chosen
		if kindOf(record) == fixedTerms {
			_, termsSize := eth.DecodeTerms(rest[min(len(rest), fixedHeadSize):])
			if size = fixedHeadSize + termsSize; termsSize == 0 {
				return nil, false
			}
		}
		if record[0]&withBallots != 0 {
			size, decode = size+choice.BallotsSize, choice.Decode
		}
		if size > len(rest) {
			return nil, false
		}
		entries, rest = append(entries, decode(rest[:size:size])), rest[size:]
	}
	return entries, true
}

// entriesOf returns a slot's entries. The record may be nil or another slot's.
func entriesOf(record []byte, slot auction.Slot) (entries []choice.State) {
	if record != nil && slotOf(record) == slot {
		entries, _ = split(record) // keyOf has checked it
	}
	return entries
}

func keyOf(record []byte) (key []byte, ok bool) {
	switch {
	case len(record) <= headSize:
		return nil, false
	case kindOf(record).isDated():
		return record[:min(len(record), datedKeySize)], len(record) >= datedHeadSize
	}
	_, ok = split(record)
	return keyFor(kindOf(record), slotOf(record)), ok
}

// chosenIn returns a record of the entries that are chosen for a slot, or nil if none is.
func chosenIn(record []byte, slot auction.Slot) []byte {
	entries := slices.DeleteFunc(entriesOf(record, slot), isOpen)
	if len(entries) == 0 {
		return nil
	}
	return encode(kindOf(record), slot, entries...)
}

// find returns the value of the chosen entries whose names start with a prefix, if they agree.
func find(record []byte, slot auction.Slot, prefix []byte) (address [20]byte, number uint64, found bool) {
	entries := slices.DeleteFunc(entriesOf(record, slot), func(e choice.State) bool { return isOpen(e) || !bytes.HasPrefix(e.Value, prefix) })
	entries = slices.CompactFunc(entries, func(x, y choice.State) bool { return bytes.Equal(x.Value[keySize:], y.Value[keySize:]) })
	if len(entries) != 1 {
		return address, 0, false
	}
	value := entries[0].Value[keySize:]
	return [20]byte(value), binary.BigEndian.Uint64(value[len(address):]), true
}

// placeOf returns the place of an entry's name in a slot.
func placeOf(k kind, slot auction.Slot, entry choice.State) *replicated.Place {
	return &replicated.Place{
		State:  entry,
		Record: func(state choice.State) []byte { return encode(k, slot, state) },
		Find: func(record []byte) (choice.State, bool) {
			entries := entriesOf(record, slot)
			if at, found := slices.BinarySearchFunc(entries, entry, byName); found {
				return entries[at], true
			}
			return choice.State{}, false
		},
	}
}

// merge keeps the later slot, and in one slot merges each name's choice.
func merge(a, b []byte) []byte {
	if kindOf(a).isDated() {
		return later(a, b)
	}
	slot := slotOf(a)
	if order := cmp.Compare(slot, slotOf(b)); order > 0 {
		return a
	} else if order < 0 {
		return b
	}
	entries := entriesOf(a, slot)
	for _, entry := range entriesOf(b, slot) {
		if at, found := slices.BinarySearchFunc(entries, entry, byName); found {
			entries[at] = entries[at].Merge(entry)
		} else {
			entries = slices.Insert(entries, at, entry)
		}
	}
	return encode(kindOf(a), slot, entries[:min(len(entries), maxEntries)]...)
}
