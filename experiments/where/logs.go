package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// logged has the first time at which each relay logged each step of one block.
type logged map[string]map[string]history.Time

// nameOf returns the relay or machine that a file is of.
func nameOf(path string) string {
	if filepath.Base(path) == "relay.log" {
		return filepath.Base(filepath.Dir(path))
	}
	return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
}

func readLogs(paths []string) (map[history.Hash]logged, error) {
	blocks := map[history.Hash]logged{}
	for _, path := range paths {
		text, err := os.ReadFile(path) //nolint:gosec // the user names the files
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(text) {
			var l struct {
				Time       time.Time
				Level, Msg string
				Block      history.Hash
			}
			if json.Unmarshal(line, &l) != nil || l.Level != "DEBUG" { // other lines have other fields
				continue
			}
			if blocks[l.Block] == nil {
				blocks[l.Block] = logged{}
			}
			if blocks[l.Block][l.Msg] == nil {
				blocks[l.Block][l.Msg] = map[string]history.Time{}
			}
			if step := blocks[l.Block][l.Msg]; step[nameOf(path)] == 0 {
				step[nameOf(path)] = history.At(l.Time)
			}
		}
	}
	return blocks, nil
}
