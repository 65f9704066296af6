package heap

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

//go:noinline
func descend(levels int) {
	var frame [200]byte
	if keep(frame[:]); levels > 0 {
		descend(levels - 1)
	}
}

func TestAStackThatHasGrownMovesNoMore(t *testing.T) {
	moved := make(chan bool)
	go func() {
		var mark byte
		GrowStack()
		before := uintptr(unsafe.Pointer(&mark))
		descend(32)
		moved <- before != uintptr(unsafe.Pointer(&mark))
	}()
	require.False(t, <-moved)
}
