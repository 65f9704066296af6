package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var firstRoster, secondRoster = message.Link{Document: []byte{1}, Until: 10}, message.Link{Document: []byte{2}, Until: 20}

// startUnderThird starts relay 0 under version 3, in which relay 3 is a follower.
func startUnderThird(t *testing.T, untraced bool, former ...message.Link) *Epochs {
	t.Helper()
	third := fileOf(3)
	third.Keys[3], third.Names[3] = [32]byte{}, "dee"
	var err error
	third.Members, err = roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: 3}})
	require.NoError(t, err)
	saved := Record{Document: []byte{3}, From: 20, Former: former, Untraced: &untraced, Recovery: recovery.Record{Witness: true}}
	return start(t, Config{Installed: third, Saved: []Record{saved}})
}

// hear has a peer tell of a chain, of which it holds only the head.
func (l *Epochs) hear(head byte, from auction.Slot, partial bool, former ...message.Link) []host.Effect {
	return l.Step(l.now, node.Received{From: 1, Message: &message.InForce{
		Chain: append(former, message.Link{Document: []byte{head}, Until: Undecided}), Partial: partial,
		Held: []message.Epoch{{Roster: roster.Fingerprint(head), From: from, After: roster.Fingerprint(head - 1)}},
	}})
}

func chainOf(first, head byte) (c chain) {
	c.links = []Link{{fileOf(first), Undecided}}
	for version := first + 1; version <= head; version++ {
		c = c.extended(fileOf(version), auction.Slot(version))
	}
	return c
}

func TestChainsMergeFromTheLaterStartToTheLaterHead(t *testing.T) {
	var spans [][2]byte
	for head := byte(1); head <= 5; head++ {
		for first := byte(1); first <= head; first++ {
			spans = append(spans, [2]byte{first, head})
		}
	}
	for _, a := range spans {
		for _, b := range spans {
			ours, theirs := chainOf(a[0], a[1]), chainOf(b[0], b[1])
			require.Equal(t, chainOf(max(a[0], b[0]), max(a[1], b[1])), ours.merged(theirs), "%v and %v", a, b)
			ours.partial = true
			require.Equal(t, a[1] > b[1], ours.merged(theirs).partial)
			require.Equal(t, theirs.merged(ours), ours.merged(theirs))
		}
	}
}

func TestOnlyAWholeChainSaysWhatIsDrained(t *testing.T) {
	l := startUnderThird(t, true)
	assert.True(t, l.mayLack(l.list[0], 5))
	l.hear(3, 20, true, firstRoster)
	l.answer(reviewAsked, true)
	assert.Equal(t, []message.Link{firstRoster}, writeLinks(l.list[0].Former))
	require.True(t, l.list[0].Untraced)

	l.hear(3, 20, false, firstRoster, secondRoster)
	l.hear(3, 20, true)
	assert.EqualValues(t, 1, l.chain.start())
	assert.False(t, l.list[0].Untraced)

	l.hear(3, 20, false, secondRoster)
	l.hear(3, 20, false, firstRoster, secondRoster)
	assert.EqualValues(t, 2, l.chain.start())
}

func TestARelayTellsAfterARestartThatARosterIsDrained(t *testing.T) {
	effects := startUnderThird(t, false).Step(node.Time{}, node.Received{From: 1, Message: &message.WhichRoster{Start: 2}})
	send, _ := find[host.Send](effects)
	require.IsType(t, &message.InForce{}, send.Message)
	assert.Equal(t, []message.Link{{Document: []byte{3}, Until: Undecided}}, send.Message.(*message.InForce).Chain)
	assert.False(t, send.Message.(*message.InForce).Partial)
}

func TestAChainThatIsPartialEverywhereWaitsForAnOperator(t *testing.T) {
	l := startUnderThird(t, true)
	for l.now.Mono < time.Minute {
		l.hear(3, 20, true, secondRoster)
		l.Step(node.Time{Mono: l.now.Mono + inquiryInterval}, node.Tick{})
	}
	require.True(t, l.list[0].Untraced)
	assert.Contains(t, l.Progress(l.now).Note, "tollgate recover --lost-disks")

	for _, gone := range [][]string{{"bo"}, nil} {
		waiver, err := l.Waiver(gone)
		require.NoError(t, err)
		l.Step(l.now, waiver)
		assert.Equal(t, gone != nil, l.list[0].Untraced)
	}
	assert.EqualValues(t, 2, l.chain.start())
}

// Seats may have moved before the file took over, and the stand-in have the last copies.
func TestAnEarlierReleaseThatMissedTheAgreementLeavesAPartialChain(t *testing.T) {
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
	l.hear(1, 0, false)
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

// Version 2 follows the first file however its seats have moved, so a fence that named it would pass for the next link.
func TestAFenceAcrossMissedRostersAddsNoLink(t *testing.T) {
	seating := reseated(t, fileOf(1))
	config := Config{Installed: fileOf(2), Saved: []Record{{Document: []byte{1}}}}
	teller := start(t, config)
	teller.Step(node.Time{}, node.Received{From: 1, Message: &message.InForce{
		Chain: writeLinks([]Link{{seating, 20}, {fileOf(2), Undecided}}), Held: []message.Epoch{{Roster: 2, From: 20, After: seating.Fingerprint}},
	}})
	require.EqualValues(t, 20, teller.list[0].Paxos.Fence())

	l := start(t, config)
	l.Step(node.Time{}, node.Received{From: 1, Message: &message.Under{Level: level.Oldest, Roster: 1, Inner: &message.Prepare{Paxos: teller.list[0].Paxos}}})
	assert.EqualValues(t, 20, l.list[0].Paxos.Fence())
	assert.EqualValues(t, 1, l.chain.head().Fingerprint)
}

func TestAChainWithARivalIsReportedAndNotTaken(t *testing.T) {
	ours := fileOf(1)
	ours.Fingerprint = 9
	l := start(t, Config{Installed: ours})
	l.hear(2, 10, false, firstRoster)
	assert.Len(t, l.List(), 1)
	assert.EqualValues(t, 1, l.stranger)
}

// FuzzAPeersChain holds every answer against the assertions, and what it leaves against a restart.
func FuzzAPeersChain(f *testing.F) {
	f.Add([]byte{1, 2}, []byte{1, 2}, []byte{4, 5}, []byte{5}, false)
	f.Add([]byte{3, 3, 1}, []byte{3, 1, 9}, []byte{2}, []byte{2}, true)
	f.Fuzz(func(t *testing.T, links, held, laterLinks, laterHeld []byte, partial bool) {
		l := start(t, Config{Installed: fileOf(2)})
		for _, told := range [][2][]byte{{links, held}, {laterLinks, laterHeld}} {
			answer := &message.InForce{Partial: partial}
			for _, version := range told[0] {
				answer.Chain = append(answer.Chain, message.Link{Document: []byte{max(version, 1)}})
			}
			for i, version := range told[1] {
				answer.Held = append(answer.Held, message.Epoch{Roster: roster.Fingerprint(version), From: auction.Slot(i), After: roster.Fingerprint(i)})
			}
			if save, at := find[Save](l.Step(l.now, node.Received{From: 1, Message: answer})); at >= 0 {
				require.Equal(t, l.held(), start(t, Config{Installed: fileOf(2), Saved: save.Records}).held())
				l.Step(l.now, Saved{Synced: true})
			}
			partial = false
		}
	})
}
