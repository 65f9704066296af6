package courier

import "slices"

// watch counts down some pieces that the table lacks, so that a piece costs only those who wait for it.
type watch struct {
	keys []slotKey
	left int
	// stirred is set whenever one comes.
	stirred bool
}

type watches map[slotKey][]*watch

// begin takes a watch that has none left.
func (all watches) begin(w *watch, keys []slotKey) {
	w.keys, w.left = keys, len(keys)
	alone := []*watch{w} // shared, so it is never changed in place
	for _, key := range keys {
		if others := all[key]; others == nil {
			all[key] = alone
		} else {
			all[key] = append(others, w)
		}
	}
}

func (all watches) came(key slotKey) {
	for _, w := range all[key] {
		w.left, w.stirred = w.left-1, true
	}
	delete(all, key)
}

func (all watches) end(w *watch) {
	for _, key := range w.keys {
		list := all[key]
		if at := slices.Index(list, w); at >= 0 && len(list) == 1 {
			delete(all, key)
		} else if at >= 0 {
			all[key] = slices.Delete(list, at, at+1)
		}
	}
}
