package history_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func oneOfEach() []history.Record {
	h := historytest.Healthy()
	return []history.Record{
		h.Run, h.Bids[0], h.Asks[0], h.Tops[0], h.Signings[0], h.Deliveries[0], h.ReadBacks[0], h.Publications[0],
		h.ChainEvents[0], historytest.Fault(history.Kill, 0, 1, "a"), history.Sample{Relay: "a", CPUSeconds: 1.5},
	}
}

func TestFileMatchesMemoryAndFilesMerge(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	recorder, err := history.NewRecorder(history.Options{Path: path, Keep: true})
	require.NoError(t, err)
	before := recorder.History()
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for _, record := range oneOfEach() {
				recorder.Record(record)
			}
		})
	}
	writers.Wait()
	require.NoError(t, recorder.Close())
	require.Empty(t, before.Bids)

	read, err := history.ReadFiles(path)
	require.NoError(t, err)
	require.Equal(t, recorder.History(), read)

	twice, err := history.ReadFiles(path, path)
	require.NoError(t, err)
	require.Len(t, twice.Bids, 16)
}

func TestReadNamesTheBadLine(t *testing.T) {
	for _, line := range []string{
		`{"bid":{"relay":"a"`, `{"bet":{}}`, "[\n{\n}\n]",
		`{"chain_event":{"kind":"OPENED"}}`, `{"fault":{"kind":"killed"}}`, `{"ask":{"kind":"probe "}}`,
		`{"bid":{"parent":"0x12"}}`, `{"bid":{"value":"-1"}}`,
		`{"bid":{"value":"` + strings.Repeat("9", 78) + `"}}`,
	} {
		// The blank lines push the bad one into a second batch.
		err := new(history.History).Read(strings.NewReader(strings.Repeat("\n", 20000) + line))
		require.ErrorContains(t, err, "line 20001", line)
	}
}

func TestFaultsThatDestroyDataCanBeReadBack(t *testing.T) {
	for _, kind := range []history.FaultKind{history.Wipe, history.Rollback, history.Corrupt} {
		var read history.FaultKind
		require.NoError(t, read.UnmarshalText([]byte(kind)))
		require.Equal(t, kind, read)
	}
}

func FuzzRead(f *testing.F) {
	for _, record := range oneOfEach() {
		line, err := json.Marshal(history.LineOf(record))
		require.NoError(f, err)
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		var h history.History
		if h.Read(bytes.NewReader(file)) != nil {
			return
		}
		for _, bid := range h.Bids {
			line, err := json.Marshal(history.LineOf(bid))
			require.NoError(t, err)
			var again history.History
			require.NoError(t, again.Read(bytes.NewReader(line)))
			require.Equal(t, bid, again.Bids[0])
		}
	})
}
