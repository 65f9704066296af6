package merge

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/zstd"
)

var unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxBytes))

type decoder struct {
	walker
	steps, data []byte
	out         rlp.EncoderBuffer
}

// Decode undoes Encode. With the wrong base it may return a wrong list, so the caller must check a hash.
func Decode(base, delta []byte) ([]byte, error) {
	size, n := binary.Uvarint(delta)
	streams, err := unpacker.DecodeAll(delta[max(n, 0):], make([]byte, 0, 2*len(delta)))
	if err != nil || n <= 0 || size > uint64(len(streams)) {
		return nil, ErrMalformed
	}
	d := decoder{steps: streams[:size], data: streams[size:], out: rlp.NewEncoderBuffer(nil)}
	defer d.out.Flush() // gives its memory back
	d.getMoves()
	if d.list(accounts, d.field(&base), false); d.err != nil {
		return nil, d.err
	}
	return d.out.ToBytes(), nil
}

func (d *decoder) getMoves() {
	for step, last := d.get(), 0; step != end && len(d.moved) < maxIndex; step = d.get() {
		if d.moved = append(d.moved, 0); step == edit {
			zigzag := d.get()
			last += zigzag>>1 ^ -(zigzag & 1)
			d.moved[len(d.moved)-1] = last
		}
	}
}

// list writes a list. One that is unchanged has no steps.
func (d *decoder) list(s shape, base []byte, unchanged bool) {
	list := d.out.List()
	if s == changes {
		d.changes(d.survivors(base), unchanged)
	} else {
		d.items(s, base, unchanged)
	}
	d.out.ListEnd(list)
}

func (d *decoder) items(s shape, base []byte, unchanged bool) {
	for step := d.next(unchanged, len(base)); step != end; step = d.next(unchanged, len(base)) {
		var key, old []byte
		if step == add {
			key = d.getBytes()
		} else if key, old = d.item(s, &base); step == drop {
			continue
		}
		if s == reads {
			d.out.WriteBytes(key)
			continue
		}
		item := d.out.List()
		d.out.WriteBytes(key)
		for _, field := range fields[s] {
			d.list(field, d.field(&old), step == same)
		}
		d.out.ListEnd(item)
	}
}

func (d *decoder) changes(base []change, unchanged bool) {
	var c change
	for step := d.next(unchanged, len(base)); step != end; step = d.next(unchanged, len(base)) {
		switch step {
		case add:
			c = change{index: c.index + d.get(), value: d.getBytes()}
		case same:
			c, base = base[0], base[1:]
		case stepped:
			c, base = change{index: base[0].index, value: d.step(base[0], c.value)}, base[1:]
		case edit:
			c, base = change{index: base[0].index, value: d.getBytes()}, base[1:]
		default:
			base = base[1:]
			continue
		}
		item := d.out.List()
		d.out.WriteUint64(uint64(c.index))
		d.out.WriteBytes(c.value)
		d.out.ListEnd(item)
	}
}

// next returns the next step of a list whose base has so much left.
func (d *decoder) next(unchanged bool, left int) int {
	step := min(left, same)
	if !unchanged {
		step = d.get()
	}
	if d.require(left > 0 || step == add || step == end); d.err != nil {
		return end
	}
	return step
}

func (d *decoder) get() int {
	value, n := binary.Uvarint(d.steps)
	if d.require(n > 0 && value <= maxBytes); d.err != nil {
		return end
	}
	d.steps = d.steps[n:]
	return int(value)
}

func (d *decoder) getBytes() (b []byte) {
	size := d.get()
	if d.require(size <= len(d.data)); d.err == nil {
		b, d.data = d.data[:size], d.data[size:]
	}
	return b
}
