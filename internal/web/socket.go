package web

import (
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"
)

// TuneListener prepares a listener for long, lossy links. It serves without, only more slowly.
func TuneListener(listener net.Listener) error {
	socket, err := socketOf(listener)
	if err != nil {
		return err
	}
	return useBBR(socket)
}

func socketOf(connOrListener any) (syscall.RawConn, error) {
	if conn, ok := connOrListener.(syscall.Conn); ok {
		return conn.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// RoundTrip returns the shortest round trip seen on a request's connection, or zero if that is unknown.
func RoundTrip(r *http.Request) time.Duration {
	conn := connOf(r)
	if conn == nil {
		return 0
	}
	socket, err := socketOf(conn.Conn)
	if err != nil {
		return 0
	}
	return shortestRoundTrip(socket)
}
