package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func historyFile(t *testing.T, record history.Record) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history.jsonl")
	recorder, err := history.NewRecorder(history.Options{Path: path})
	require.NoError(t, err)
	recorder.Record(record)
	require.NoError(t, recorder.Close())
	return path
}

func TestCheckFailsOnAViolationAcrossFiles(t *testing.T) {
	healthy := historytest.Healthy()
	run, saved := historyFile(t, healthy.Run), historyFile(t, healthy.Bids[0])
	stale := historyFile(t, historytest.Ask(historytest.Call("b", 0, 1, history.NoBid), history.Probe, 0))
	report := filepath.Join(t.TempDir(), "report.json")

	require.NoError(t, (&checkCmd{Files: []string{run, saved}}).Run(t.Context()))
	require.ErrorContains(t, (&checkCmd{Files: []string{run, saved, stale}, Report: report}).Run(t.Context()), "violations")
	require.FileExists(t, report)
	require.ErrorContains(t, (&checkCmd{Files: []string{saved}}).Run(t.Context()), `no "run" record`)
}
