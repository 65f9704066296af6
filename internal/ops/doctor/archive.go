package doctor

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/payload/archive"
)

func (e *exam) checkArchive(ctx context.Context) {
	if e.setup.Shelf == nil {
		return
	}
	if err := archive.Probe(ctx, e.setup.Shelf); err != nil {
		e.fail("archive", err.Error(), "make the folder or the bucket, and let this relay write, list and read it")
		return
	}
	e.pass("archive", "it can be written, listed and read")
}
