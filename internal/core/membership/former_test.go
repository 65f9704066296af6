package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

// withoutCy reads version 2 as a roster in which relay 3 has taken the place of relay 2.
func withoutCy(document []byte) (file *File, err error) {
	if file = fileOf(document[0]); file.Version == 2 {
		file.Members, err = roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 3, Region: 2, Voter: true}})
	}
	return file, err
}

func (l *Epochs) answer(to review, whole bool) {
	l.review = to
	l.Step(l.now, Reviewed{Repair: repair.Progress{Whole: whole}})
}

func TestAFormerRosterIsKeptOverRestartsUntilRepairIsWhole(t *testing.T) {
	installed, err := withoutCy([]byte{2})
	require.NoError(t, err)
	startAt := func(saved []Record) *Epochs {
		l, err := New(Config{Node: node.Config{SlotDuration: time.Second}, Installed: installed, Saved: saved, Read: withoutCy}, node.Time{})
		require.NoError(t, err)
		l.oldest = 20
		return l
	}
	l := startAt([]Record{{Document: []byte{1}, Paxos: paxos.State{Accepted: paxos.Handover{To: 2, From: 10}}, Recovery: recovery.Record{Witness: true}}, {Document: []byte{2}, From: 10}})
	save, _ := find[Save](l.Step(node.Time{}, node.Tick{}))
	require.Len(t, save.Records, 1)
	assert.Equal(t, []message.Link{{Document: []byte{1}, Until: 10}}, save.Records[0].Former)

	l = startAt(save.Records)
	l.answer(reviewOutdated, true)
	l.answer(reviewAsked, false)
	assert.Len(t, l.List()[0].Former, 1)
	l.answer(reviewAsked, true)
	assert.Empty(t, l.List()[0].Former)
}

func TestAnOperatorCanNameAFormerVoter(t *testing.T) {
	for successor, name := range map[string]string{"dee": "cy", "cy": "cy@1"} {
		read := func(document []byte) (*File, error) {
			file, err := withoutCy(document)
			if file.Names = (map[roster.RelayID]string{0: "ada", 1: "bo", 2: "cy"}); file.Version == 2 {
				file.Names = map[roster.RelayID]string{0: "ada", 1: "bo", 3: successor}
			}
			return file, err
		}
		installed, err := read([]byte{2})
		require.NoError(t, err)
		saved := []Record{{Document: []byte{2}, From: 10, Former: []message.Link{{Document: []byte{1}, Until: 10}}, Recovery: recovery.Record{Witness: true}}}
		l, err := New(Config{Node: node.Config{SlotDuration: time.Second}, Installed: installed, Saved: saved, Read: read}, node.Time{})
		require.NoError(t, err)
		assert.Contains(t, l.Progress(node.Time{}, 2).Note, "may be at "+name+":")

		waiver, err := l.Waiver([]string{name})
		require.NoError(t, err)
		l.Step(node.Time{Mono: time.Second}, waiver)
		gone, age := l.Gone(node.Time{Mono: 3 * time.Second})
		assert.Equal(t, []roster.RelayID{2}, gone)
		assert.Equal(t, 2*time.Second, age)
	}
}

// kept reports whether a roster stays a source of bids under the next.
func kept(before, after *roster.Roster) bool {
	c := chainOf(1, 2)
	c.links[0].Members, c.links[1].Members = before, after
	return len(c.sourcesBefore(1)) == 1
}

func TestARosterThatOnlyGainsVotersIsKeptToo(t *testing.T) {
	assert.True(t, kept(rostertest.Voters(1, 1, 1), rostertest.Voters(1, 1, 3)))
	assert.False(t, kept(rostertest.Voters(1, 1, 1), rostertest.Voters(1, 1, 1)))
}

// Relays 0 and 1 are a quorum of the first, and the other three of the second.
func TestARosterWhoseVotersOnlyChangeRegionsIsKeptToo(t *testing.T) {
	assert.True(t, kept(rostertest.Voters(1, 1, 3), rostertest.Voters(1, 1, 1, 1, 1)))
}

func TestAVoterThatLosesItsSeatKeepsTheLeaversThatItAwaited(t *testing.T) {
	unseated := fileOf(3)
	var err error
	unseated.Members, err = roster.New([]roster.Member{{ID: 0}, {ID: 3, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	require.NoError(t, err)
	second := Record{Document: []byte{2}, From: 10, Former: []message.Link{firstRoster}, Paxos: paxos.State{Chosen: paxos.Handover{To: 3, From: 20}}}
	l, err := New(Config{Node: node.Config{SlotDuration: time.Second}, Installed: unseated, Saved: []Record{second}, Read: withoutCy}, node.Time{})
	require.NoError(t, err)
	l.Step(l.now, node.Tick{})
	next := l.latest()
	l.oldest = 30
	l.retire()
	l.answer(reviewAsked, true)
	require.False(t, next.Untraced)
	assert.True(t, l.mayLack(next, 5))
	assert.Contains(t, writeLinks(next.Former), firstRoster)
}
