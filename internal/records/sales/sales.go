// Package sales keeps a voter's latest claims on disk, so that their blocks get rows even if every machine loses power.
//
// A proposer waits for each write. So the file is made ahead and never grows: a write takes one sync, and works on a full disk.
package sales

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
)

// MaxKept is how many writes are kept, of which a sale takes two. An older sale has had its row, or many slots in which nodes worked.
const MaxKept = 128

const (
	fileName = "latest"
	// A cell is a CRC-32 of the rest, a serial number, and JSON padded with spaces. It fills a disk's block, so a torn write harms no other.
	cellSize, serialAt, textAt = 4096, 4, 12
)

// Folder holds the file. Earlier releases kept a file of JSON there for each sale.
type Folder string

var writing sync.Mutex

func (f Folder) path() string { return filepath.Join(string(f), fileName) }

// Prepare makes the file if there is none, and moves an earlier release's sales into it.
func (f Folder) Prepare() error {
	writing.Lock()
	defer writing.Unlock()
	if _, err := f.read(); err != nil {
		return err
	}
	for path, sale := range f.earlier() {
		if sale.Root != (auction.Hash{}) { // or it only noted a reboot
			if err := f.write(sale); err != nil {
				return err
			}
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// Keep returns once a sale is synced.
func (f Folder) Keep(sale delivery.KeptSale) error {
	writing.Lock()
	defer writing.Unlock()
	return f.write(sale)
}

// read returns the file's cells, and first makes any that it lacks.
func (f Folder) read() ([]byte, error) {
	cells, err := os.ReadFile(f.path())
	if len(cells) >= MaxKept*cellSize || err != nil && !errors.Is(err, os.ErrNotExist) {
		return cells, err
	}
	dir := string(f)
	if err := kv.MakeDir(vfs.Default, dir); err != nil {
		return nil, err
	}
	cells = append(cells, bytes.Repeat([]byte{' '}, MaxKept*cellSize-len(cells))...)
	return cells, errors.Join(renameio.WriteFile(f.path(), cells, 0o600, renameio.WithTempDir(dir)), kv.SyncDir(vfs.Default, dir))
}

func (f Folder) write(sale delivery.KeptSale) error {
	cells, err := f.read()
	if err != nil {
		return err
	}
	var last uint64
	for cell := range slices.Chunk(cells, cellSize) {
		last = max(last, serialOf(cell))
	}
	cell, err := encode(last+1, sale)
	if err != nil {
		return err
	}
	file, err := vfs.Default.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(cell, int64((last+1)%MaxKept)*cellSize)
	return errors.Join(err, file.SyncData(), file.Close())
}

func encode(serial uint64, sale delivery.KeptSale) ([]byte, error) {
	text, err := json.Marshal(sale)
	if len(text) > cellSize-textAt {
		err = errors.New("the sale is too large for its place on disk")
	}
	cell := bytes.Repeat([]byte{' '}, cellSize)
	binary.BigEndian.PutUint64(cell[serialAt:], serial)
	copy(cell[textAt:], text)
	binary.BigEndian.PutUint32(cell, crc32.ChecksumIEEE(cell[serialAt:]))
	return cell, err
}

// serialOf is zero for a cell that is empty or damaged.
func serialOf(cell []byte) uint64 {
	if len(cell) < cellSize || binary.BigEndian.Uint32(cell) != crc32.ChecksumIEEE(cell[serialAt:]) {
		return 0
	}
	return binary.BigEndian.Uint64(cell[serialAt:])
}

// decode passes over what is damaged, since each sale is with other voters too.
func decode(cells []byte) (sales []delivery.KeptSale) {
	for cell := range slices.Chunk(cells, cellSize) {
		var sale delivery.KeptSale
		if serialOf(cell) > 0 && json.Unmarshal(cell[textAt:], &sale) == nil {
			sales = append(sales, sale)
		}
	}
	return sales
}

// earlier returns an earlier release's sales, by path.
func (f Folder) earlier() map[string]delivery.KeptSale {
	sales := map[string]delivery.KeptSale{}
	files, _ := os.ReadDir(string(f)) // there may be no folder
	for _, file := range files {
		if file.Name() == fileName {
			continue
		}
		var sale delivery.KeptSale
		path := filepath.Join(string(f), file.Name())
		if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &sale) == nil {
			sales[path] = sale
		}
	}
	return sales
}

// All returns each sale once, the oldest first.
func (f Folder) All() []delivery.KeptSale {
	sales, _ := f.Load()
	return sales
}

// isSound reports whether a cell is as it was written, or has never been.
func isSound(cell []byte) bool { return serialOf(cell) > 0 || len(bytes.TrimLeft(cell, " ")) == 0 }

// Load is All, and also reports whether every cell could be read. If not, a vote may have been lost with one.
func (f Folder) Load() (sales []delivery.KeptSale, whole bool) {
	writing.Lock()
	defer writing.Unlock()
	cells, err := os.ReadFile(f.path())
	sales, whole = decode(cells), err == nil && len(cells) >= MaxKept*cellSize
	for cell := range slices.Chunk(cells, cellSize) {
		whole = whole && isSound(cell)
	}
	for _, sale := range f.earlier() { // a full disk may have kept Prepare from moving them
		if sale.Root != (auction.Hash{}) {
			sales = append(sales, sale)
		}
	}
	slices.SortStableFunc(sales, func(a, b delivery.KeptSale) int { return cmp.Compare(a.Key.Slot, b.Key.Slot) })
	return Join(sales), whole
}

// Join merges the writes of each sale.
func Join(writes []delivery.KeptSale) (sales []delivery.KeptSale) {
	for _, w := range writes {
		at := slices.IndexFunc(sales, func(known delivery.KeptSale) bool { return known.Sale == w.Sale })
		if at < 0 {
			sales = append(sales, w)
			continue
		}
		valid := slices.Concat(sales[at].Valid, w.Valid)
		slices.SortFunc(valid, auction.Hash.Compare)
		sales[at].Proposer = cmp.Or(sales[at].Proposer, w.Proposer)
		sales[at].Valid, sales[at].Imported = slices.Compact(valid), sales[at].Imported || w.Imported
	}
	return sales
}
