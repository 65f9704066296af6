package transport

const (
	windowWords = 64
	windowSize  = (windowWords - 1) * 64
)

// window remembers which numbers of a rising sequence were seen. Those too old to tell count as seen.
type window struct {
	highest uint64
	words   [windowWords]uint64
}

func (w *window) seen(n uint64) bool {
	if n > w.highest {
		return false
	}
	return w.highest-n >= windowSize || w.words[n/64%windowWords]&(1<<(n%64)) != 0
}

// add records n, and reports whether it was new.
func (w *window) add(n uint64) bool {
	if w.seen(n) {
		return false
	}
	if n > w.highest {
		for i := range min(n/64-w.highest/64, windowWords) {
			w.words[(n/64-i)%windowWords] = 0
		}
		w.highest = n
	}
	w.words[n/64%windowWords] |= 1 << (n % 64)
	return true
}

// widen maps a 32-bit number, which may have wrapped, to its place in the sequence.
func (w *window) widen(n uint32) uint64 {
	if w.highest == 0 {
		return 1<<32 + uint64(n)
	}
	return w.highest + uint64(int32(n-uint32(w.highest)))
}
