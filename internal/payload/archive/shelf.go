// Package archive keeps a voter's old slots in a folder or an S3 bucket, and reads bids back from there.
//
// Nothing that stores or serves a bid of an auction calls it, so an archive that is slow or down delays none. Retention
// deletes only the slots that Secure has passed, so it loses none either. Relays may share an archive, and then read each other's bids.
package archive

import (
	"context"
	"fmt"
	"io"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Shelf is a place for objects that are written once. Their names are paths with slashes.
type Shelf interface {
	// Put returns nil only once all of an object is durable. No part of one is ever listed.
	Put(ctx context.Context, name string, size int64, content io.Reader) error
	// List returns the size of each object in a folder, by its name within that.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// Read fills a buffer from an offset, or fails.
	Read(ctx context.Context, name string, into []byte, offset int64) error
}

const slotsPerFolder = 8192

func folderOf(network [32]byte, slot auction.Slot) string {
	return fmt.Sprintf("chain-%x/%d/%d/", network[:8], slot-slot%slotsPerFolder, slot)
}
