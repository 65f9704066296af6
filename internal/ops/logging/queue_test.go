package logging

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQueueCountsWhatItsReaderHadNoTimeFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue, line := NewQueue(writer), strings.Repeat("x", 1023)+"\n"
		fits := 1 + maxQueuedBytes/len(line) // one is being written
		for range fits + 7 {
			_, _ = io.WriteString(queue, line)
			synctest.Wait()
		}
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		queue.Flush(soon)

		go func() {
			queue.Flush(t.Context())
			writer.Close()
		}()
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, fits, strings.Count(string(text), line))
		require.Contains(t, strings.ReplaceAll(string(text), line, ""), `"lines":7}`)
	})
}
