package web

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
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

// Listen opens a listener that keeps at most MaxConnections open. It logs what the kernel lacks.
func Listen(ctx context.Context, address string, log *slog.Logger) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // which has neither of the settings below
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := useBBR(listener); err != nil {
		log.Info("BBR is not available, so large replies to distant clients will be slow", "address", address, "error", err)
	}
	limited := limitConnections(listener, MaxConnections)
	if err := startNarrow(listener); err != nil {
		log.Info("receive windows cannot start narrow, so beaten bids will take more of the link", "address", address, "error", err)
	} else {
		limited.narrow = true
	}
	return limited, nil
}

// RoundTrip returns the shortest round trip seen on a request's connection, or zero if that is unknown.
func RoundTrip(r *http.Request) time.Duration {
	conn := connOf(r)
	if conn == nil {
		return 0
	}
	return shortestRoundTrip(conn.Conn)
}

// Widen lets a request's sender go at full speed from now on.
func Widen(r *http.Request) {
	if conn := connOf(r); conn != nil && conn.narrow.CompareAndSwap(true, false) {
		setReceiveBuffer(conn.Conn, wideBuffer, false)
	}
}

// sizeWindow fixes a nearby sender's window at narrow, and leaves a distant one's to the kernel.
func (c *countedConn) sizeWindow() {
	if c.far {
		setReceiveBuffer(c.Conn, usualBuffer, true)
	} else {
		setReceiveBuffer(c.Conn, narrowBuffer, false)
		c.narrow.Store(true)
	}
}

// nearSenders remembers who has once been seen to be near. A full link makes every
// handshake slow, and taking those senders for distant would fill it further.
type nearSenders struct {
	mu   sync.Mutex
	seen map[string]bool
}

func (n *nearSenders) includes(sender string, roundTrip time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if roundTrip > 0 && roundTrip < farRoundTrip {
		if n.seen == nil || len(n.seen) >= maxRemembered {
			n.seen = make(map[string]bool)
		}
		n.seen[sender] = true
	}
	return n.seen[sender]
}
