package doctor

import (
	"context"
	"errors"
	"strings"
	"time"
)

const archivePatience = 10 * time.Second

// checkArchive leaves one small object behind, since a relay's key need not be able to delete.
func (e *exam) checkArchive(ctx context.Context) {
	shelf := e.setup.Shelf
	if shelf == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	const folder, name, text = "doctor/", "doctor/probe", "tollgate doctor wrote this\n"
	err := shelf.Put(ctx, name, int64(len(text)), strings.NewReader(text))
	if err == nil {
		_, err = shelf.List(ctx, folder)
		err = errors.Join(err, shelf.Read(ctx, name, make([]byte, len(text)), 0))
	}
	if err != nil {
		e.fail("archive", err.Error(), "make the folder or the bucket, and let this relay write, list and read it")
		return
	}
	e.pass("archive", "it can be written, listed and read")
}
