package membership

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// fileOf returns a version of a roster of three voters. Its fingerprint and its document are that number too.
func fileOf(version byte) *File {
	return &File{
		Document: []byte{version}, Fingerprint: roster.Fingerprint(version), Version: uint32(version), Replaces: roster.Fingerprint(version - 1),
		Members: rostertest.Voters(1, 1, 1), Keys: map[roster.RelayID][32]byte{0: {}, 1: {}, 2: {}},
		Names: map[roster.RelayID]string{0: "ada", 1: "bo", 2: "cy"},
	}
}

// start starts relay 0.
func start(t *testing.T, config Config) *Epochs {
	t.Helper()
	config.Node.SlotDuration, config.Node.Seed = time.Second, 1
	config.Read = func(document []byte) (*File, error) { return fileOf(document[0]), nil }
	l, err := New(config, node.Time{})
	require.NoError(t, err)
	return l
}

func find[E any](effects []host.Effect) (found E, at int) {
	at = slices.IndexFunc(effects, func(effect host.Effect) (is bool) { found, is = effect.(E); return is })
	return found, at
}

func TestARequestGoesToTheRosterOfItsSlot(t *testing.T) {
	removed := fileOf(2)
	delete(removed.Keys, 0)
	l := start(t, Config{Installed: removed, Saved: []Record{{Document: []byte{1}}, {Document: []byte{2}, From: 10}}})
	refusalOf := func(slot auction.Slot) *auction.Refusal {
		answer, _ := find[host.Answer](l.Step(node.Time{}, node.Header{Query: headers.Query{Key: auction.Key{Slot: slot}}}))
		return answer.Refusal
	}
	assert.NotEqual(t, NotAMember, refusalOf(9))
	assert.Equal(t, NotAMember, refusalOf(10))

	l = start(t, Config{Installed: fileOf(2)})
	assert.Equal(t, notYet, refusalOf(10), "a candidate serves nothing")
}

// The next auction can open while the old roster's last block is still due.
func TestANewMemberIsNotReadyWhileBlocksAreDueThatItCannotDeliver(t *testing.T) {
	l := start(t, Config{Installed: fileOf(2), Saved: []Record{{Document: []byte{2}, From: 10}}})
	l.Step(node.Time{}, node.Received{From: 1, Message: &message.Under{Level: level.Oldest, Roster: 2, Inner: &message.Stored{Bid: auction.Bid{Key: auction.Key{Slot: 10}}}}})
	assert.Equal(t, NotAMember, l.Ready(node.Time{Wall: 9300 * time.Millisecond}))
	assert.NotEqual(t, NotAMember, l.Ready(node.Time{Wall: 9400 * time.Millisecond}))
}

// Payloads in memory age at each Forget, and were once dropped a slot early during a change.
func TestASlotIsForgottenOnceThoughTwoRostersRun(t *testing.T) {
	l := start(t, Config{Installed: fileOf(2), Saved: []Record{{Document: []byte{1}}}})
	forgotten := 0
	for _, under := range []roster.Fingerprint{1, 2} {
		stored := &message.Stored{Bid: auction.Bid{Key: auction.Key{Slot: 10}}}
		if _, at := find[window.Forget](l.Step(node.Time{}, node.Received{From: 1, Message: &message.Under{Level: level.Oldest, Roster: under, Inner: stored}})); at >= 0 {
			forgotten++
		}
	}
	assert.Equal(t, 1, forgotten)
}

func TestTheCheckpointIsReplacedBeforeAVoteLeaves(t *testing.T) {
	l := start(t, Config{
		Installed:  fileOf(1),
		Saved:      []Record{{Document: []byte{1}, Recovery: recovery.Record{Witness: true, Slot: 1}}},
		Checkpoint: &message.Checkpoint{Rosters: []roster.Fingerprint{1}, States: []*message.State{{}}},
	})
	l.Step(node.Time{}, node.Tick{})
	claim := &message.Claim{Slot: 1, Root: auction.Hash{7}}
	effects := l.Step(node.Time{}, node.Received{From: 1, Message: &message.Under{Level: level.Oldest, Roster: 1, Inner: claim}})
	checkpoint, written := find[Checkpoint](effects)
	_, sent := find[host.Send](effects)
	require.Equal(t, 0, written)
	assert.Positive(t, sent)
	assert.Equal(t, []auction.Hash{claim.Root}, checkpoint.States[0].Claims[0].Roots)
}

func TestAFailedSaveIsTriedAgain(t *testing.T) {
	l := start(t, Config{Installed: fileOf(1)})
	first, at := find[Save](l.Step(node.Time{}, Installed{File: fileOf(2)}))
	require.GreaterOrEqual(t, at, 0)
	_, at = find[Save](l.Step(node.Time{}, Saved{Synced: false}))
	require.Equal(t, -1, at)
	again, _ := find[Save](l.Step(node.Time{Mono: saveRetry}, node.Tick{}))
	assert.Equal(t, first, again)
}

func TestAnEmptyDiskSaysForWhomItWaits(t *testing.T) {
	assert.Contains(t, start(t, Config{Installed: fileOf(1)}).Progress(node.Time{}).Note, "waits to hear from bo, cy:")
}

func TestAVoterThatWaitsForAnOldKeySaysSo(t *testing.T) {
	rotated := fileOf(2)
	rotated.Keys, rotated.Names = map[roster.RelayID][32]byte{0: {}, 1: {}, 3: {1}}, map[roster.RelayID]string{0: "ada", 1: "bo", 3: "cy"}
	saved := []Record{{Document: []byte{1}}}
	assert.Contains(t, start(t, Config{Installed: rotated, Saved: saved}).Progress(node.Time{}).Note, "cy can answer only on the old keys")
	assert.NotContains(t, start(t, Config{Installed: fileOf(2), Saved: saved}).Progress(node.Time{}).Note, "old keys")
}

