package datadir

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

var runInSeal = regexp.MustCompile(`"Run":"[^"]*`)

// ReplaceSecret takes the running relay's secret out of a copy of its folder, and out of any seal that was being written.
// It edits the text, since the seal may be another release's.
func ReplaceSecret(copied string) error {
	entries, err := os.ReadDir(copied)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), sealFile) {
			continue
		}
		path := filepath.Join(copied, entry.Name())
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		summed, damage := unmarshalSummed(text, new(seal))
		if text = runInSeal.ReplaceAll(text, []byte(`"Run":"`+rand.Text())); summed && damage == nil {
			text = withSum(text[:bytes.LastIndex(text, []byte(sumKey))])
		}
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return err
		}
	}
	return nil
}
