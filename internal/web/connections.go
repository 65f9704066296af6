package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// What a connection holds, in bytes.
const (
	// connectionMemory is for all connections, and unprovedMemory for those that have not proved a key.
	connectionMemory, unprovedMemory = 160 << 20, 80 << 20
	openBytes                        = 32 << 10
	tlsBytes                         = 32 << 10
	// lineBytes is for a line of a request's head once it is parsed, besides its text.
	lineBytes = 100
	// maxStreamHead is small, as a stream keeps its head for as long as it lasts.
	maxStreamHead = 8 << 10
)

// What a connection's work takes of a core.
const (
	connectCost   = 200 * time.Microsecond
	handshakeCost = 500 * time.Microsecond
	// RequestCost is for reading a request's head and sending a short answer.
	RequestCost = 100 * time.Microsecond
	readCost    = 15 * time.Microsecond
	lineCost    = time.Microsecond
	byteCost    = time.Nanosecond
	// credit is what a connection may owe before it waits for a turn.
	credit = 200 * time.Microsecond
	// welcomeFactor is how many requests for a header go at the pace of one other.
	welcomeFactor = 5
)

// conn makes its sender pay for the memory and the time that net/http spends on it.
type conn struct {
	net.Conn    // the socket, or TLS over it
	socket      net.Conn
	mux         *Mux
	from        Client
	file, claim *Claim          // of the sockets, and of the memory
	ctx         context.Context //nolint:containedctx // Read takes none.
	cancel      context.CancelFunc
	// endBody ends the latest body. A child of ctx for each would stay in memory until the connection closed.
	endBody atomic.Pointer[context.CancelCauseFunc]
	far     bool
	// least is claimed on top of every amount.
	least int
	// prepaid is set until the first request.
	prepaid bool
	// paid is what the request in hand was charged, apart from its size.
	paid time.Duration
	// waited is how long the first request lay unread, until there is another.
	waited time.Duration

	narrow, reserved, released atomic.Bool
	// serving is set from the end of a request's head until its handler returns.
	serving atomic.Bool
	// headDue is set while the read deadline is that of a request's head.
	headDue atomic.Bool
	// lines are those of the last read, which may begin the next request.
	lines   atomic.Int64
	arrival atomic.Int64
	owed    atomic.Int64 // a time.Duration
}

func (c *conn) client() Client {
	return Client{c.mux.standingOf(c.from.Tag()), c.from.remote, c.arrival.Load()}
}

// end stops all that waits on the connection's behalf.
func (c *conn) end() {
	c.cancel()
	if endBody := c.endBody.Load(); endBody != nil {
		(*endBody)(nil)
	}
}

func (c *conn) endWith(endBody context.CancelCauseFunc) {
	if c.endBody.Store(&endBody); c.ctx.Err() != nil {
		endBody(nil)
	}
}

func (c *conn) renew(bytes int) error { return c.claim.Renew(c.client().Standing, c.least+bytes) }

func (c *conn) pay(cost time.Duration) error {
	if c.reserved.Load() {
		return nil
	}
	client := c.client()
	return c.mux.pace(client).Pay(c.ctx, client, cost)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	left := time.Until(t)
	c.headDue.Store(left > 0 && left <= headerTimeout && !c.serving.Load())
	return c.Conn.SetReadDeadline(t)
}

// Read charges for a head's lines before net/http parses them, since it keeps them however long the rest takes.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	// After a pause of the relay's own, the deadline can pass with the rest of the head unread in the socket.
	if n == 0 && errors.Is(err, os.ErrDeadlineExceeded) && c.headDue.Swap(false) && c.Conn.SetReadDeadline(time.Now().Add(headGrace)) == nil {
		n, err = c.Conn.Read(p)
	}
	if n == 0 {
		return n, err
	}
	const bufferBytes = 4 << 10 // net/http reads no further ahead
	lines, cost := bytes.Count(p[:min(n, bufferBytes)], []byte("\n")), readCost+time.Duration(n)*byteCost
	if n > 1 { // and reads one byte to see whether the client has left
		c.lines.Store(int64(lines))
	}
	if !c.serving.Load() {
		if cost += time.Duration(lines) * lineCost; c.claim.Grow(n+lines*lineBytes) != nil {
			return 0, net.ErrClosed
		}
	}
	if c.owed.Add(int64(cost)) > int64(credit) && c.pay(time.Duration(c.owed.Swap(0))) != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if cost := time.Duration(len(p)) * byteCost; cost > credit && !c.reserved.Load() {
		client := c.client()
		c.mux.pace(client).Charge(client, cost)
	}
	return c.Conn.Write(p)
}

func (c *conn) Close() error {
	c.release()
	return c.Conn.Close()
}

