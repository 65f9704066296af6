//go:build !linux

package api

import (
	"errors"
	"syscall"
	"time"
)

func useBBR(syscall.RawConn) error { return errors.ErrUnsupported }

func shortestRoundTrip(syscall.RawConn) time.Duration { return 0 }
