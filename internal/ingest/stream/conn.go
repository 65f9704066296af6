package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	// MaxMessageBytes bounds one websocket message.
	MaxMessageBytes = 256 << 10
	// maxHandshakeBytes bounds a message from a peer that is not yet known.
	maxHandshakeBytes = 2 << 10
	// batchBytes is the size past which a message takes no more records.
	batchBytes = 32 << 10
	// pingInterval is also how long the peer has to answer a ping.
	pingInterval = 10 * time.Second
)

// ErrBacklog means that the peer is not keeping up.
var ErrBacklog = errors.New("the other side is not keeping up")

// buffers are shared, so that an idle connection holds none.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func takeBuffer() *bytes.Buffer {
	buffer, _ := buffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

// Conn carries records over a websocket. Records queued while a write is under
// way leave together in the next, so the busier it is, the less each costs.
type Conn struct {
	socket     *websocket.Conn
	wire       *Wire // nil at the relay
	maxBatches int
	wake       wait.Signal
	// Meter, if set before Serve, accounts for each message until it has been handled.
	Meter func(message io.Reader) (metered io.Reader, release func())

	mu     sync.Mutex
	queued []*bytes.Buffer
}

// NewConn takes over a websocket.
func NewConn(socket *websocket.Conn) *Conn {
	socket.SetReadLimit(maxHandshakeBytes)
	return &Conn{socket: socket, maxBatches: 1, wake: wait.NewSignal()}
}

// LimitBacklog sets about how many bytes may wait for a slow peer. Call it before Queue.
func (c *Conn) LimitBacklog(bytes int) { c.maxBatches = max(bytes/batchBytes, 1) }

// Over tells a client's Conn which Wire it runs over. Call it before any write.
func (c *Conn) Over(wire *Wire) { c.wire = wire }

// Close drops the connection.
func (c *Conn) Close() { _ = c.socket.CloseNow() }

// Ping waits for the peer to answer a ping. Serve must be running.
func (c *Conn) Ping(ctx context.Context) error { return c.socket.Ping(ctx) }

// Expect reads one step of the handshake, which has a message to itself.
func (c *Conn) Expect(ctx context.Context, kind Kind) (body []byte, err error) {
	_, message, err := c.socket.Read(ctx)
	if err != nil {
		return nil, err
	}
	record, err := firstRecord(message)
	if err != nil {
		return nil, err
	}
	if record.Kind != kind || len(message) != recordHeaderSize+len(record.Body) {
		return nil, fmt.Errorf("the handshake needs one record of kind %#02x here", kind)
	}
	return record.Body, nil
}

// Write sends records as one message and waits until the socket has taken it. It
// takes turns with the queue, so bulk sent in small records delays nothing much.
func (c *Conn) Write(ctx context.Context, records ...Record) error {
	message := takeBuffer()
	for _, record := range records {
		addRecord(message, record)
	}
	return c.send(ctx, message)
}

// Queue copies a record for Serve to send. It never blocks.
func (c *Conn) Queue(record Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.queued); n == 0 || c.queued[n-1].Len() >= batchBytes {
		if n == c.maxBatches {
			return ErrBacklog
		}
		c.queued = append(c.queued, takeBuffer())
	}
	addRecord(c.queued[len(c.queued)-1], record)
	c.wake.Raise()
	return nil
}

func addRecord(message *bytes.Buffer, record Record) {
	message.Grow(recordHeaderSize + len(record.Body))
	message.Write(record.Append(message.AvailableBuffer()))
}

func (c *Conn) send(ctx context.Context, message *bytes.Buffer) error {
	defer buffers.Put(message)
	write := func() error { return c.socket.Write(ctx, websocket.MessageBinary, message.Bytes()) }
	if c.wire == nil {
		return write()
	}
	return c.wire.gather(write)
}

// Serve sends what is queued and passes what arrives to handle, until ctx ends,
// the connection fails or handle returns an error. It then closes the
// connection and returns the cause. A record's body is valid only during handle.
// handled is called after the last of the records that arrived together.
func (c *Conn) Serve(ctx context.Context, handle func(Record) error, handled func()) error {
	c.socket.SetReadLimit(MaxMessageBytes)
	ctx, fail := context.WithCancelCause(ctx)
	// Closing the socket ends every read and write. That is cheaper than
	// having each of them watch a context.
	context.AfterFunc(ctx, c.Close)
	go func() { fail(c.sendQueued(ctx)) }()
	go func() { fail(KeepAlive(ctx, c.socket)) }()
	for ctx.Err() == nil {
		if err := c.receive(context.WithoutCancel(ctx), handle); err != nil {
			fail(err)
		}
		handled()
	}
	return context.Cause(ctx)
}

func (c *Conn) sendQueued(ctx context.Context) error {
	var sending []*bytes.Buffer
	unwatched := context.WithoutCancel(ctx)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.wake:
		}
		// Let goroutines that are about to queue a record join this write.
		runtime.Gosched()
		c.mu.Lock()
		sending, c.queued = c.queued, sending[:0]
		c.mu.Unlock()
		for _, message := range sending {
			if err := c.send(unwatched, message); err != nil {
				return err
			}
		}
		clear(sending)
	}
}

func (c *Conn) receive(ctx context.Context, handle func(Record) error) error {
	_, reader, err := c.socket.Reader(ctx)
	if err != nil {
		return err
	}
	if c.Meter != nil {
		var release func()
		reader, release = c.Meter(reader)
		defer release()
	}
	message := takeBuffer()
	defer buffers.Put(message)
	if _, err := message.ReadFrom(reader); err != nil {
		return err
	}
	for record, err := range Records(message.Bytes()) {
		if err == nil {
			err = handle(record)
		}
		if err != nil {
			c.reject(err)
			return err
		}
	}
	return nil
}

// reject tells the peer which rule it broke, in the little room that a close
// frame has.
func (c *Conn) reject(cause error) {
	_ = c.socket.Close(websocket.StatusProtocolError, fmt.Sprintf("%.120s", cause))
}

// KeepAlive pings until ctx ends or the peer fails to answer in time. Some
// other goroutine must be reading the socket.
func KeepAlive(ctx context.Context, socket *websocket.Conn) error {
	for range wait.Every(ctx, pingInterval) {
		answer, cancel := context.WithTimeout(ctx, pingInterval)
		err := socket.Ping(answer)
		cancel()
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