func TestAWaiverNamesOtherVotersAndLeavesAQuorum(t *testing.T) {
	l := start(t, Config{Installed: fileOf(1)})
	waiver, err := l.Waiver([]string{"cy"})
	require.NoError(t, err)
	assert.Equal(t, node.Waived{Gone: []roster.RelayID{2}}, waiver)
	for _, gone := range [][]string{{"ada"}, {"dee"}, {"bo", "cy"}} {
		_, err = l.Waiver(gone)
		assert.Error(t, err, gone)
	}
}

func TestARecordKeepsItsFormat(t *testing.T) {
	const text = `{"Document":"AQ==","From":3,"Pact":{"Round":{"Number":2,"Leader":1,"Boot":9},"Proposed":{"To":"0000000000000002","From":7},` +
		`"ProposedIn":{"Number":1,"Leader":0,"Boot":8},"Done":{"To":"0000000000000002","From":8}}}`
	written, err := json.Marshal(Record{Document: []byte{1}, From: 3, Recovery: recovery.Record{Slot: 5}, Paxos: paxos.State{
		Promised: paxos.Ballot{Number: 2, Leader: 1, Boot: 9}, Accepted: paxos.Handover{To: 2, From: 7},
		AcceptedIn: paxos.Ballot{Number: 1, Boot: 8}, Chosen: paxos.Handover{To: 2, From: 8},
	}})
	require.NoError(t, err)
	assert.JSONEq(t, text, string(written))
}

func TestARosterOfAnotherNetworkIsNeitherStartedFromNorAdopted(t *testing.T) {
	refounded := fileOf(1)
	refounded.Network = "coop-2"
	read := func(document []byte) (*File, error) { return fileOf(document[0]), nil }
	_, err := New(Config{Installed: refounded, Saved: []Record{{Document: []byte{2}, From: 10}}, Read: read}, node.Time{})
	require.ErrorContains(t, err, `the installed roster is of "coop-2"`)

	l := start(t, Config{Installed: refounded})
	l.hear(2, 10, false)
	assert.Equal(t, []Epoch{{File: refounded, Level: level.Oldest}}, l.List())
}

func TestANewVoterMakesUpNoQuorumOfACandidateWhileItIsFilling(t *testing.T) {
	for _, filling := range []bool{true, false} {
		l := start(t, Config{Installed: fileOf(2), Saved: []Record{{Document: []byte{1}}}, Filling: func() bool { return filling }})
		replies := func(under roster.Fingerprint) bool {
			effects := l.Step(node.Time{}, node.Received{From: 1, Message: &message.Under{Level: level.Oldest, Roster: under, Inner: &message.Pull{}}})
			return slices.ContainsFunc(effects, func(effect host.Effect) bool {
				send, _ := effect.(host.Send)
				sent, ok := send.Message.(*message.Under)
				if ok {
					_, ok = sent.Inner.(*message.State)
				}
				return ok
			})
		}
		assert.True(t, replies(1))
		assert.Equal(t, !filling, replies(2))
	}
}

func TestAVoterSaysOnceThatItHasRecovered(t *testing.T) {
	recovered := func(l *Epochs) bool {
		_, at := find[Recovered](l.Step(node.Time{}, node.Tick{}))
		return at >= 0
	}
	config := Config{Installed: fileOf(1), Saved: []Record{{Document: []byte{1}, Recovery: recovery.Record{Witness: true, Slot: 1}}}}
	assert.False(t, recovered(start(t, config)), "its disk may be a snapshot")

	config.Checkpoint = &message.Checkpoint{Rosters: []roster.Fingerprint{1}, States: []*message.State{{}}}
	l := start(t, config)
	assert.True(t, recovered(l))
	assert.False(t, recovered(l))
}

// The successor is then the only file that an operator has to edit.
func TestEditsOfAPlannedFileApplyToTheRosterInForce(t *testing.T) {
	planned := fileOf(2)
	planned.NotBefore, planned.ReplaceAfter = 1000, time.Hour
	l := start(t, Config{Installed: planned, Saved: []Record{{Document: []byte{1}}}})
	assert.Equal(t, time.Hour, l.latest().ReplaceAfter)

	edited := *planned
	edited.ReplaceAfter = time.Minute
	l.Step(node.Time{}, Installed{File: &edited})
	assert.Equal(t, time.Minute, l.latest().ReplaceAfter)
	assert.Equal(t, []byte{1}, l.latest().Document)

	l.Step(node.Time{}, Installed{File: fileOf(1)})
	assert.Zero(t, l.latest().ReplaceAfter, "the change is withdrawn")
}

func TestAFileStillWaitsWhileSeatsMove(t *testing.T) {
	planned := fileOf(2)
	planned.NotBefore = 1000
	l := start(t, Config{Installed: planned, Saved: []Record{{Document: []byte{1}, Recovery: recovery.Record{Witness: true}}}})
	l.reseated = reseated(t, fileOf(1))
	l.Step(node.Time{}, Installed{File: planned})
	require.Equal(t, l.reseated, l.candidate().File)
	assert.Contains(t, l.Progress(node.Time{}).Planned, "version 2")
	assert.Empty(t, l.Progress(node.Time{}).Note)

	_, at := find[Changed](l.Step(node.Time{}, Installed{File: fileOf(2)}))
	assert.NotEqual(t, -1, at, "its addresses may differ")
	assert.Equal(t, "version 2 waits until seats have moved", l.Progress(node.Time{}).Note)
}

func reseated(t *testing.T, file *File) *File {
	t.Helper()
	next, err := file.Reseated(roster.Seating{Turn: 1, Voters: "0 1 2"})
	require.NoError(t, err)
	return next
}
