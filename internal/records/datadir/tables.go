package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// doubtedFile outlasts the seal, which ends the doubt about a folder before the tables in it have noted that doubt.
const doubtedFile = "tables.doubted"

// doubtTables leaves the syncing to its caller.
func doubtTables(path string, doubted bool) (bool, error) {
	name := filepath.Join(path, doubtedFile)
	if doubted {
		return true, os.WriteFile(name, nil, 0o600)
	}
	_, err := os.Stat(name)
	return !errors.Is(err, fs.ErrNotExist), nil
}

// TablesDoubted reports whether this run distrusts the folder, or an earlier one did and ended before TablesTold.
func (d *Dir) TablesDoubted() bool { return d.tablesDoubted }

// TablesTold says that every table has that doubt on its own disk. If it fails, they are merely told again.
func (d *Dir) TablesTold() { _ = os.Remove(filepath.Join(d.path, doubtedFile)) }
