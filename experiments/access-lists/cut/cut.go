package cut

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// runBytes bounds the pieces that are new in every bid, so that they too can be forwarded as they arrive.
const runBytes = 16 << 10

// ByAccount cuts after one account in so many, chosen by address. With indicesApart, the indices are a piece of their own.
func ByAccount(list []byte, accounts uint32, indicesApart bool) (pieces [][]byte) {
	records, start := Parse(list), 0
	var indices []byte
	for i := range records {
		if r := &records[i]; indicesApart && r.Changes() {
			indices, r.Index = binary.AppendUvarint(indices, uint64(r.Index)), 0
		}
	}
	for end := 0; end < len(records); {
		end += accountLength(records[end:])
		if end == len(records) || crc32.ChecksumIEEE(records[end-1].Address)%accounts == 0 {
			pieces, start = append(pieces, Encode(records[start:end])), end
		}
	}
	return append(pieces, indices)
}

// fragment is records in the list's order, each account named once.
type fragment struct{ data, address []byte }

const newAccount, hasIndex = 8, 16

func (f *fragment) add(r *Record, flags byte) {
	if !bytes.Equal(f.address, r.Address) {
		f.address, flags = r.Address, flags|newAccount
	}
	if f.data = append(f.data, r.Field|flags); flags&newAccount != 0 {
		f.data = append(f.data, r.Address...)
	}
	if r.Field <= Reads {
		f.data = append(append(f.data, byte(len(r.Slot))), r.Slot...)
	}
	if flags&hasIndex != 0 {
		f.data = binary.AppendUvarint(f.data, uint64(r.Index))
	}
	if r.Changes() {
		f.data = append(binary.AppendUvarint(f.data, uint64(len(r.Value))), r.Value...)
	}
}

// ByTransaction turns a list inside out. Piece n has what index n does first to any place, and the reads of
// the accounts that it alone changes, with no index written. Other reads are cut by their content, and
// later changes to a place go in runs. The last piece says how many pieces are transactions'.
func ByTransaction(list []byte) (pieces [][]byte) {
	var (
		transactions []fragment
		reads, later fragment
		others       [][]byte
	)
	of := func(index uint32) *fragment {
		for int(index) >= len(transactions) {
			transactions = append(transactions, fragment{})
		}
		return &transactions[index]
	}
	for records := Parse(list); len(records) > 0; {
		account := records[:accountLength(records)]
		records = records[len(account):]
		owner, owned := soleWriter(account)
		for i := range account {
			switch r := &account[i]; {
			case !r.Changes() && owned:
				of(owner).add(r, 0)
			case !r.Changes():
				if reads.add(r, 0); (crc32.ChecksumIEEE(r.Address)^crc32.ChecksumIEEE(r.Slot))%8 == 0 {
					others, reads = append(others, reads.data), fragment{}
				}
			case i == 0 || !r.SamePlace(&account[i-1]):
				of(r.Index).add(r, 0)
			default:
				if later.add(r, hasIndex); len(later.data) >= runBytes {
					others, later = append(others, later.data), fragment{}
				}
			}
		}
	}
	for _, t := range transactions {
		pieces = append(pieces, append(t.data, 0xff)) // never empty
	}
	pieces = append(append(pieces, others...), append(reads.data, 0xff), append(later.data, 0xff))
	return append(pieces, binary.AppendUvarint(nil, uint64(len(transactions))))
}

func soleWriter(account []Record) (index uint32, found bool) {
	for i := range account {
		if r := &account[i]; r.Changes() {
			if found && r.Index != index {
				return 0, false
			}
			index, found = r.Index, true
		}
	}
	return index, found
}

// JoinTransactions is the inverse of ByTransaction. It trusts its input.
func JoinTransactions(pieces [][]byte) []byte {
	records := make([]Record, 0, 8*len(pieces))
	for position, data := range pieces[:len(pieces)-1] {
		take := func(n uint64) (taken []byte) { taken, data = data[:n], data[n:]; return taken }
		count := func() uint64 { n, size := binary.Uvarint(data); data = data[size:]; return n }
		var address []byte
		for len(data) > 0 && data[0] != 0xff {
			flags := take(1)[0]
			if flags&newAccount != 0 {
				address = take(20)
			}
			r := Record{Address: address, Field: flags % newAccount}
			if r.Field <= Reads {
				r.Slot = take(count())
			}
			if r.Changes() {
				if r.Index = uint32(position); flags&hasIndex != 0 {
					r.Index = uint32(count())
				}
				r.Value = take(count())
			}
			records = append(records, r)
		}
	}
	// Sorting small keys moves less memory than sorting the records.
	type key struct {
		address uint64
		record  int
	}
	keys := make([]key, len(records))
	for i := range keys {
		keys[i] = key{binary.BigEndian.Uint64(records[i].Address), i}
	}
	slices.SortFunc(keys, func(a, b key) int {
		switch {
		case a.address < b.address:
			return -1
		case a.address > b.address:
			return 1
		}
		return Compare(records[a.record], records[b.record])
	})
	sorted := make([]Record, len(records))
	for i, k := range keys {
		sorted[i] = records[k.record]
	}
	return Encode(sorted)
}
