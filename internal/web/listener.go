package web

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// kernelQueues is how many sockets share the port. Each holds 4,096 connections by default. A
// burst that overflows them costs whoever comes next a second, until it sends its SYN again.
const kernelQueues = 4

// Listen opens a listener whose connections are charged to their senders. Unless secure is nil, it speaks TLS. It logs what the kernel lacks.
func (m *Mux) Listen(ctx context.Context, address string, secure *tls.Config) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1} // until setUp, since it would double the cost of accepting
	config.SetMultipathTCP(false)             // which has neither of the settings below
	socket, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	l := &listener{sockets: append([]net.Listener{socket}, listenBeside(ctx, config, socket, kernelQueues-1)...), mux: m, narrow: true, admitted: make(chan *conn), failed: make(chan error)}
	l.complain.Interval = time.Minute
	if err := l.each(useBBR); err != nil {
		m.Log.Info("BBR is not available, so large replies to distant clients will be slow", "address", address, "error", err)
	}
	if err := l.each(startNarrow); err != nil {
		m.Log.Info("receive windows cannot start narrow, so beaten bids will take more of the link", "address", address, "error", err)
		l.narrow = false
	}
	if secure != nil {
		l.secure = secure.Clone()
		l.secure.NextProtos = []string{"http/1.1"}
		l.secure.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			c, _ := hello.Context().Value(connKey{}).(*conn)
			return nil, c.pay(handshakeCost)
		}
	}
	l.ctx, l.cancel = context.WithCancel(context.WithoutCancel(ctx))
	l.start = sync.OnceFunc(func() {
		for _, socket := range l.sockets {
			go l.run(socket)
		}
	})
	return l, nil
}

// listener takes connections from the kernel as they come, and hands each over in its sender's turn.
// The kernel's queue is first come, first served, so a flood of new connections must not wait there.
type listener struct {
	sockets []net.Listener
	mux     *Mux
	narrow  bool // see startNarrow
	secure  *tls.Config

	unnamed  atomic.Int32
	complain rate.Sometimes

	start    func()
	admitted chan *conn
	failed   chan error
	ctx      context.Context //nolint:containedctx // It ends with the listener.
	cancel   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	l.start()
	select {
	case c := <-l.admitted:
		return c, nil
	case err := <-l.failed:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return l.each(net.Listener.Close)
}

func (l *listener) Addr() net.Addr { return l.sockets[0].Addr() }

func (l *listener) each(do func(net.Listener) error) (err error) {
	for _, socket := range l.sockets {
		err = cmp.Or(do(socket), err)
	}
	return err
}

func (l *listener) run(from net.Listener) {
	for l.ctx.Err() == nil {
		socket, err := from.Accept()
		if err == nil {
			l.take(socket)
			continue
		}
		select {
		case l.failed <- err:
		case <-l.ctx.Done():
		}
	}
}

// enqueue has a socket wait with no goroutine or buffer. Closing it would only bring its sender back at once.
func (l *listener) enqueue(socket, stream net.Conn) {
	c := &conn{Conn: stream, socket: socket, mux: l.mux, from: ClientAt(stream.RemoteAddr().String()), prepaid: true, paid: connectCost + RequestCost}
	c.arrival.Store(arrivals.Add(1))
	c.from.countSockets(1)
	client := c.client()
	pace := l.mux.pace(client)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.claim = l.mux.connections.Claim(client.Sender(), func(error) {
		c.end()
		go socket.Close() // which waits for its reader
	})
	entry := &job{client: client, cost: c.paid, start: func() { go l.admit(c) }}
	hangUp := func() {
		pace.withdraw(entry)
		c.release()
		_ = socket.Close()
	}
	if l.mux.claimFile(c, client.Standing, hangUp) != nil {
		hangUp()
		return
	}
	pace.submit(entry)
}

// claimFile closes the socket that c displaces before it returns, or accepting could outrun closing and use up the relay's files.
func (m *Mux) claimFile(c *conn, standing Standing, hangUp func()) error {
	m.door.Lock()
	m.displaced = func() {}
	// Under one key the oldest goes first. It has probably been abandoned, since a quiet sender waits hardly at all.
	c.file = m.sockets.Claim("", func(error) { m.displaced = hangUp })
	err := c.file.Renew(standing, 1)
	displaced := m.displaced
	m.door.Unlock()
	displaced()
	return err
}

func (l *listener) admit(c *conn) {
	c.file.Keep()
	if c.renew(openBytes) == nil && l.setUp(c) == nil {
		select {
		case l.admitted <- c:
			return
		case <-l.ctx.Done():
		}
	}
	_ = c.Close()
}

// setUp does the TLS handshake that net/http would, so that c sees what it is charging for.
func (l *listener) setUp(c *conn) error {
	if socket, ok := c.socket.(*net.TCPConn); ok {
		_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
	}
	roundTrip, waited := measure(c.socket)
	if c.waited, c.far = waited, !l.mux.isNear(c.from.Tag(), roundTrip); l.narrow {
		c.sizeWindow()
	}
	if l.secure == nil {
		return nil
	}
	secure := tls.Server(c.Conn, l.secure)
	_ = secure.SetDeadline(time.Now().Add(headerTimeout))
	c.Conn, c.least = secure, tlsBytes
	err := cmp.Or(c.renew(openBytes), secure.HandshakeContext(withConn(c.ctx, c)))
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks HTTPS.\n")
	}
	if err != nil {
		l.mux.Log.Warn("TLS handshake failed", "detail", err.Error())
		return err
	}
	return secure.SetDeadline(time.Time{})
}
