package heap

// deepStack with its caller's frames fits 16 KiB, the largest stack that Go keeps spare.
const deepStack = 12 << 10

// GrowStack is the first call of a goroutine that is started often and goes deep. Go would
// double its stack several times, and each time look up every frame in tables that no cache has.
func GrowStack() { reserve(false) }

//go:noinline
func reserve(touch bool) {
	if touch {
		var frame [deepStack]byte
		keep(frame[:])
	}
}

//go:noinline
func keep([]byte) {}
