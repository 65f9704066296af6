package archive

import (
	"context"
	"io"
)

// A bid's pieces lie all over its pack, and a request for each run of them would take seconds.
const (
	blockSize = 4 << 20
	maxBlocks = 32
)

// object is something on a shelf.
type object struct {
	shelf Shelf
	name  string
	size  int64
}

type readerAt func(into []byte, offset int64) (int, error)

func (f readerAt) ReadAt(into []byte, offset int64) (int, error) { return f(into, offset) }

// reader refuses reads that go past the end.
func (o object) reader(read func(into []byte, offset int64) error) io.ReaderAt {
	return readerAt(func(into []byte, offset int64) (int, error) {
		if offset+int64(len(into)) > o.size {
			return 0, io.ErrUnexpectedEOF
		} else if len(into) == 0 {
			return 0, nil
		} else if err := read(into, offset); err != nil {
			return 0, err
		}
		return len(into), nil
	})
}

// direct makes a request for each read.
func (o object) direct(ctx context.Context) io.ReaderAt {
	return o.reader(func(into []byte, offset int64) error { return o.shelf.Read(ctx, o.name, into, offset) })
}

// blocks reads whole blocks, and keeps them. It is for one goroutine.
func (o object) blocks(ctx context.Context) io.ReaderAt {
	kept := map[int64][]byte{}
	return o.reader(func(into []byte, offset int64) error {
		for len(into) > 0 {
			start := offset - offset%blockSize
			block := kept[start]
			if block == nil {
				block = make([]byte, min(blockSize, o.size-start))
				if err := o.shelf.Read(ctx, o.name, block, start); err != nil {
					return err
				} else if len(kept) == maxBlocks {
					clear(kept)
				}
				kept[start] = block
			}
			n := copy(into, block[offset-start:])
			into, offset = into[n:], offset+int64(n)
		}
		return nil
	})
}
