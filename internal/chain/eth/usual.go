package eth

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// A shape has a letter for each field of a list: a number of 64 bits (n) or 256 (N), a recipient or none (r),
// data (d), an access list (l), an address (a), a list of storage keys (k), or one such key (h).
const legacyShape = "nNnrNdNNN"

var typedShapes = [...]string{types.AccessListTxType: "NnNnrNdlNNN", types.DynamicFeeTxType: "NnNNnrNdlNNN"}

// isUsual reports whether a transaction is one that go-ethereum would decode, of a type that has no blobs.
// It allocates nothing, and leaves every other transaction for that library to judge.
func isUsual(transaction []byte) bool {
	shape := legacyShape
	if len(transaction) > 0 && int(transaction[0]) < len(typedShapes) {
		shape, transaction = typedShapes[transaction[0]], transaction[1:]
	}
	rest, ok := skipList(shape, transaction)
	return ok && len(rest) == 0 && shape != ""
}

func skipList(shape string, b []byte) (rest []byte, ok bool) {
	fields, rest, err := rlp.SplitList(b)
	for ok = err == nil; ok && shape != ""; shape = shape[1:] {
		fields, ok = skipField(shape[0], fields)
	}
	return rest, ok && len(fields) == 0
}

func skipField(field byte, b []byte) (rest []byte, ok bool) {
	kind, content, rest, err := rlp.Split(b)
	ok = err == nil && (kind == rlp.List) == (field == 'l' || field == 'k')
	switch size := len(content); field {
	case 'n', 'N':
		ok = ok && (size <= 8 || field == 'N' && size <= 32) && (size == 0 || content[0] != 0)
	case 'r', 'a':
		ok = ok && (size == common.AddressLength || field == 'r' && size == 0)
	case 'h':
		ok = ok && size == common.HashLength
	case 'l':
		for ok && len(content) > 0 {
			content, ok = skipList("ak", content)
		}
	case 'k':
		for ok && len(content) > 0 {
			content, ok = skipField('h', content)
		}
	}
	return rest, ok
}
