// Package merge codes a block access list, or a manifest's names, as its differences from an earlier one.
//
// Both lists are sorted, so they are walked together. A delta has two streams: the steps of that walk, which
// compress well, and the new keys and values, which hardly do. It starts with where each transaction has moved.
package merge

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

// ErrMalformed is returned for a delta or a list of the wrong shape. Such a list must be sent whole.
var ErrMalformed = errors.New("malformed list or delta")

const maxBytes, maxIndex = 15 << 20, 1 << 16

// The steps of a walk. A stream that has run out reads as end.
const (
	end     = iota // the rest of the base's items are gone
	same           // the base's item, with its indices moved
	edit           // the base's key, with contents that follow
	add            // a new key, with contents that follow
	drop           // the base's item is gone
	stepped        // a value that rose or fell by as much as in the base
)

// shape says what a list's items are.
type shape int

const (
	accounts shape = iota
	slots
	reads
	changes
)

// fields are the lists that follow an item's key. A read is a bare key.
var fields = [...][]shape{accounts: {slots, reads, changes, changes, changes}, slots: {changes}, reads: nil}

// change is a value, and the one before it in the base.
type change struct {
	index         int
	value, before []byte
}

// walker is what the encoder and the decoder share. After an error it reads only empty items.
type walker struct {
	// moved has each base index's new one, plus one. Zero is for a transaction that has gone.
	moved   []int
	scratch []change
	sum     [32]byte
	err     error
}

func (w *walker) require(ok bool) {
	if !ok {
		w.err = ErrMalformed
	}
}

func (w *walker) take(from *[]byte, list bool) []byte {
	kind, content, rest, err := rlp.Split(*from)
	if err != nil || (kind == rlp.List) != list {
		w.err, content, rest = ErrMalformed, nil, nil
	}
	*from = rest
	return content
}

// field takes one of a base item's lists, which are all empty if there is no such item.
func (w *walker) field(from *[]byte) []byte {
	if len(*from) == 0 {
		return nil
	}
	return w.take(from, true)
}

func (w *walker) item(s shape, from *[]byte) (key, lists []byte) {
	if s == reads {
		return w.take(from, false), nil
	}
	lists = w.take(from, true)
	key = w.take(&lists, false)
	return key, lists
}

func (w *walker) change(from *[]byte) change {
	index, rest, err := rlp.SplitUint64(w.take(from, true))
	value := w.take(&rest, false)
	w.require(err == nil && index < maxIndex && len(rest) == 0)
	return change{index: int(index % maxIndex), value: value}
}

// survivors returns the changes of the transactions that remain, under their new indices. It is valid until the next call.
func (w *walker) survivors(base []byte) []change {
	w.scratch = w.scratch[:0]
	for before := []byte(nil); len(base) > 0; {
		c := w.change(&base)
		if c.index < len(w.moved) && w.moved[c.index] > 0 {
			w.scratch = append(w.scratch, change{w.moved[c.index] - 1, c.value, before})
		}
		before = c.value
	}
	slices.SortStableFunc(w.scratch, func(a, b change) int { return cmp.Compare(a.index, b.index) })
	return w.scratch
}

// step applies a change's rise or fall to another value. The result is valid until the next call.
func (w *walker) step(c change, from []byte) []byte {
	var sum, term uint256.Int
	sum.SetBytes(from).Add(&sum, term.SetBytes(c.value))
	w.sum = sum.Sub(&sum, term.SetBytes(c.before)).Bytes32()
	return w.sum[32-sum.ByteLen():]
}