func (c *conn) release() {
	if !c.released.Swap(true) {
		c.end()
		c.file.Release()
		c.claim.Release()
		c.from.countSockets(-1)
	}
}

// CloseWrite lets net/http finish sending a refusal before it hangs up on a
// request that it has not read to the end.
func (c *conn) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// charged serves each request in its sender's turn.
func charged(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c := connOf(r); c != nil {
			if secure, ok := c.Conn.(*tls.Conn); ok {
				r.TLS = new(secure.ConnectionState())
			}
			c.serving.Store(true)
			defer c.awaitHead()
			lines, size := measureHead(r)
			// A head that came behind another request has paid for none of its lines.
			cost, prepaid := RequestCost+time.Duration(lines)*lineCost, c.prepaid
			if c.prepaid = false; !prepaid {
				c.arrival.Store(arrivals.Add(1))
				c.waited, c.paid = 0, RequestCost
			}
			c.owed.Store(0)
			if c.renew(openBytes+size) != nil || !prepaid && c.pay(cost) != nil {
				panic(http.ErrAbortHandler)
			}
		}
		next.ServeHTTP(w, r)
	})
}

func measureHead(r *http.Request) (lines, size int) {
	for name, values := range r.Header {
		for _, value := range values {
			lines, size = lines+1, size+lineBytes+len(name)+len(value)
		}
	}
	return lines, size + len(r.RequestURI)
}

func (c *conn) awaitHead() {
	c.serving.Store(false)
	if c.renew(openBytes+int(c.lines.Load())*lineBytes) != nil {
		_ = c.Close()
	}
}

// Keep stops a request's connection from being evicted until its handler returns.
func Keep(r *http.Request) {
	if c := connOf(r); c != nil {
		c.claim.Keep()
	}
}

// Welcome is Refund for a request that is given a header. Its address then counts as Served.
func (m *Mux) Welcome(r *http.Request) {
	m.Refund(r)
	m.Know(ClientOf(r).Tag(), Served)
}

// Refund has the pace count only a part of a request's cost. Sidecars all ask
// within a second, and one that is kept waiting past its date must be refused.
func (m *Mux) Refund(r *http.Request) {
	if c := connOf(r); c != nil {
		m.pace(c.client()).refund(c.paid * (welcomeFactor - 1) / welcomeFactor)
	}
}

// Hold claims memory until a request's handler returns, for a reply that its client may be slow to read.
func Hold(r *http.Request, bytes int) error {
	if c := connOf(r); c != nil {
		return c.claim.Grow(bytes)
	}
	return nil
}

// Reserve keeps a request's connection from being evicted or paced until end is called. It is for
// clients that have proved to be the slot's proposer or a listed builder.
func Reserve(r *http.Request) (end func()) {
	c := connOf(r)
	if c == nil {
		return func() {}
	}
	c.claim.Keep()
	c.reserved.Store(true)
	return func() {
		c.reserved.Store(false)
		_ = c.renew(openBytes) // it already has the room
	}
}

// ClaimStream counts a connection among the streams until end is called. Nothing evicts those, so they must leave proposers some memory.
func ClaimStream(r *http.Request) (end func(), err error) {
	c := connOf(r)
	if c == nil {
		return func() {}, nil
	}
	_, size := measureHead(r)
	if size > maxStreamHead {
		return nil, auction.Refuse(auction.TooLarge, "a stream's request may have a head of %d bytes, counting %d more for each line", maxStreamHead, lineBytes)
	}
	claim, err := c.mux.streams.Take("", c.least+openBytes+size, nil)
	return claim.Release, err
}

// Pay waits for the sender's turn, for work that costs more than a plain request. It fails if the connection is evicted.
func Pay(r *http.Request, cost time.Duration) error { return Spend(r.Context(), cost) }

// Spend is Pay for code that has only the request's context.
func Spend(ctx context.Context, cost time.Duration) error {
	if c, _ := ctx.Value(connKey{}).(*conn); c != nil {
		return c.pay(cost)
	}
	return nil
}

// Afford is Hold and then Pay, for a reply whose parts are in memory already, and stay there during the wait.
func Afford(r *http.Request, cost time.Duration, bytes int) error {
	if err := Hold(r, bytes); err != nil {
		return err
	}
	return Pay(r, cost)
}

// PayAfter waits out a delay, and then for the sender's turn. It fails if the client leaves or is evicted.
func PayAfter(r *http.Request, delay, cost time.Duration) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	client, pace := ClientOf(r), new(Queue)
	if c := connOf(r); c != nil {
		pace = c.mux.pace(client)
		defer context.AfterFunc(c.ctx, cancel)()
	}
	return pace.await(ctx, &job{client: client, cost: cost}, delay)
}

type connKey struct{}

// withConn lets a handler find its request's connection.
func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

// connOf returns nil if the request did not come through Listen.
func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}
