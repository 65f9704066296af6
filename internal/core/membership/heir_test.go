package membership

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func heirOf(id roster.RelayID) Record {
	return Record{Document: []byte{1}, Recovery: recovery.Record{Witness: true, Slot: 5, Heir: &id}}
}

func hearOfSecondRoster(l *Epochs) recovery.Record {
	l.Step(node.Time{}, node.Received{From: 1, Message: &message.InForce{Rosters: []message.Epoch{{Document: []byte{2}, From: 10}}}})
	return l.latest().Recovery
}

func TestOnlyAFolderWithAnHeirMakesAWitnessUnderAMissedRoster(t *testing.T) {
	assert.True(t, hearOfSecondRoster(start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0)}})).Witness)

	copied := heirOf(0)
	copied.Recovery.Doubt()
	assert.False(t, hearOfSecondRoster(start(t, Config{Installed: fileOf(1), Saved: []Record{copied}})).Witness)

	// The start drops the candidate, as its file is no longer installed. Its record then gives way to another's.
	candidate := Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: true, Slot: 11}}
	l := start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0), candidate}})
	l.install(fileOf(3))
	l.candidate().Recovery.Slot = 12
	l.install(fileOf(1))
	assert.False(t, hearOfSecondRoster(l).Witness)
}

func TestAWithdrawnRosterGoesOnFromItsOwnRecord(t *testing.T) {
	for _, witness := range []bool{true, false} {
		candidate := Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: witness, Slot: 11}}
		l := start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0), candidate}})
		save, _ := find[Save](l.Step(node.Time{}, Installed{File: fileOf(1)}))
		require.Len(t, save.Records, 1)
		restart := func() *Epochs { return start(t, Config{Installed: fileOf(1), Saved: save.Records}) }

		record := hearOfSecondRoster(restart())
		assert.Equal(t, witness, record.Witness)
		assert.EqualValues(t, 11, record.Slot)
		assert.Nil(t, record.Heir)

		save.Records[0].Recovery.Doubt()
		assert.False(t, hearOfSecondRoster(restart()).Witness)
	}
}

func TestADroppedRosterOutlastsARestartButNoCopy(t *testing.T) {
	candidate := Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: true, Slot: 11}}
	saveOf := func(l *Epochs) []Record {
		save, _ := find[Save](l.Step(node.Time{}, Installed{File: fileOf(3)}))
		text, err := json.Marshal(save.Records[len(save.Records)-1].Recovery)
		require.NoError(t, err)
		var read recovery.Record
		require.NoError(t, json.Unmarshal(text, &read))
		save.Records[len(save.Records)-1].Recovery = read
		return save.Records
	}
	restart := func(saved []Record) *Epochs { return start(t, Config{Installed: fileOf(3), Saved: saved}) }
	saved := saveOf(restart(saveOf(restart([]Record{{Document: []byte{1}}, candidate}))))
	require.Len(t, saved, 2)

	l := restart(saved)
	l.adopt(fileOf(2), 10, 0)
	assert.True(t, l.latest().Recovery.Witness)
	assert.EqualValues(t, 11, l.latest().Recovery.Slot)
	assert.Nil(t, saveOf(l)[2].Recovery.Dropped, "it is out of date once the roster runs again")

	l = restart(saved)
	l.disinherit()
	assert.False(t, hearOfSecondRoster(l).Witness, "a peer has shown the folder to be an old one")

	saved[1].Recovery.Doubt()
	assert.False(t, hearOfSecondRoster(restart(saved)).Witness)
}

func TestDroppingASeatingLeavesTheDroppedRecordAlone(t *testing.T) {
	candidate := Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: true, Slot: 11}}
	l := start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0), candidate}})
	l.reseated = reseated(t, fileOf(1))
	l.takeUpWanted()
	l.candidate().Recovery.Slot, l.reseated = 12, nil
	l.takeUpWanted()
	require.Nil(t, l.candidate())

	assert.Equal(t, fileOf(2).Fingerprint, l.letGo.Fingerprint)
	record := hearOfSecondRoster(l)
	assert.True(t, record.Witness)
	assert.EqualValues(t, 11, record.Slot)
}

func TestAFolderPassesToANewKeyOnlyUnderItsOldName(t *testing.T) {
	for name, passes := range map[string]bool{"cy": true, "dee": false} {
		l, next := start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(2)}}), fileOf(2)
		next.Members = rostertest.Voters(1, 1, 3)
		next.Keys, next.Names = map[roster.RelayID][32]byte{0: {}, 1: {}, 3: {3}}, map[roster.RelayID]string{0: "ada", 1: "bo", 3: name}
		assert.Equal(t, passes, l.inheritance(next).Recovery.Witness, name)
		assert.Equal(t, passes, l.inheritance(next).Recovery.Rekeyed, name)
		assert.False(t, l.inheritance(fileOf(2)).Recovery.Rekeyed)
	}
}
