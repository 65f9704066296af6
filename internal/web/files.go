package web

import (
	"fmt"
	"syscall"
)

// leastFiles leaves a relay enough of its own once clients have their half.
const leastFiles = 256

func fileLimit() uint64 {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return files.Cur
}

// maxSockets leaves the rest of the relay some files to open.
func maxSockets() int {
	files := fileLimit()
	return int(min(files-min(files/2, 1024), 1<<15))
}

// CheckFileLimit fails if clients' sockets could keep a relay from opening its own files.
func CheckFileLimit() error {
	if files := fileLimit(); files < leastFiles {
		return fmt.Errorf("a relay needs at least %d open files, and may have %d: raise `ulimit -n`, or LimitNOFILE under systemd", leastFiles, files)
	}
	return nil
}
