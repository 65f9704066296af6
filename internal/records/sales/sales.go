// Package sales keeps a voter's latest claims on disk, so that their blocks get rows even if every machine loses power.
package sales

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// MaxKept bounds the files. An older sale has had its row, or many slots in which nodes worked.
const MaxKept = 32

// Folder has a file for each sale, named so that the oldest sorts first.
type Folder string

var writing sync.Mutex

// Keep returns once a sale is synced.
func (f Folder) Keep(sale message.Sale) error {
	writing.Lock()
	defer writing.Unlock()
	dir := string(f)
	text, err := json.Marshal(sale)
	if err := errors.Join(err, kv.MakeDir(vfs.Default, dir)); err != nil {
		return err
	}
	err = errors.Join(renameio.WriteFile(f.pathOf(sale), text, 0o600, renameio.WithTempDir(dir)), kv.SyncDir(vfs.Default, dir))
	files, _ := os.ReadDir(dir) // or the next sale clears them
	for _, file := range files[:max(len(files)-MaxKept, 0)] {
		err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())))
	}
	return err
}

// Drop deletes a sale. A loss of power may bring it back.
func (f Folder) Drop(sale message.Sale) { _ = os.Remove(f.pathOf(sale)) }

func (f Folder) pathOf(sale message.Sale) string {
	return filepath.Join(string(f), fmt.Sprintf("%020d-%s", sale.Key.Slot, sale.Root))
}

// All passes over a file that is damaged, since each sale is with a quorum.
func (f Folder) All() (sales []message.Sale) {
	files, _ := os.ReadDir(string(f)) // there is none before the first sale
	for _, file := range files {
		var sale message.Sale
		if text, err := os.ReadFile(filepath.Join(string(f), file.Name())); err == nil && json.Unmarshal(text, &sale) == nil {
			sales = append(sales, sale)
		}
	}
	return sales
}
