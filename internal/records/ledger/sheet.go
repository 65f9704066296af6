package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A slot's record is stored as sheets: one for its bids, and one for each relay that has noted a fact.
// They are apart so that a small fact never rewrites the bids. A sheet is:
//
//	its slot in 8 bytes, its part in 1, and its author in 2
//	two numbers of 8 bytes
//	entries in order of name, each a name and a value with their lengths as varints
//
// Two sheets of one key merge by union. Each number takes the greater, and each name the lesser value.
const (
	bidsPart, factsPart, marksPart, pagePart = 'b', 'f', 'm', 'a'

	sheetNameSize = 8 + 1 + 2
	sheetHeadSize = sheetNameSize + 2*8
)

type sheet struct {
	slot   auction.Slot
	part   byte
	author roster.RelayID
	// numbers are a bids sheet's reach, or the marks.
	numbers [2]auction.Slot
	entries []entry
}

type entry struct{ name, value []byte }

// key ends with the slot's low bytes, which puts all of a slot's sheets in one of the table's buckets.
func (s *sheet) key() []byte {
	name := binary.BigEndian.AppendUint16(append(bigEndian(uint64(s.slot)), s.part), uint16(s.author))
	return append(name, name[6:8]...)
}

// tidy puts the entries in order, and keeps the least of each name.
func (s *sheet) tidy() {
	slices.SortFunc(s.entries, func(a, b entry) int { return cmp.Or(bytes.Compare(a.name, b.name), bytes.Compare(a.value, b.value)) })
	s.entries = slices.CompactFunc(s.entries, func(a, b entry) bool { return bytes.Equal(a.name, b.name) })
}

func (s *sheet) encode() []byte {
	s.tidy()
	encoded := slices.Concat(s.key()[:sheetNameSize], bigEndian(uint64(s.numbers[0])), bigEndian(uint64(s.numbers[1])))
	for _, e := range s.entries {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(e.name))), e.name...)
		encoded = append(binary.AppendUvarint(encoded, uint64(len(e.value))), e.value...)
	}
	return encoded
}

func slotIn(encoded []byte) auction.Slot { return auction.Slot(binary.BigEndian.Uint64(encoded)) }

// decodeSheet takes nil, as anything malformed, for a blank sheet. The entries share the bytes that it is given.
func decodeSheet(encoded []byte) (s sheet, ok bool) {
	if len(encoded) < sheetHeadSize {
		return sheet{}, false
	}
	s.slot, s.part, s.author = slotIn(encoded), encoded[8], roster.RelayID(binary.BigEndian.Uint16(encoded[9:]))
	s.numbers = [2]auction.Slot{slotIn(encoded[sheetNameSize:]), slotIn(encoded[sheetNameSize+8:])}
	for rest := encoded[sheetHeadSize:]; len(rest) > 0; {
		var fields [2][]byte
		for i := range fields {
			size, read := binary.Uvarint(rest)
			if read <= 0 || size > uint64(len(rest[read:])) {
				return sheet{}, false
			}
			fields[i], rest = rest[read:][:size], rest[read:][size:]
		}
		s.entries = append(s.entries, entry{fields[0], fields[1]})
	}
	return s, true
}

func sheetKey(encoded []byte) ([]byte, bool) {
	s, ok := decodeSheet(encoded)
	return s.key(), ok
}

func union(a, b []byte) []byte {
	if bytes.Equal(a, b) {
		return a
	}
	first, _ := decodeSheet(a) // the table holds only sheets that decode
	second, _ := decodeSheet(b)
	first.numbers = [2]auction.Slot{max(first.numbers[0], second.numbers[0]), max(first.numbers[1], second.numbers[1])}
	first.entries = append(first.entries, second.entries...)
	return first.encode()
}

// A bids sheet's numbers count the slots that it speaks for: its own, and empty ones just before.
// The mark and the rows are one record, so that no copy can have the one without the other.
const (
	// closedReach is for slots that have all the rows that could be found.
	closedReach = iota
	// wholeReach is for those that are also proved to have every acknowledged bid.
	wholeReach
)

func reach(slot, slots auction.Slot) span { return span{slot + 1 - min(slots, slot+1), slot + 1} }

// bidEntry's value begins with the time, so that the earliest holder's stands.
func bidEntry(row *Row) entry {
	return entry{slices.Clone(row.ID[:]), append(bigEndian(uint64(max(row.ReceivedMs, 0))), row.encode()...)}
}

func (e entry) row() (Row, error) { return decodeRow(e.value[min(8, len(e.value)):]) }

// bidSheets returns a sheet for each slot that has rows, oldest first.
func bidSheets(rows []Row) (sheets []sheet) {
	for _, row := range slices.SortedFunc(slices.Values(rows), func(a, b Row) int { return cmp.Compare(a.Key.Slot, b.Key.Slot) }) {
		if len(sheets) == 0 || sheets[len(sheets)-1].slot != row.Key.Slot {
			sheets = append(sheets, sheet{slot: row.Key.Slot, part: bidsPart})
		}
		last := &sheets[len(sheets)-1]
		last.entries = append(last.entries, bidEntry(&row))
	}
	return sheets
}

// closingSheets speak for all of some slots, given their rows.
func closingSheets(slots span, rows []Row, whole bool) (encoded [][]byte) {
	sheets := bidSheets(slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !slots.has(row.Key.Slot) }))
	if len(sheets) == 0 || sheets[len(sheets)-1].slot != slots.End-1 {
		sheets = append(sheets, sheet{slot: slots.End - 1, part: bidsPart})
	}
	for _, s := range sheets {
		if s.numbers[closedReach] = s.slot + 1 - slots.First; whole {
			s.numbers[wholeReach] = s.numbers[closedReach]
		}
		encoded, slots.First = append(encoded, s.encode()), s.slot+1
	}
	return encoded
}

// marks are how far the network has forgotten. They are in the table, so that no wipe can hide them.
type marks struct {
	// Deleted is the slot before which some voter has deleted bids.
	Deleted auction.Slot
	// Horizon is the slot before which records have expired.
	Horizon auction.Slot
}

func (m marks) sheet() *sheet {
	return &sheet{part: marksPart, numbers: [2]auction.Slot{m.Deleted, m.Horizon}}
}
