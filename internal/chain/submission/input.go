package submission

import (
	"bufio"
	"io"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// trustedBytes is the most that is allocated on a sender's word, before
	// the bytes arrive. It covers a blob with its proofs.
	trustedBytes = 256 << 10
	// readAheadBytes spares small pieces a read each. Large ones bypass it.
	readAheadBytes = 32 << 10
)

// input has a submission's bytes.
type input interface {
	Peek(size int) ([]byte, error)
	take(size int) ([]byte, error)
	// nextBlob returns bytes that the following call may overwrite.
	nextBlob() ([]byte, error)
	rest() ([]byte, error)
}

// inMemory is an input that copies nothing.
type inMemory []byte

func (m *inMemory) Peek(size int) ([]byte, error) {
	if size > len(*m) {
		return nil, io.ErrUnexpectedEOF
	}
	return (*m)[:size:size], nil
}

func (m *inMemory) take(size int) ([]byte, error) {
	data, err := m.Peek(size)
	*m = (*m)[len(data):]
	return data, err
}

func (m *inMemory) nextBlob() ([]byte, error) { return m.take(blobSize) }
func (m *inMemory) rest() ([]byte, error)     { return m.take(min(len(*m), payload.MaxBytes)) }

// arriving is an input that waits for its bytes.
type arriving struct {
	*bufio.Reader
	blob [blobSize]byte
}

var spareInputs = sync.Pool{New: func() any { return &arriving{Reader: bufio.NewReaderSize(nil, readAheadBytes)} }}

func arrivingFrom(from io.Reader) *arriving {
	a, _ := spareInputs.Get().(*arriving)
	a.Reset(from)
	return a
}

func (a *arriving) release() {
	a.Reset(nil)
	spareInputs.Put(a)
}

func (a *arriving) take(size int) ([]byte, error) { return ReadBytes(a, size) }
func (a *arriving) rest() ([]byte, error)         { return io.ReadAll(io.LimitReader(a, payload.MaxBytes)) }

func (a *arriving) nextBlob() ([]byte, error) {
	_, err := io.ReadFull(a, a.blob[:])
	return a.blob[:], err
}

// ReadBytes reads exactly size bytes from a sender that may never send them.
func ReadBytes(from io.Reader, size int) ([]byte, error) {
	if size <= trustedBytes {
		data := make([]byte, size)
		_, err := io.ReadFull(from, data)
		return data, err
	}
	data, err := io.ReadAll(io.LimitReader(from, int64(size)))
	if err == nil && len(data) < size {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}
