package datadir

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestACopyOfAFolderHasNoHeir(t *testing.T) {
	m, records := newMachine(t), witnessOf("first", 7)
	records[0].Recovery.Heir = new(roster.RelayID)
	d, _ := m.start()
	require.NoError(t, d.Save(records))
	for i, script := range []string{"true", "cp -a data copy && rm -r data && mv copy data", "true"} {
		require.NoError(t, d.Close())
		m.shell(script)
		var found Contents
		d, found = m.start()
		assert.Equal(t, i == 0, found.Records[0].Recovery.Heir != nil, "start %d", i)
	}
	require.NoError(t, d.Close())
}

func TestAFolderNamesItsLastNetworkWithoutItsRostersButACopyDoesNot(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	records := witnessOf("first", 7)
	records[0].Network = "coop"
	require.NoError(t, d.Save(records))
	m.shell("rm data/rosters.json")
	for range 2 {
		_, found := m.start()
		require.Equal(t, "coop", found.LastNetwork)
	}
	m.shell("mv data old && cp -a old data")
	_, found := m.start()
	require.Empty(t, found.LastNetwork)
}

func TestACopyOfAFolderHasNoApprovalEvenIfItsFirstRunSavesNothing(t *testing.T) {
	m, records := newMachine(t), witnessOf("first", 7)
	records[0].Approval.Until = 100
	d, _ := m.start()
	require.NoError(t, d.Save(records))
	var found Contents
	for i, script := range []string{"true", "cp -a data copy && rm -r data && mv copy data", "true"} {
		m.shell(script)
		d, found = m.start()
		assert.Equal(t, i == 0, found.Records[0].Approval.Until == 100, "start %d", i)
	}
	require.NoError(t, d.Save(records))
	_, found = m.start()
	assert.Equal(t, records[0].Approval, found.Records[0].Approval, "it has been given again")
}

func TestAFolderKeepsItsLevelWithoutItsRosters(t *testing.T) {
	m, records := newMachine(t), witnessOf("first", 7)
	records[0].Level = 9
	d, _ := m.start()
	require.NoError(t, d.Save(records))
	m.shell("rm data/rosters.json data/voter.json")
	d, _ = m.start()
	require.NoError(t, d.Save(witnessOf("another", 8)))
	require.EqualValues(t, 9, ReadLevel(d.path))
}
