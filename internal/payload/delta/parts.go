package delta

import (
	"bytes"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// No byte of an upload leaves until its list is coded, so parts of it are matched at once.
// Their number does not go by the cores, so that a list has the same delta on any machine.
const maxParts, leastPart = 4, 64 << 10

var spareMatchers = sync.Pool{New: func() any { return new([maxParts]matcher) }}

// code returns a delta without its rest, and adds its new sources to the memory.
func code(known *memory, list []byte) payload.Delta {
	matchers, _ := spareMatchers.Get().(*[maxParts]matcher)
	defer spareMatchers.Put(matchers)
	parts := partsOf(list)
	if err := cores.Share(len(parts), func(i int) error { matchers[i].run(known, parts[i]); return nil }); err != nil {
		panic(err) // for the Coder's own guard
	}
	w := writer{memory: known}
	for i := range parts {
		w.write(&matchers[i])
		matchers[i].memory, matchers[i].list = nil, nil
	}
	w.endSource()
	d := payload.Delta{ListBytes: len(list), Steps: w.steps.Pieces()}
	for _, source := range w.used {
		d.Sources = append(d.Sources, known.sources[source])
	}
	return d
}

// partsOf cuts a list between accounts, or anywhere if it is not RLP.
func partsOf(list []byte) (parts [][]byte) {
	count, start := min(len(list)/leastPart, maxParts), 0
	for at := tokenSize(list); at < len(list) && len(parts)+1 < count; at += itemSize(list[at:]) {
		if at >= (len(parts)+1)*len(list)/count {
			parts, start = append(parts, list[start:at]), at
		}
	}
	return append(parts, list[start:])
}

func itemSize(b []byte) int {
	switch first := int(b[0]); {
	case first > longList:
		return longSize(b, longList)
	case first >= shortList:
		return 1 + first - shortList
	}
	return tokenSize(b)
}

// writer makes one delta of the parts' steps.
type writer struct {
	*memory
	steps payload.StepWriter
	// used has the sources in the delta's order, and numbers has each one's place in that, plus one.
	used    []int
	numbers [payload.MaxSources]uint16
	// fresh is the new source.
	fresh []byte
}

func (w *writer) write(part *matcher) {
	done, keys := int32(0), part.newKeys
	for _, s := range part.steps {
		place := int(s.place)
		if place == nowhere {
			place = w.addNew(part.list[s.from:s.to])
			for ; len(keys) > 0 && keys[0].from < s.to; keys = keys[1:] {
				w.index(part.list[keys[0].from:keys[0].to], place+int(max(keys[0].from-s.from, 0)))
			}
		}
		source := place / payload.RunBytes
		if w.numbers[source] == 0 {
			w.used = append(w.used, source)
			w.numbers[source] = uint16(len(w.used)) //nolint:gosec // at most payload.MaxSources
		}
		w.steps.Add(part.list[done:s.from], int(w.numbers[source]-1)*payload.RunBytes+place%payload.RunBytes, int(s.to-s.from))
		done = s.to
	}
	if own := part.list[done:]; len(own) > 0 {
		w.steps.Add(own, 0, 0)
	}
}

func (w *writer) addNew(data []byte) (place int) {
	if len(w.fresh)+len(data) > payload.RunBytes {
		w.endSource()
	}
	place, w.fresh = w.next()+len(w.fresh), append(w.fresh, data...)
	return place
}

func (w *writer) endSource() {
	if len(w.fresh) > 0 {
		w.add(payload.NewPiece(bytes.Clone(w.fresh)))
		w.fresh = w.fresh[:0]
	}
}
