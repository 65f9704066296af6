package onearena

import (
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThreadsShareOneArena(t *testing.T) {
	if arenas() == 0 || os.Getenv("MALLOC_ARENA_MAX") != "" {
		t.Skip("needs glibc with its default settings")
	}
	var allocated sync.WaitGroup
	for range 8 {
		allocated.Add(1)
		go func() {
			runtime.LockOSThread()
			arenas() // calls malloc on this thread
			allocated.Done()
			<-t.Context().Done()
		}()
	}
	allocated.Wait()
	require.Equal(t, 1, arenas())
}
