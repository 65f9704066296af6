// Package filewatch notices that an operator has changed a file.
package filewatch

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Poll is how often files are looked at.
const Poll = 500 * time.Millisecond

// Watch calls reload on each signal, and when a file has changed and then stayed
// the same for one poll, so that none is read half written. It returns when ctx ends.
func Watch(ctx context.Context, signals <-chan os.Signal, reload func(), paths ...string) {
	loaded := stampOf(paths)
	for seen, polls := loaded, time.Tick(Poll); ; {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		case <-polls:
			before := seen
			if seen = stampOf(paths); seen == loaded || seen != before {
				continue
			}
		}
		loaded = stampOf(paths)
		reload()
	}
}

// stampOf covers the files in a folder too.
func stampOf(paths []string) (stamp string) {
	for _, path := range paths {
		stamp += stampOfFile(path)
		entries, _ := os.ReadDir(path) // a file has none
		for _, entry := range entries {
			stamp += stampOfFile(filepath.Join(path, entry.Name()))
		}
	}
	return stamp
}

func stampOfFile(path string) string {
	if info, err := os.Stat(path); err == nil {
		return fmt.Sprintln(path, info.ModTime().UnixNano(), info.Size(), info.Mode())
	}
	return ""
}
