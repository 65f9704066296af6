package web

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// minClaimBytes stands for the memory of a request, however little of it has come.
	minClaimBytes = 4 << 10
	// readBytes is how much an inflater takes from the socket at a time.
	readBytes  = 64 << 10
	chunkBytes = 32 << 10
	// tinyBodyBytes is decoded in less time than a turn takes to get, and the request has paid for that.
	tinyBodyBytes = 1 << 10
	// smallBodyBytes is decoded in a few milliseconds, and is more than a real signed block has.
	smallBodyBytes = 512 << 10
)

// chunks hold a body until all of it has come, so that one which never does leaves no garbage.
var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// Body is a request's body, decompressed and within a size limit. It claims memory
// only for bytes that have arrived, and other bodies may evict it.
type Body struct {
	// Client pays for the body. Its standing may be lowered before Open.
	Client Client
	// IsSSZ tells the body from JSON. Open sets it.
	IsSSZ bool

	writer  http.ResponseWriter
	request *http.Request
	limit   int
	packing *packing // nil for a plain body

	ctx    context.Context //nolint:containedctx // Read takes none.
	cancel context.CancelCauseFunc
	memory *Claim
	held   int

	wire  counter
	ahead []byte // from the wire, and not yet read
	// reads counts the starts and ends of reads from the wire, so it is odd while one waits.
	reads atomic.Int64
}

// NewBody prepares to read a request's body. Call Open next, and Release in any case.
func NewBody(w http.ResponseWriter, r *http.Request, memory *Limiter) *Body {
	b := &Body{Client: ClientOf(r), writer: w, request: r}
	b.wire = counter{body: b, from: readerFunc(func(p []byte) (int, error) {
		b.reads.Add(1)
		defer b.reads.Add(1)
		return r.Body.Read(p)
	})}
	b.ctx, b.cancel = context.WithCancelCause(context.Background())
	if conn := connOf(r); conn != nil {
		conn.endWith(b.cancel)
	}
	b.memory = memory.Claim(b.Client.Sender(), b.interrupt)
	return b
}

// Open checks the request's headers. The limits hold both before and after decompression.
func (b *Body) Open(sszLimit, jsonLimit int) (err error) {
	if b.IsSSZ, err = sendsSSZ(b.request); err != nil {
		return err
	}
	if b.limit = jsonLimit; b.IsSSZ {
		b.limit = sszLimit
	}
	if b.request.ContentLength > int64(b.limit) {
		return TooLarge(b.limit)
	}
	encoding := strings.ToLower(b.request.Header.Get("Content-Encoding"))
	if b.packing = packings[encoding]; b.packing == nil && encoding != "" && encoding != "identity" {
		return auction.Refuse(unsupportedMedia, "Content-Encoding %q is not gzip or zstd", encoding)
	}
	b.held = minClaimBytes
	return b.memory.Renew(b.Client.Standing, b.held)
}

// Context ends if the body or its connection is evicted, but not if the client hangs up.
func (b *Body) Context() context.Context { return b.ctx }

// Progress returns a number that stands still only while a read waits for the client. It is safe for concurrent use.
func (b *Body) Progress() int64 {
	if reads := b.reads.Load(); reads%2 == 1 {
		return reads
	}
	return time.Now().UnixNano()
}

// Release gives back the memory. It does nothing the second time.
func (b *Body) Release() {
	b.memory.Release()
	b.ahead = nil
	if b.ctx.Err() != nil {
		// net/http cancels every later request on a connection whose read was interrupted.
		b.writer.Header().Set("Connection", "close")
	}
}

// Peek returns the first size bytes, or all of a shorter body, without consuming them.
func (b *Body) Peek(size int) ([]byte, error) {
	if b.packing == nil {
		err := b.readAhead(size)
		return b.ahead[:min(size, len(b.ahead))], err
	}
	if cost := b.packing.peekCost; cost > 0 {
		if err := Pay(b.request, cost); err != nil {
			return nil, err
		}
	}
	// Given only a little input, an inflater does little work, and is never kept by a stalled sender.
	const overhead = 512
	for wanted := size + overhead; ; wanted *= 2 {
		if err := b.readAhead(wanted); err != nil {
			return nil, err
		}
		prefix, err := b.packing.inflateAtMost(b.ahead, size)
		if !errors.Is(err, io.ErrUnexpectedEOF) || b.wire.ended || wanted > b.packing.peekBytes {
			return prefix, b.explain(err)
		}
	}
}

