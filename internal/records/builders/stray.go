package builders

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// AdoptStray takes in the decisions that a backup of v0.6.0 has put in a folder of their own, and deletes that.
func (l *List) AdoptStray(dir string) error {
	adopted := dir + ".adopted" // a database that is half deleted would not open
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := l.table.Salvage(dir); err != nil {
		return fmt.Errorf("a backup's decisions about builders: %w: restore %s again, or delete it to do without them", err, dir)
	}
	return errors.Join(os.RemoveAll(adopted), os.Rename(dir, adopted), os.RemoveAll(adopted))
}
