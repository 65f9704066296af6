package devnet

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStallOfTheDevnetItselfIsReported(t *testing.T) {
	var out strings.Builder
	d := &Devnet{Options: Options{Dir: t.TempDir(), Out: &out}}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		start := time.Now()
		d.watchUsage(ctx, func() usage {
			if time.Since(start) < 5*time.Second {
				return usage{at: time.Now()}
			}
			return usage{time.Now().Add(11 * time.Second), time.Second, 3}
		})
	})
	assert.Equal(t, 1, strings.Count(out.String(), "stalled"))
	assert.Contains(t, out.String(), "stalled for 11.25s, which cut every link. It used 1s of CPU and collected garbage 3 times")
	assert.FileExists(t, filepath.Join(d.Dir, "stall.txt"))
}
