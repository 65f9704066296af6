package archive

import (
	"context"
	"io"
)

// object is something on a shelf.
type object struct {
	shelf Shelf
	name  string
	size  int64
}

type readerAt func(into []byte, offset int64) (int, error)

func (f readerAt) ReadAt(into []byte, offset int64) (int, error) { return f(into, offset) }

// reader makes a request for each read, and refuses those that go past the end.
func (o object) reader(ctx context.Context) io.ReaderAt {
	return readerAt(func(into []byte, offset int64) (int, error) {
		if offset+int64(len(into)) > o.size {
			return 0, io.ErrUnexpectedEOF
		} else if len(into) == 0 {
			return 0, nil
		} else if err := o.shelf.Read(ctx, o.name, into, offset); err != nil {
			return 0, err
		}
		return len(into), nil
	})
}
