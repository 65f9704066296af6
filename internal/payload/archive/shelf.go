// Package archive keeps a voter's old slots in a folder or an S3 bucket, and reads bids back from there.
//
// Nothing that stores or serves a bid of an auction calls it, so an archive that is slow or down delays none. Retention
// deletes only the slots that Secure has passed, so it loses none either. Relays may share an archive, and then read each other's bids.
package archive

import (
	"context"
	"crypto/md5" //nolint:gosec // S3's check against damage on the way
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Shelf is a place for objects that are written once. Their names are paths with slashes.
type Shelf interface {
	// Put returns nil only once all of an object is durable. No part of one is ever listed.
	Put(ctx context.Context, name string, size int64, content io.Reader, md5 []byte) error
	// List returns the size of each object in a folder, by its name within that.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// Read fills a buffer from an offset, or fails. For an object that is not there it gives fs.ErrNotExist.
	Read(ctx context.Context, name string, into []byte, offset int64) error
}

const slotsPerFolder = 8192

func folderOf(network [32]byte, slot auction.Slot) string {
	return fmt.Sprintf("chain-%x/%d/%d/", network[:8], slot-slot%slotsPerFolder, slot)
}

func list(ctx context.Context, places chan struct{}, shelf Shelf, folder string) (map[string]int64, error) {
	return within(ctx, callLimit, places, func(ctx context.Context) (map[string]int64, error) { return shelf.List(ctx, folder) })
}

func digestOf(content io.Reader) ([]byte, error) {
	digest := md5.New() //nolint:gosec // as above
	_, err := io.Copy(digest, content)
	return digest.Sum(nil), err
}

// Probe writes, lists and reads a small object. It leaves that behind, since a relay's key need not be able to delete.
func Probe(ctx context.Context, shelf Shelf) error {
	const folder, name, text = "doctor/", "doctor/probe", "tollgate doctor wrote this\n"
	_, err := within(ctx, callLimit, make(chan struct{}, 1), func(ctx context.Context) (map[string]int64, error) {
		digest, _ := digestOf(strings.NewReader(text))
		if err := shelf.Put(ctx, name, int64(len(text)), strings.NewReader(text), digest); err != nil {
			return nil, err
		}
		sizes, err := shelf.List(ctx, folder)
		return sizes, errors.Join(err, shelf.Read(ctx, name, make([]byte, len(text)), 0))
	})
	return err
}

// within gives up on work that hangs, as any use of a network mount may. The work keeps its place until it ends.
func within[T any](ctx context.Context, limit time.Duration, places chan struct{}, work func(context.Context) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	select {
	case places <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-places }()
		var err error
		result, err = work(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
