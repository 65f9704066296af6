//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

func bypassCache(vfs.File) {}

func evict(vfs.File) {}

func writeSynced(vfs.File, []byte, int64) (done bool, err error) { return false, nil }
