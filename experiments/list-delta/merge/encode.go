package merge

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/klauspost/compress/zstd"
)

var packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))

type encoder struct {
	walker
	steps, data []byte
}

// Encode returns what Decode needs, besides base, to make list. base may be nil.
func Encode(base, list []byte) ([]byte, error) {
	e := encoder{steps: make([]byte, 0, len(list)/8), data: make([]byte, 0, len(list))}
	old, next := e.field(&base), e.take(&list, true)
	e.require(len(list) == 0)
	e.findMoves(old, next)
	e.putMoves()
	if e.list(accounts, old, next); e.err != nil {
		return nil, e.err
	}
	delta := binary.AppendUvarint(make([]byte, 0, len(e.steps)+len(e.data)), uint64(len(e.steps)))
	return packer.EncodeAll(e.data, packer.EncodeAll(e.steps, delta)), nil
}

// findMoves takes a sender's nth transaction to be the same in both lists. A wrong guess costs only bytes.
func (e *encoder) findMoves(base, list []byte) {
	nonces := func(lists []byte) []byte {
		for range 3 {
			e.field(&lists)
		}
		return e.field(&lists)
	}
	for len(list) > 0 {
		address, account := e.item(accounts, &list)
		old, _, _ := e.seek(accounts, &base, address)
		for was, is := nonces(old), nonces(account); len(was) > 0 && len(is) > 0; {
			from := e.change(&was).index
			e.moved = append(e.moved, make([]int, max(from+1-len(e.moved), 0))...)
			e.moved[from] = e.change(&is).index + 1
		}
	}
}

// putMoves writes each new index as a distance from the last, which is nearly always one.
func (e *encoder) putMoves() {
	last := 0
	for _, to := range e.moved {
		if to == 0 {
			e.put(drop)
			continue
		}
		e.put(edit)
		e.steps, last = binary.AppendVarint(e.steps, int64(to-last)), to
	}
	e.put(end)
}

// seek passes over the base's items before a key, and takes the key's own if it is there.
func (e *encoder) seek(s shape, base *[]byte, key []byte) (lists []byte, passed int, found bool) {
	for rest := *base; len(rest) > 0; passed++ {
		at, lists := e.item(s, &rest)
		order := cmp.Or(len(at)-len(key), bytes.Compare(at, key))
		if order > 0 {
			break
		}
		if *base = rest; order == 0 {
			return lists, passed, true
		}
	}
	return nil, passed, false
}

// list codes a list's items, and reports whether they differ from the base's in more than their indices.
func (e *encoder) list(s shape, base, list []byte) (differs bool) {
	if s == changes {
		return e.changes(e.survivors(base), list)
	}
	for len(list) > 0 {
		key, lists := e.item(s, &list)
		old, passed, found := e.seek(s, &base, key)
		for range passed {
			e.put(drop)
		}
		start, edited := len(e.steps), !found
		if found {
			e.put(edit)
		} else {
			e.put(add)
			e.putBytes(key)
		}
		for _, field := range fields[s] {
			edited = e.list(field, e.field(&old), e.take(&lists, true)) || edited
		}
		if e.require(len(lists) == 0); !edited {
			e.steps = append(e.steps[:start], same)
		}
		differs = differs || edited || passed > 0
	}
	e.put(end)
	return differs || len(base) > 0
}

func (e *encoder) changes(base []change, list []byte) (differs bool) {
	for last := (change{}); len(list) > 0; {
		c := e.change(&list)
		for ; len(base) > 0 && base[0].index < c.index; base, differs = base[1:], true {
			e.put(drop)
		}
		switch {
		case len(base) == 0 || base[0].index > c.index:
			e.require(c.index >= last.index)
			e.put(add)
			e.put(c.index - last.index)
			e.putBytes(c.value)
			last, differs = c, true
			continue
		case bytes.Equal(c.value, base[0].value):
			e.put(same)
		case bytes.Equal(c.value, e.step(base[0], last.value)):
			e.put(stepped)
			differs = true
		default:
			e.put(edit)
			e.putBytes(c.value)
			differs = true
		}
		last, base = c, base[1:]
	}
	e.put(end)
	return differs || len(base) > 0
}

func (e *encoder) put(n int) { e.steps = binary.AppendUvarint(e.steps, uint64(n)) }

func (e *encoder) putBytes(b []byte) {
	e.put(len(b))
	e.data = append(e.data, b...)
}
