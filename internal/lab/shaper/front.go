package shaper

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// chunkBytes is how much a connection takes of an interface at a time.
	chunkBytes = 32 << 10
	// segmentOverhead is the IPv4 and TCP headers, with timestamps.
	segmentOverhead = 52
	// oversleep is how late a timer may fire. A chunk that is due sooner leaves at once.
	oversleep = time.Millisecond
)

// front is a TCP proxy that takes a relay's clients through its interface.
type front struct {
	port     *port
	listener net.Listener
}

func (f *front) serve(ctx context.Context) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		client, err := f.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		connections.Go(func() { f.connect(ctx, client) })
	}
}

func (f *front) connect(ctx context.Context, client net.Conn) {
	relay, err := new(net.Dialer).DialContext(ctx, "tcp", f.port.relay.Address)
	if err != nil {
		_ = client.Close()
		return
	}
	hangUp := func() { _, _ = client.Close(), relay.Close() }
	defer context.AfterFunc(ctx, hangUp)()

	var upload sync.WaitGroup
	upload.Go(func() {
		carry(relay, client, &f.port.in)
		if half, ok := relay.(*net.TCPConn); ok {
			_ = half.CloseWrite()
		}
	})
	// A relay may answer and stop reading before an upload ends, so only the end of its answers ends the connection.
	carry(client, relay, &f.port.out)
	hangUp()
	upload.Wait()
}

// carry copies until either side fails. A connection has one chunk in the link's
// queue at a time, which shares the link much as TCP's congestion control does.
func carry(to, from net.Conn, through *link) {
	chunk := make([]byte, chunkBytes)
	for {
		n, err := from.Read(chunk)
		if n > 0 {
			segments := (n + mtu - segmentOverhead - 1) / (mtu - segmentOverhead)
			time.Sleep(time.Until(through.await(n+segments*segmentOverhead, time.Now())) - oversleep)
			_, writeErr := to.Write(chunk[:n])
			err = errors.Join(err, writeErr)
		}
		if err != nil {
			return
		}
	}
}
