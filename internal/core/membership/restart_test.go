package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func TestOnlyARelayThatHasYetToServeRestartsForACorrectedFile(t *testing.T) {
	key := [32]byte{7}
	listed := func(version byte, fingerprint roster.Fingerprint, as roster.RelayID) *File {
		file := fileOf(version)
		file.Fingerprint, file.Keys[as] = fingerprint, key
		return file
	}
	for name, c := range map[string]struct {
		first, corrected *File
		saved            []Record
		restart          bool
	}{
		"a draft":                  {listed(1, 1, 0), listed(1, 9, 0), nil, true},
		"the same draft":           {listed(1, 1, 0), listed(1, 1, 0), nil, false},
		"a draft without it":       {listed(1, 1, 0), listed(1, 9, 0).without(0), nil, false},
		"a network that has run":   {listed(1, 1, 0), listed(1, 9, 1), []Record{{Document: []byte{1}}}, false},
		"a newcomer with a new id": {listed(2, 2, 0), listed(2, 9, 1), []Record{{Document: []byte{1}}}, true},
		"a draft's successor":      {listed(1, 1, 0), listed(2, 2, 0), nil, false},
		"a member with a new id":   {listed(1, 1, 0), listed(2, 9, 1), []Record{{Document: []byte{1}}}, false},
		"a newcomer with its id":   {listed(2, 2, 0), listed(2, 9, 0), []Record{{Document: []byte{1}}}, false},
	} {
		l := start(t, Config{Key: key, Installed: c.first, Saved: c.saved})
		assert.False(t, l.NeedsRestart(), name)
		l.Step(node.Time{}, Installed{File: c.corrected})
		assert.Equal(t, c.restart, l.NeedsRestart(), name)
	}

	l := start(t, Config{Key: key, Installed: listed(2, 2, 0)})
	l.decide(l.candidate(), 10)
	l.Step(node.Time{}, Installed{File: listed(1, 1, 0)})
	assert.False(t, l.NeedsRestart(), "an empty disk that has heard of a later roster")
}

func (c *File) without(id roster.RelayID) *File {
	delete(c.Keys, id)
	return c
}

// Repair may still need its copies, and asks for them under its old id.
func TestALeaverThatIsAddedAgainKeepsItsIDUntilThatIsAgreed(t *testing.T) {
	removed, added := fileOf(2).without(0), fileOf(3).without(0)
	added.Keys[4] = [32]byte{}
	delete(added.Keys, 1)
	delete(added.Keys, 2)
	l := start(t, Config{Installed: removed, Saved: []Record{{Document: []byte{2}, From: 10, Former: []FormerRecord{{Document: []byte{1}, Until: 10}}}}})
	l.Step(node.Time{}, Installed{File: added})
	assert.False(t, l.NeedsRestart())
	l.decide(l.candidate(), 20)
	assert.True(t, l.NeedsRestart())
}

// readded reads a history in which the relay with the key 7 is relay 0 in version 1, and relay 3 in version 3.
func readded(document []byte) (*File, error) {
	file := fileOf(document[0]).without(0)
	if id, listed := map[uint32]roster.RelayID{1: 0, 3: 3}[file.Version]; listed {
		file.Keys[id], file.Members = [32]byte{7}, rostertest.Voters(1, 1, 1+2*int(id)/3)
	}
	return file, nil
}

func startReadded(t *testing.T, self roster.RelayID, installed byte, saved ...Record) *Epochs {
	t.Helper()
	file, _ := readded([]byte{installed})
	l, err := New(Config{Node: node.Config{Self: self, SlotDuration: time.Second}, Key: [32]byte{7}, Installed: file, Saved: saved, Read: readded}, node.Time{})
	require.NoError(t, err)
	return l
}

func TestARelayThatMissedItsRemovalTakesItsNewIDOnceItIsCalledByNoOther(t *testing.T) {
	first := Record{Document: []byte{1}}
	assert.False(t, startReadded(t, 0, 1, first).NeedsNewID(time.Minute))
	l := startReadded(t, 0, 3, first)
	l.Step(node.Time{Mono: time.Minute}, node.Tick{})
	assert.False(t, l.NeedsRestart() || l.NeedsNewID(strandedAfter), "it may only be cut off")
	assert.True(t, l.NeedsNewID(time.Minute))
}

