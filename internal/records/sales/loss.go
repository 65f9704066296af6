package sales

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
)

// lossName holds the last slot in which a lost sale may have been a vote.
const lossName = "lost"

// Recall is Load for a voter that starts, with the last slot that it has recorded under each roster. The next write may
// repair the file, long before those records tell of the loss. So the loss is noted here first, and counts until they have moved on.
func (f Folder) Recall(recorded []auction.Slot) (sales []delivery.KeptSale, lost bool, err error) {
	sales, whole := f.Load()
	recorded = slices.DeleteFunc(slices.Clone(recorded), func(slot auction.Slot) bool { return slot == 0 })
	if len(recorded) == 0 {
		return sales, false, nil
	}
	dir := string(f)
	path := filepath.Join(dir, lossName)
	if whole {
		text, unread := os.ReadFile(path)
		last, garbled := strconv.ParseUint(string(text), 10, 64)
		return sales, !errors.Is(unread, os.ErrNotExist) && (garbled != nil || auction.Slot(last) >= slices.Min(recorded)), nil
	}
	if err := kv.MakeDir(vfs.Default, dir); err != nil {
		return nil, true, err
	}
	err = renameio.WriteFile(path, fmt.Append(nil, uint64(slices.Max(recorded))), 0o600, renameio.WithTempDir(dir))
	return sales, true, errors.Join(err, kv.SyncDir(vfs.Default, dir))
}
