package cores

import (
	"errors"
	"os"
	"sync"
	"syscall"
)

// echo is a pipe to the process itself, or nil if none could be opened.
var echo = sync.OnceValues(func() (from syscall.RawConn, to *os.File) {
	if reader, writer, err := os.Pipe(); err == nil {
		from, _ = reader.SyscallConn()
		to = writer
	}
	return from, to
})

// AwaitNetwork returns once Go has looked at the network, as it does when a thread has nothing else to run.
// So what has arrived goes first, as after a sleep, but no core is left idle.
func AwaitNetwork() {
	from, to := echo()
	if from == nil {
		return
	}
	var word [1]byte
	sent := false
	_ = from.Read(func(fd uintptr) (done bool) {
		if sent {
			_, err := syscall.Read(int(fd), word[:])
			return !errors.Is(err, syscall.EAGAIN)
		}
		sent = true
		_, err := to.Write(word[:])
		return err != nil
	})
}
