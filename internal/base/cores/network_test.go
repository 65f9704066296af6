package cores

import (
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllWhoAwaitTheNetworkReturnAndLeaveNothingInThePipe(t *testing.T) {
	var waiting sync.WaitGroup
	for range 8 {
		waiting.Go(func() {
			for range 50 {
				AwaitNetwork()
			}
		})
	}
	waiting.Wait()
	from, _ := echo()
	require.NoError(t, from.Control(func(fd uintptr) {
		_, err := syscall.Read(int(fd), make([]byte, 1))
		require.ErrorIs(t, err, syscall.EAGAIN)
	}))
}
