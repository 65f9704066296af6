package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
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
	l.hear(2, 10, false)
	l.Step(node.Time{}, Installed{File: listed(1, 1, 0)})
	assert.False(t, l.NeedsRestart(), "an empty disk that has heard of a later roster")
}

func (c *File) without(id roster.RelayID) *File {
	delete(c.Keys, id)
	return c
}

// N32: the first file is chosen just as its newcomer is restarted on a second correction.
func TestANewcomerTakesUpTheFirstOfSeveralProposals(t *testing.T) {
	key := [32]byte{7}
	proposal := func(number byte) *File {
		file := fileOf(2)
		file.Document, file.Fingerprint, file.Keys[0] = []byte{number}, roster.Fingerprint(number), key
		return file
	}
	read := func(document []byte) (*File, error) {
		if document[0] == 1 {
			return fileOf(1), nil
		}
		return proposal(document[0]), nil
	}
	config := Config{Node: node.Config{SlotDuration: time.Second}, Key: key, Read: read, Saved: []Record{{Document: []byte{1}}, candidate}}
	var l *Epochs
	for _, number := range []byte{9, 11} {
		var err error
		config.Installed = proposal(number)
		l, err = New(config, node.Time{})
		require.NoError(t, err)
		save, _ := find[Save](l.Step(node.Time{}, Installed{File: proposal(number + 1)}))
		require.False(t, l.NeedsRestart())
		config.Saved = save.Records
	}
	assert.True(t, hearOfSecondRoster(l).Witness)
	assert.NotNil(t, l.Serving(10))
}
