//go:build !linux

package web

import (
	"errors"
	"syscall"
	"time"
)

func useBBR(syscall.RawConn) error { return errors.ErrUnsupported }

func shortestRoundTrip(syscall.RawConn) time.Duration { return 0 }
