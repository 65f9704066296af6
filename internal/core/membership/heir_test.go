package membership

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

var candidate = Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: true, Slot: 11}}

func heirOf(id roster.RelayID) Record {
	return Record{Document: []byte{1}, Recovery: recovery.Record{Witness: true, Slot: 5, Heir: &id}}
}

func hearOfSecondRoster(l *Epochs) recovery.Record {
	l.hear(2, 10, false)
	return l.latest().Recovery
}

func TestOnlyAFolderWithAnHeirMakesAWitnessUnderAMissedRoster(t *testing.T) {
	assert.True(t, hearOfSecondRoster(start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0)}})).Witness)

	copied := heirOf(0)
	copied.Recovery.Doubt()
	assert.False(t, hearOfSecondRoster(start(t, Config{Installed: fileOf(1), Saved: []Record{copied}})).Witness)

	// The start sets the candidate aside, as its file is no longer installed. Its record then gives way to others'.
	l := start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0), candidate}})
	for i := range byte(maxAside + 1) {
		l.install(fileOf(3 + i))
	}
	assert.Len(t, l.aside, maxAside)
	assert.False(t, hearOfSecondRoster(l).Witness)
}

func TestAWithdrawnRosterGoesOnFromItsOwnRecord(t *testing.T) {
	for _, witness := range []bool{true, false} {
		saved := []Record{{Document: []byte{1}}, candidate}
		saved[1].Recovery.Witness = witness
		for _, installed := range []byte{3, 1, 4, 1} {
			save, _ := find[Save](start(t, Config{Installed: fileOf(5), Saved: saved}).Step(node.Time{}, Installed{File: fileOf(installed)}))
			saved = save.Records
		}
		restart := func() *Epochs { return start(t, Config{Installed: fileOf(1), Saved: saved}) }

		l := restart()
		assert.Equal(t, witness, hearOfSecondRoster(l).Witness)
		assert.EqualValues(t, 11, l.latest().Recovery.Slot)
		assert.Zero(t, l.takeBack(2), "it is out of date once the roster runs again")

		for i := range saved {
			saved[i].Recovery.Doubt()
		}
		assert.False(t, hearOfSecondRoster(restart()).Witness)
	}
}

func TestAFolderThatAPeerShowsToBeOldIsNoWitnessUnderAWithdrawnRoster(t *testing.T) {
	l := start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0), candidate}})
	l.take(l.list[0], []host.Effect{recovery.PutBack{}})
	assert.False(t, hearOfSecondRoster(l).Witness)
}

func TestAProposalIsKeptUntilTheChainHasPassedIt(t *testing.T) {
	l := start(t, Config{Installed: fileOf(3), Saved: []Record{heirOf(0), candidate}})
	l.reseated = reseated(t, fileOf(1))
	l.takeUpWanted()
	l.reseated = nil
	l.install(fileOf(1))
	require.Len(t, l.aside, 3)

	assert.EqualValues(t, 11, hearOfSecondRoster(l).Slot)
	l.oldest = 20
	l.retire()
	require.Len(t, l.aside, 1)
	assert.EqualValues(t, 3, l.aside[0].Version)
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
