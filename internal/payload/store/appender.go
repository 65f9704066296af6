package store

import (
	"hash/crc32"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// blockSize aligns every record, so that no write touches a block that holds an acknowledged bid.
	blockSize = 4096
	// bufferSize lets nearly every group of bids go in one write. It is also the size of a huge page.
	bufferSize = 2 << 20
)

// appender gathers what a group of bids adds to one file. Its errors show at the finish.
type appender struct {
	buffer []byte

	file   vfs.File
	offset int64 // of the buffer in the file
	err    error
	// sum is a CRC-32C up to summed in the buffer. One call for many small pieces is several times as fast as one for each.
	sum    uint32
	summed int
}

func newAppender() *appender {
	a := new(appender)
	if a.buffer = hugePage(a); a.buffer == nil {
		a.buffer = aligned(make([]byte, bufferSize+blockSize), blockSize)
	}
	return a
}

// aligned returns an empty buffer in some memory, at a multiple of a size, as a direct write needs.
func aligned(memory []byte, size uintptr) []byte {
	skip := -uintptr(unsafe.Pointer(&memory[0])) % size //nolint:gosec // only its address is read
	return memory[skip : skip : skip+bufferSize]
}

func (a *appender) start(file vfs.File, offset uint32) {
	*a = appender{buffer: a.buffer[:0], file: file, offset: int64(offset)}
}

func (a *appender) write(data []byte) {
	for len(data) > 0 {
		if len(a.buffer) == bufferSize {
			a.flush()
		}
		n := min(len(data), bufferSize-len(a.buffer))
		a.buffer, data = append(a.buffer, data[:n]...), data[n:]
	}
}

// checksum returns the sum so far, and goes on from another.
func (a *appender) checksum(next uint32) (sum uint32) {
	sum = crc32.Update(a.sum, castagnoli, a.buffer[a.summed:])
	a.sum, a.summed = next, len(a.buffer)
	return sum
}

func (a *appender) flush() {
	a.sum = a.checksum(0)
	if a.err == nil {
		_, a.err = a.file.WriteAt(a.buffer, a.offset)
	}
	a.offset, a.buffer, a.summed = a.offset+int64(len(a.buffer)), a.buffer[:0], 0
}

func (a *appender) finish() error {
	a.flush()
	return a.err
}
