package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var firstRoster, secondRoster = FormerRecord{Document: []byte{1}, Until: 10}, FormerRecord{Document: []byte{2}, Until: 20}

// startUnderThird starts relay 0 under version 3, in which relay 3 is a follower.
func startUnderThird(t *testing.T, untraced bool, former ...FormerRecord) *Epochs {
	t.Helper()
	third := fileOf(3)
	third.Keys[3], third.Names[3] = [32]byte{}, "dee"
	var err error
	third.Members, err = roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: 3}})
	require.NoError(t, err)
	saved := Record{Document: []byte{3}, From: 20, Former: former, Untraced: &untraced, Recovery: recovery.Record{Witness: true}}
	return start(t, Config{Installed: third, Saved: []Record{saved}})
}

func (l *Epochs) hear(from roster.RelayID, untraced bool, former ...FormerRecord) {
	l.Step(l.now, node.Received{From: from, Message: &message.InForce{Past: &message.Past{Roster: 3, Former: former, Untraced: untraced}}})
}

func TestOnlyATracedPastReplacesAnotherAndOnlyALongerOne(t *testing.T) {
	l := startUnderThird(t, true)
	assert.True(t, l.mayLack(l.list[0], 5))
	l.hear(1, true, firstRoster)
	l.answer(reviewAsked, true)
	assert.Equal(t, []FormerRecord{firstRoster}, l.list[0].formerRecords())
	require.True(t, l.list[0].Untraced)

	l.hear(1, false, firstRoster, secondRoster)
	l.hear(2, true)
	assert.Len(t, l.list[0].Former, 2)
	assert.False(t, l.list[0].Untraced)

	l.hear(1, false, secondRoster)
	l.hear(2, false, firstRoster, secondRoster)
	assert.Equal(t, []FormerRecord{secondRoster}, l.list[0].formerRecords())
}

func TestARelayTellsAfterARestartThatARosterIsDrained(t *testing.T) {
	effects := startUnderThird(t, false).Step(node.Time{}, node.Received{From: 1, Message: &message.WhichRoster{Past: &message.PastQuery{Roster: 3, Former: 1}}})
	send, _ := find[host.Send](effects)
	require.IsType(t, &message.InForce{}, send.Message)
	assert.Equal(t, &message.Past{Roster: 3}, send.Message.(*message.InForce).Past)
}

func TestAPastThatNobodyHasTracedWaitsForEveryMemberOrAnOperator(t *testing.T) {
	for _, followerAnswers := range []bool{true, false} {
		l := startUnderThird(t, true)
		pass := func(span time.Duration) {
			for end := l.now.Mono + span; l.now.Mono < end; {
				l.hear(1, true)
				l.hear(2, true, secondRoster)
				l.Step(node.Time{Mono: l.now.Mono + inquiryInterval}, node.Tick{})
			}
		}
		pass(time.Minute)
		require.True(t, l.list[0].Untraced)
		assert.Contains(t, l.Progress(l.now).Note, "only dee can tell")

		if followerAnswers {
			l.hear(3, true)
		} else {
			waiver, err := l.Waiver([]string{"dee"})
			require.NoError(t, err)
			l.Step(l.now, waiver)
		}
		pass(time.Second)
		assert.False(t, l.list[0].Untraced)
		assert.Equal(t, []FormerRecord{secondRoster}, l.list[0].formerRecords())
	}
}

// Seats may have moved before the file took over, and the stand-in have the last copies.
func TestARelayThatMissedTheAgreementHasNotTracedThePast(t *testing.T) {
	for accepted, untraced := range map[roster.Fingerprint]bool{0: true, 2: false} {
		first := Record{Document: []byte{1}, Paxos: paxos.State{Accepted: paxos.Handover{To: accepted}}}
		l := start(t, Config{Installed: fileOf(2), Saved: []Record{first, {Document: []byte{2}, From: 10}}})
		l.oldest = 20
		save, _ := find[Save](l.Step(node.Time{}, node.Tick{}))
		require.Len(t, save.Records, 1)
		assert.Equal(t, untraced, start(t, Config{Installed: fileOf(2), Saved: save.Records}).list[0].Untraced)
	}
}

func TestARebootedRelayTakesNoRetiredRosterBackFromAStalePeer(t *testing.T) {
	l := startUnderThird(t, false)
	l.Step(node.Time{}, node.Received{From: 1, Message: &message.InForce{Rosters: []message.Epoch{{Document: []byte{1}}}}})
	assert.Len(t, l.List(), 1)
}

func TestARosterThatMayNotHaveReplacedTheOneInHandIsAfterAGap(t *testing.T) {
	afterGap := func(accepted roster.Fingerprint, next byte) bool {
		first := Record{Document: []byte{1}, Paxos: paxos.State{Accepted: paxos.Handover{To: accepted}}}
		return start(t, Config{Installed: fileOf(next), Saved: []Record{first, {Document: []byte{next}, From: 10}}}).List()[1].AfterGap
	}
	assert.False(t, afterGap(2, 2))
	assert.True(t, afterGap(0, 2), "seats may have moved")
	assert.True(t, afterGap(2, 3))
}

// The relays that saw the agreement may all be down by the takeover.
func TestWordOfARosterSaysWhichOneItReplaced(t *testing.T) {
	first := Record{Document: []byte{1}, Paxos: paxos.State{Accepted: paxos.Handover{To: 2}}}
	teller := start(t, Config{Installed: fileOf(2), Saved: []Record{first, {Document: []byte{2}, From: 10}}})
	send, _ := find[host.Send](teller.Step(node.Time{}, node.Received{From: 1, Message: &message.WhichRoster{}}))

	l := start(t, Config{Installed: fileOf(1), Saved: []Record{{Document: []byte{1}}}})
	save, _ := find[Save](l.Step(node.Time{}, node.Received{From: 1, Message: send.Message}))
	l = start(t, Config{Installed: fileOf(2), Saved: save.Records})
	l.oldest = 20
	l.retire()
	require.Len(t, l.list, 1)
	assert.False(t, l.list[0].Untraced)
}