// Stream passes the body to read as it arrives. If ctx ends first, the read is cut short.
// The client pays for inflating and parsing as that goes on.
func (b *Body) Stream(ctx context.Context, read func(io.Reader) error) (err error) {
	Widen(b.request)
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		b.interrupt(errTimedOut)
		close(interrupted)
	})
	defer func() {
		if !stop() {
			<-interrupted
			err = context.Cause(b.ctx)
		}
	}()
	wire := io.MultiReader(bytes.NewReader(b.ahead), &b.wire)
	if b.IsSSZ && b.packing == nil {
		return read(wire) // the connection has paid for each byte
	}
	t := b.newToll(b.ctx)
	defer t.end()
	if b.packing == nil {
		return read(t.onWire(wire))
	}
	if err := b.memory.Grow(b.packing.memory); err != nil {
		return err
	}
	defer func() { _ = b.memory.Grow(-b.packing.memory) }()
	return b.inflate(bufio.NewReaderSize(t.onWire(wire), readBytes), func(plain io.Reader) error { return read(t.onWork(plain)) })
}

// Replay is Stream for a body that Decode has read already.
func (b *Body) Replay(ctx context.Context, text []byte, read func(io.Reader) error) error {
	t := b.newToll(ctx)
	defer t.end()
	return read(t.onWork(bytes.NewReader(text)))
}

func (b *Body) inflate(packed io.Reader, read func(io.Reader) error) error {
	return b.packing.inflate(packed, func(plain io.Reader) error { return read(&counter{body: b, from: plain}) })
}

// Decode waits for the whole body, and calls decode with it in the sender's turn.
// Large bodies have a queue of their own, so that no small one waits for them.
func (m *Mux) Decode(b *Body, decode func([]byte) error) error {
	Widen(b.request)
	if err := b.readAhead(chunkBytes); err != nil {
		return err
	}
	wire := [][]byte{b.ahead}
	b.ahead = nil
	for !b.wire.ended {
		chunk, _ := chunks.Get().(*[chunkBytes]byte)
		defer chunks.Put(chunk)
		n, err := io.ReadFull(&b.wire, chunk[:])
		if _, refused := errors.AsType[*auction.Refusal](err); refused {
			return err
		}
		wire = append(wire, chunk[:n])
	}
	if b.packing == nil && b.wire.bytes <= tinyBodyBytes {
		return b.decode(wire, tinyBodyBytes, decode)
	}
	err := errLarge
	if b.wire.bytes <= smallBodyBytes {
		err = m.smallBodies.Run(b.ctx, b.Client, func() error { return b.decode(wire, smallBodyBytes, decode) })
	}
	if errors.Is(err, errLarge) {
		err = m.largeBodies.Run(b.ctx, b.Client, func() error { return b.decode(wire, b.limit, decode) })
	}
	return err
}

var errLarge = errors.New("the body is not small")

func (b *Body) decode(wire [][]byte, limit int, decode func([]byte) error) error {
	if b.packing == nil {
		return decode(bytes.Join(wire, nil))
	}
	return b.inflate(new(net.Buffers(slices.Clone(wire))), func(plain io.Reader) error {
		data, err := io.ReadAll(io.LimitReader(plain, int64(limit)+1))
		switch {
		case err != nil:
			return err
		case len(data) > limit:
			return errLarge
		}
		return decode(data)
	})
}

// readAhead takes bytes off the wire until it has size of them or the body ends.
func (b *Body) readAhead(size int) (err error) {
	b.ahead, err = io.ReadAll(io.MultiReader(bytes.NewReader(b.ahead), io.LimitReader(&b.wire, int64(size-len(b.ahead)))))
	return err
}

// counter holds the bytes that pass through it against its body's limit and memory.
type counter struct {
	body  *Body
	from  io.Reader
	bytes int
	ended bool
}

func (c *counter) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	c.bytes += n
	if c.ended = errors.Is(err, io.EOF); err != nil && !c.ended {
		return n, c.body.explain(err)
	}
	if refusal := c.body.hold(c.bytes); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// hold makes the body's claim at least size bytes.
func (b *Body) hold(size int) error {
	if size > b.limit {
		return TooLarge(b.limit)
	}
	if size > b.held {
		if err := b.memory.Grow(size - b.held); err != nil {
			return err
		}
		b.held = size
	}
	return nil
}

// interrupt ends the read under way, and every later one.
func (b *Body) interrupt(cause error) {
	b.cancel(cause)
	_ = http.NewResponseController(b.writer).SetReadDeadline(time.Now())
}

var errTimedOut = auction.Refuse(auction.UploadTimedOut, "the body did not arrive in time")

// explain turns a failed read into a refusal.
func (b *Body) explain(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		b.cancel(errTimedOut)
		return context.Cause(b.ctx)
	}
	return unreadable(err)
}

// TooLarge refuses a body that is over its limit.
func TooLarge(limit int) error {
	return auction.Refuse(auction.TooLarge, "the body is over the limit of %d bytes", limit)
}
