package web

import (
	"context"
	"net/http"
	"time"
)

// Whatever fits in a connection's receive window crosses the relay's link, whether or not the
// relay wants it. So a nearby sender's window starts narrow, and widens once a body is wanted.
const (
	// The kernel doubles these sizes.
	narrowBuffer = 16 << 10
	usualBuffer  = 64 << 10
	wideBuffer   = 200 << 10
	// farRoundTrip is where a sender loses more by a narrow window or a new connection than
	// the link does by a body. Below it, the wide window carries 500 Mbit/s.
	farRoundTrip = 5 * time.Millisecond
)

// RoundTrip returns the shortest round trip seen on a request's connection, or zero if that is unknown.
func RoundTrip(r *http.Request) time.Duration {
	conn := connOf(r)
	if conn == nil {
		return 0
	}
	roundTrip, _ := measure(conn.socket)
	return roundTrip
}

// Waited returns how long a request waited for its connection to be let in, in the kernel's queue too.
func Waited(r *http.Request) time.Duration {
	if conn := connOf(r); conn != nil {
		return conn.waited
	}
	return 0
}

// Age returns how long ago the last bytes of a request reached this machine, or zero if that is unknown.
func Age(ctx context.Context) time.Duration {
	conn, served := ctx.Value(connKey{}).(*conn)
	if !served {
		return 0
	}
	_, quiet := measure(conn.socket)
	return quiet
}

// Widen lets a request's sender go at full speed from now on.
func Widen(r *http.Request) {
	if conn := connOf(r); conn != nil && conn.narrow.CompareAndSwap(true, false) {
		setReceiveBuffer(conn.socket, wideBuffer, false)
	}
}

// sizeWindow fixes a nearby sender's window at narrow, and leaves a distant one's to the kernel.
func (c *conn) sizeWindow() {
	if c.far {
		setReceiveBuffer(c.socket, usualBuffer, true)
	} else {
		setReceiveBuffer(c.socket, narrowBuffer, false)
		c.narrow.Store(true)
	}
}

// isNear remembers who has once been seen to be near. A full link makes every
// handshake slow, and taking those senders for distant would fill it further.
func (m *Mux) isNear(address Tag, roundTrip time.Duration) bool {
	if roundTrip > 0 && roundTrip < farRoundTrip {
		m.near.Add(address, struct{}{})
	}
	return m.near.Contains(address)
}
