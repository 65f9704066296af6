package hashes

//go:noescape
func keccakWide(state *uint64)

// WideKeccak returns Keccak's permutation of eight states, whose 200 words are interleaved. It is nil without AVX-512.
func WideKeccak() func(words []uint64) {
	if !hasAVX512 {
		return nil
	}
	return func(words []uint64) { keccakWide(&words[:8*25][0]) }
}

//go:noescape
func keccakBlocks(state *[25]uint64, input *byte, bytes int)

// LongKeccak returns a function that absorbs whole blocks of Keccak-256. It is nil without AVX-512.
func LongKeccak() func(state *[25]uint64, blocks []byte) {
	const rate = 136
	if !hasAVX512 {
		return nil
	}
	return func(state *[25]uint64, blocks []byte) {
		for len(blocks) >= rate {
			bytes := min(len(blocks), longestCall) / rate * rate
			keccakBlocks(state, &blocks[0], bytes)
			blocks = blocks[bytes:]
		}
	}
}
