package web

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// trustedBodyBytes is the most that is allocated on a sender's word,
	// before the bytes arrive.
	trustedBodyBytes = 2 << 20
	// minBufferBytes is where the buffer for a body of unknown length starts.
	minBufferBytes = 64 << 10
	// inflaterBytes is roughly the memory of one gzip reader.
	inflaterBytes = 48 << 10
)

var inflaters = sync.Pool{New: func() any { return new(gzip.Reader) }}

// Body reads as much of a request's body as is wanted, decompressed, within a
// size limit and a memory quota.
type Body struct {
	writer http.ResponseWriter
	limit  int
	length int // after decompression; -1 if unknown

	wire     io.Reader
	plain    io.Reader
	inflater *gzip.Reader
	data     []byte
	ended    bool

	memory *Quota
	sender string
	held   int
}

// OpenBody prepares to read a body. Call release unless it fails.
func OpenBody(w http.ResponseWriter, r *http.Request, limit int, memory *Quota) (*Body, error) {
	if r.ContentLength > int64(limit) {
		return nil, TooLarge(limit)
	}
	b := &Body{writer: w, limit: limit, length: int(r.ContentLength), memory: memory, sender: SenderOf(r.RemoteAddr)}
	b.wire = http.MaxBytesReader(w, r.Body, int64(limit))
	b.plain = b.wire
	switch encoding := r.Header.Get("Content-Encoding"); strings.ToLower(encoding) {
	case "", "identity":
	case "gzip":
		if err := b.inflate(); err != nil {
			b.Release()
			return nil, err
		}
	default:
		return nil, auction.Refuse(unsupportedMedia, "Content-Encoding %q is not gzip", encoding)
	}
	return b, nil
}

// WithBody reads a whole body, and counts it against memory while use runs.
func WithBody(w http.ResponseWriter, r *http.Request, limit int, memory *Quota, use func(data []byte, isSSZ bool) error) error {
	isSSZ, err := SendsSSZ(r)
	if err != nil {
		return err
	}
	b, err := OpenBody(w, r, limit, memory)
	if err != nil {
		return err
	}
	defer b.Release()
	if err := b.readToEnd(); err != nil {
		return err
	}
	return use(b.data, isSSZ)
}

func (b *Body) inflate() error {
	if err := b.reserve(inflaterBytes); err != nil {
		return err
	}
	b.inflater, _ = inflaters.Get().(*gzip.Reader)
	b.plain, b.length = b.inflater, -1
	return b.explain(b.inflater.Reset(b.wire))
}

// Prefix returns the first size bytes, or all of a shorter body.
func (b *Body) Prefix(size int) ([]byte, error) {
	b.data = make([]byte, 0, size)
	err := b.fill()
	return b.data, err
}

// All returns the whole body. If ctx ends first, the read is cut short.
func (b *Body) All(ctx context.Context) ([]byte, error) {
	if b.ended {
		return b.data, nil
	}
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		b.setDeadline(time.Now())
		close(interrupted)
	})
	err := b.readToEnd()
	if !stop() {
		<-interrupted
		err = b.explain(os.ErrDeadlineExceeded)
	}
	return b.data, err
}

func (b *Body) readToEnd() error {
	for !b.ended && len(b.data) <= b.limit {
		if err := b.grow(); err != nil {
			return err
		}
		if err := b.fill(); err != nil {
			return err
		}
	}
	if len(b.data) > b.limit {
		return TooLarge(b.limit)
	}
	return nil
}

// grow makes room, at most for one byte past the end, so that the end is seen.
func (b *Body) grow() error {
	size := min(max(2*len(b.data), minBufferBytes), b.limit+1)
	if b.length >= 0 {
		size = min(max(size, trustedBodyBytes), b.length+1)
	}
	if err := b.reserve(size - len(b.data)); err != nil {
		return err
	}
	b.data = append(make([]byte, 0, size), b.data...)
	return nil
}

// fill reads until the buffer is full or the body ends.
func (b *Body) fill() error {
	for len(b.data) < cap(b.data) {
		n, err := b.plain.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+n]
		if b.ended = errors.Is(err, io.EOF); b.ended {
			return nil
		}
		if err != nil {
			return b.explain(err)
		}
	}
	return nil
}

func (b *Body) reserve(bytes int) error {
	err := b.memory.Take(b.sender, bytes)
	if err == nil {
		b.held += bytes
	}
	return err
}

// Release gives back the memory. It does nothing the second time.
func (b *Body) Release() {
	if b.held > 0 {
		b.memory.GiveBack(b.sender, b.held)
	}
	if b.inflater != nil {
		inflaters.Put(b.inflater)
	}
	b.held, b.inflater, b.plain, b.data = 0, nil, nil, nil
}

func (b *Body) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(b.writer).SetReadDeadline(deadline)
}

// explain turns a failed read into a refusal.
func (b *Body) explain(err error) error {
	if err == nil {
		return nil
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return TooLarge(b.limit)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// net/http cancels every later request on a connection whose read failed.
		b.writer.Header().Set("Connection", "close")
		return auction.Refuse(auction.UploadTimedOut, "the body did not arrive in time")
	}
	return auction.Refuse(auction.Malformed, "cannot read the body: %v", err)
}

func TooLarge(limit int) error {
	return auction.Refuse(auction.TooLarge, "the body is over the limit of %d bytes", limit)
}
