// Package cut has the ways of cutting a block access list into pieces that were measured and not chosen.
package cut

import (
	"bytes"
	"cmp"

	"github.com/ethereum/go-ethereum/rlp"
)

// An account's fields, in the order of their encoding. Touched marks an account that has nothing in any.
const (
	Storage = iota
	Reads
	Balance
	Nonce
	Code
	Touched
)

// Record is one read or change. Its slices point into the list.
type Record struct {
	Address, Slot, Value []byte
	Index                uint32
	Field                byte
}

// Changes reports whether the record has an index and a value.
func (r *Record) Changes() bool { return r.Field != Reads && r.Field != Touched }

// SamePlace reports whether two records are about one slot, balance, nonce or code.
func (r *Record) SamePlace(o *Record) bool {
	return r.Field == o.Field && bytes.Equal(r.Address, o.Address) && bytes.Equal(r.Slot, o.Slot)
}

// Compare gives the list's order.
func Compare(a, b Record) int {
	if c := bytes.Compare(a.Address, b.Address); c != 0 {
		return c
	}
	return cmp.Or(int(a.Field)-int(b.Field), len(a.Slot)-len(b.Slot), bytes.Compare(a.Slot, b.Slot), int(a.Index)-int(b.Index))
}

func next(from *[]byte) (content []byte) {
	_, content, *from, _ = rlp.Split(*from)
	if content == nil {
		*from = nil
	}
	return content
}

func number(from *[]byte) []byte { return bytes.TrimLeft(next(from), "\x00") }

// Parse flattens a well-formed list. It drops the leading zeros that drafts of the EIP had.
func Parse(list []byte) []Record {
	records := make([]Record, 0, len(list)/32)
	changes := func(r Record, items []byte) {
		for len(items) > 0 {
			change := next(&items)
			r.Index = 0
			for _, b := range next(&change) {
				r.Index = r.Index<<8 | uint32(b)
			}
			if r.Value = next(&change); r.Field != Code {
				r.Value = bytes.TrimLeft(r.Value, "\x00")
			}
			records = append(records, r)
		}
	}
	for accounts := next(&list); len(accounts) > 0; {
		account, before := next(&accounts), len(records)
		address := next(&account)
		for slots := next(&account); len(slots) > 0; {
			slot := next(&slots)
			changes(Record{Address: address, Slot: number(&slot)}, next(&slot))
		}
		for reads := next(&account); len(reads) > 0; {
			records = append(records, Record{Address: address, Field: Reads, Slot: number(&reads)})
		}
		for field := byte(Balance); field <= Code; field++ {
			changes(Record{Address: address, Field: field}, next(&account))
		}
		if len(records) == before {
			records = append(records, Record{Address: address, Field: Touched})
		}
	}
	return records
}

// Encode is the inverse of Parse.
func Encode(records []Record) []byte {
	w := rlp.NewEncoderBuffer(nil)
	defer w.Flush()
	list := w.List()
	for len(records) > 0 {
		n := accountLength(records)
		encodeAccount(w, records[:n])
		records = records[n:]
	}
	w.ListEnd(list)
	return w.ToBytes()
}

func accountLength(records []Record) (n int) {
	for n < len(records) && bytes.Equal(records[n].Address, records[0].Address) {
		n++
	}
	return n
}

func encodeAccount(w rlp.EncoderBuffer, rest []Record) {
	changes := func() {
		for first := &rest[0]; len(rest) > 0 && first.SamePlace(&rest[0]); rest = rest[1:] {
			change := w.List()
			w.WriteUint64(uint64(rest[0].Index))
			w.WriteBytes(rest[0].Value)
			w.ListEnd(change)
		}
	}
	account := w.List()
	w.WriteBytes(rest[0].Address)
	for field := byte(Storage); field <= Code; field++ {
		items := w.List()
		for len(rest) > 0 && rest[0].Field == field {
			switch field {
			case Storage:
				slot := w.List()
				w.WriteBytes(rest[0].Slot)
				inner := w.List()
				changes()
				w.ListEnd(inner)
				w.ListEnd(slot)
			case Reads:
				w.WriteBytes(rest[0].Slot)
				rest = rest[1:]
			default:
				changes()
			}
		}
		w.ListEnd(items)
	}
	w.ListEnd(account)
}
