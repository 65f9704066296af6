package hashes

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"
)

// onEachProcessor runs a test with each set of the features that this one has.
func onEachProcessor(t *testing.T, test func(*testing.T)) {
	sha, avx512 := features()
	defer func() { hasSHA, hasAVX512 = sha, avx512 }()
	for set := range 4 {
		hasSHA, hasAVX512 = sha && set&1 != 0, avx512 && set&2 != 0
		t.Run(fmt.Sprint("SHA ", hasSHA, " AVX-512 ", hasAVX512), test)
	}
}

func TestNoWideKernelRunsWithoutItsInstructions(t *testing.T) {
	require.True(t, !hasAVX512 || cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL)
}