func TestALeaverThatStartedOnItsNewIDGoesBackWhileTheOldIsCalled(t *testing.T) {
	first, second, third := Record{Document: []byte{1}}, Record{Document: []byte{2}, From: 10}, Record{Document: []byte{3}, From: 20}
	undrained := second
	undrained.Former = []FormerRecord{{Document: []byte{1}, Until: 10}}
	for name, c := range map[string]struct {
		l      *Epochs
		needed bool
	}{
		"it missed its removal":    {startReadded(t, 3, 3, first), true},
		"it is a former voter":     {startReadded(t, 3, 3, undrained), true},
		"it knows of no old id":    {startReadded(t, 3, 3, second), false},
		"it has been added":        {startReadded(t, 3, 3, undrained, third), false},
		"the file has left it out": {startReadded(t, 3, 2, undrained), false},
		"it runs on its old id":    {startReadded(t, 0, 3, undrained), false},
	} {
		id, needed := c.l.NeedsOldID(time.Minute)
		assert.Equal(t, c.needed, needed, name)
		assert.Zero(t, id, name)
		_, needed = c.l.NeedsOldID(strandedAfter)
		assert.False(t, needed, name)
	}
}

func TestTheStatusOfARelayThatMissedItsRemovalNamesItsNewID(t *testing.T) {
	noteWith := func(installed byte) string {
		return startReadded(t, 0, installed, Record{Document: []byte{1}, Recovery: recovery.Record{Witness: true}}).Progress(node.Time{Mono: time.Minute}).Note
	}
	assert.Contains(t, noteWith(1), "no voter answers: check the links")
	assert.Contains(t, noteWith(3), "version 3 lists this relay under a new id: it restarts by itself")
}

func TestNoOtherLeaverOrNewcomerSaysWhichIDIsWanted(t *testing.T) {
	first, second := Record{Document: []byte{1}}, Record{Document: []byte{2}, From: 10}
	assert.Equal(t, []roster.RelayID{1, 2, 3}, startReadded(t, 0, 3, first).Callers(), "it missed version 2")
	assert.Equal(t, []roster.RelayID{1, 2}, startReadded(t, 3, 3, first, second).Callers())
}

func TestANewcomerKeepsItsIDWhileTheFileThatWasCorrectedMayBeAgreed(t *testing.T) {
	key := [32]byte{7}
	correct := func(firstSlot auction.Slot) (*Epochs, *File) {
		first, corrected := fileOf(2), fileOf(2)
		first.Keys[0], first.NotBefore = key, firstSlot
		corrected.Keys[1], corrected.Fingerprint = key, 9
		candidate := Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: true, Slot: 11}}
		l := start(t, Config{Key: key, Installed: first, Saved: []Record{{Document: []byte{1}}, candidate}})
		l.Step(node.Time{}, Installed{File: corrected})
		return l, first
	}
	l, _ := correct(21)
	assert.True(t, l.NeedsRestart(), "no vote can have begun")

	l, first := correct(20)
	assert.False(t, l.NeedsRestart() || l.NeedsCorrectedID(strandedAfter))
	assert.True(t, l.NeedsCorrectedID(time.Minute))
	l.adopt(first, 20, 0)
	assert.True(t, l.latest().Recovery.Witness)
	assert.False(t, l.NeedsRestart() || l.NeedsCorrectedID(time.Minute))
}

func TestANewcomerKeepsItsIDThroughASecondCorrection(t *testing.T) {
	key, first := [32]byte{7}, fileOf(2)
	first.Keys[0], first.NotBefore = key, 20
	candidate := Record{Document: []byte{2}, From: Undecided, Recovery: recovery.Record{Witness: true, Slot: 11}}
	l := start(t, Config{Key: key, Installed: first, Saved: []Record{{Document: []byte{1}}, candidate}})
	for _, fingerprint := range []roster.Fingerprint{9, 10} {
		corrected := fileOf(2)
		corrected.Keys[1], corrected.Fingerprint = key, fingerprint
		l.Step(node.Time{}, Installed{File: corrected})
	}
	var breach error
	if l.NeedsRestart() {
		breach = errors.New("it leaves the only id under which it can hear that the first file was agreed")
	}
	knownbug.Expect(t, "N32", breach)
}
