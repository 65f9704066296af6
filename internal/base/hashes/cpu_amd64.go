package hashes

//go:generate sh -c "go run generate.go > kernels_amd64.s"

func cpuid(leaf uint32) (a, b, c uint32)

func savedRegisters() uint32

// hasSHA is for the SHA extensions with AVX, and hasAVX512 for its foundation, with bytes and with short vectors.
var hasSHA, hasAVX512 = features()

func features() (sha, avx512 bool) {
	const (
		osSaves, avx          = 1 << 27, 1 << 28
		avxState, avx512State = 0x06, 0xe6
		shaBit, avx512Bits    = 1 << 29, 1<<16 | 1<<30 | 1<<31
	)
	has := func(bits, wanted uint32) bool { return bits&wanted == wanted }
	leaves, _, _ := cpuid(0)
	if _, _, basic := cpuid(1); leaves < 7 || !has(basic, osSaves|avx) {
		return false, false
	}
	_, extended, _ := cpuid(7)
	saved := savedRegisters()
	return has(extended, shaBit) && has(saved, avxState), has(extended, avx512Bits) && has(saved, avx512State)
}
