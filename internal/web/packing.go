package web

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxZstdWindow is what RFC 9659 allows in HTTP, and what levels up to 19 use.
const maxZstdWindow = 8 << 20

// packing is a Content-Encoding.
type packing struct {
	// peekBytes is more than any compressor writes before a body's first bytes can be had.
	peekBytes int
	// peekCost is for the work that those bytes may take, however few were sent.
	peekCost time.Duration
	// memory is what an inflater may take on the sender's word alone.
	memory    int
	inflaters sync.Pool
}

type inflater interface {
	io.Reader
	Reset(io.Reader) error
}

var packings = map[string]*packing{
	"gzip": {peekBytes: 64 << 10, inflaters: sync.Pool{New: func() any { return new(gzip.Reader) }}},
	// A block of up to 128 KiB yields nothing until all of it has come.
	"zstd": {peekBytes: 132 << 10, peekCost: 250 * time.Microsecond, memory: maxZstdWindow, inflaters: sync.Pool{New: newZstdInflater}},
}

func newZstdInflater() any {
	// With these options it cannot fail, and has no goroutines to close.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecodeBuffersBelow(0),
		zstd.WithDecoderMaxWindow(maxZstdWindow), zstd.WithDecoderMaxMemory(maxZstdWindow))
	return decoder
}

func (p *packing) inflate(packed io.Reader, read func(plain io.Reader) error) error {
	plain, _ := p.inflaters.Get().(inflater)
	defer func() {
		_ = plain.Reset(bytes.NewReader(nil)) // or it would keep the request
		p.inflaters.Put(plain)
	}()
	err := plain.Reset(packed)
	return read(readerFunc(func(into []byte) (n int, _ error) {
		if err == nil {
			n, err = plain.Read(into)
		}
		if errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
			err = auction.Refuse(auction.TooLarge, "the body's zstd window is over the limit of %d bytes", maxZstdWindow)
		}
		return n, err
	}))
}

func (p *packing) inflateAtMost(packed []byte, size int) (plain []byte, err error) {
	err = p.inflate(bytes.NewReader(packed), func(from io.Reader) (err error) {
		plain, err = io.ReadAll(io.LimitReader(from, int64(size)))
		return err
	})
	if len(plain) == size {
		return plain, nil
	}
	return plain, err
}

// unreadable turns a failed read into a refusal.
func unreadable(err error) error {
	if _, explained := errors.AsType[*auction.Refusal](err); explained || err == nil {
		return err
	}
	return auction.Refuse(auction.Malformed, "cannot read the body: %v", err)
}

// InflateZstd decompresses a body that did not come by HTTP, and grows a claim by the memory that this takes.
func InflateZstd(packed []byte, limit int, memory *Claim) (plain []byte, err error) {
	if err := memory.Grow(maxZstdWindow); err != nil {
		return nil, err
	}
	err = packings["zstd"].inflate(bytes.NewReader(packed), func(from io.Reader) (err error) {
		plain, err = io.ReadAll(memory.Meter(io.LimitReader(from, int64(limit)+1)))
		return err
	})
	if len(plain) > limit {
		return nil, TooLarge(limit)
	}
	return plain, unreadable(err)
}
