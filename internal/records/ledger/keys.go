package ledger

import (
	"bytes"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A row is stored whole in each index that may be asked for it, so any query is
// one scan. A key is:
//
//	the kind, 's' or 'v' for the order, the filter's tag and value, the row's place

// index names one ordered run of rows.
type index struct {
	kind    Kind
	byValue bool
	filter  []byte
}

// filters returns the tagged values of a query's filters, the narrowest first.
// The last is always the filter that passes everything.
func (q Query) filters() (tagged [][]byte) {
	add := func(tag byte, value []byte) { tagged = append(tagged, append([]byte{tag}, value...)) }
	if q.BlockHash != nil {
		add('h', q.BlockHash[:])
	}
	if q.BlockNumber != nil {
		add('n', bigEndian(*q.BlockNumber))
	}
	if q.Proposer != nil {
		add('p', q.Proposer[:])
	}
	if q.Builder != nil {
		add('b', q.Builder[:])
	}
	add('*', nil)
	return tagged
}

// index picks the run to scan. Within one slot, order of slot is order of value too.
func (q Query) index() index {
	return index{kind: q.Kind, byValue: q.Order != NewestFirst && q.Oldest != q.Newest, filter: q.filters()[0]}
}

// keysOf returns every key under which a row is stored.
func keysOf(kind Kind, row *Row) (keys [][]byte) {
	narrowest := Query{BlockHash: &row.Rank.BlockHash, BlockNumber: &row.BlockNumber, Builder: &row.Rank.Builder}
	orders := []bool{false}
	if kind == Delivered {
		narrowest.Proposer, orders = &row.Proposer, []bool{false, true}
	}
	for _, filter := range narrowest.filters() {
		for _, byValue := range orders {
			keys = append(keys, index{kind, byValue, filter}.key(row))
		}
	}
	return keys
}

func (x index) prefix() []byte {
	order := byte('s')
	if x.byValue {
		order = 'v'
	}
	return slices.Concat([]byte{byte(x.kind), order}, x.filter)
}

func (x index) key(row *Row) []byte { return append(x.prefix(), row.place(x.byValue)...) }

// bounds returns keys between which lie all the rows of a range of slots.
func (x index) bounds(oldest, newest auction.Slot) (lower, upper []byte) {
	lower, upper = x.prefix(), x.prefix()
	if !x.byValue {
		lower, upper = append(lower, bigEndian(uint64(oldest))...), append(upper, bigEndian(uint64(newest))...)
	}
	const longerThanAPlace = 80
	return lower, append(upper, bytes.Repeat([]byte{0xff}, longerThanAPlace)...)
}
