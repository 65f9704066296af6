package membership

import (
	"testing"

	"github.com/stretchr/testify/assert"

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

	// The start drops the candidate, as its file is no longer installed.
	candidate := Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: true, Slot: 11}}
	assert.False(t, hearOfSecondRoster(start(t, Config{Installed: fileOf(1), Saved: []Record{heirOf(0), candidate}})).Witness)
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
