//go:build !linux

package web

import (
	"errors"
	"net"
	"syscall"
	"time"
)

func useBBR(syscall.RawConn) error { return errors.ErrUnsupported }

func shortestRoundTrip(syscall.RawConn) time.Duration { return 0 }

func skip(conn net.Conn, p []byte) (int, error) { return conn.Read(p) }
