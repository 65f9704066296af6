package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

const (
	slotDuration = 12 * time.Second
	onSale       = auction.Slot(10)
	startedAt    = time.Hour
)

var (
	intact = Record{Witness: true, Slot: onSale}
	copied = Record{Slot: onSale - 3}
)

// voter is the first of five, one a region. It starts while slot 10 is on sale, and its disk syncs at once.
type voter struct {
	*Recovery
	now, wall time.Duration
	disk      Record
}

func (*voter) Slots() (oldest, newest auction.Slot) { return onSale - 2, onSale }
func (*voter) NewProbe() message.Message            { return &message.Pull{} }
func (*voter) Recovered()                           {}

func start(disk Record) *voter {
	v := &voter{now: startedAt, wall: time.Duration(onSale-1) * slotDuration, disk: disk}
	v.Recovery = New(host.New(rostertest.Voters(1, 1, 1, 1, 1), 0, slotDuration, 1, v.now), v, disk, nil, 0)
	v.FoundBy = NoFloor
	return v
}

func (v *voter) step(event func()) {
	v.host.Begin(v.now, v.wall, v.wall)
	event()
	for _, effect := range v.host.Finish(nil) {
		if save, ok := effect.(Save); ok {
			v.disk = save.Record
			v.Saved(save.Record)
		}
	}
}

func (v *voter) wait(span time.Duration) {
	v.now += span
	v.step(v.Tick)
}

// hear gives the voter replies from witnesses that vouch for every slot, unless edited.
func (v *voter) hear(edit func(*message.State), peers ...roster.RelayID) {
	for _, peer := range peers {
		state := &message.State{Asked: message.Stamp{At: v.now}, Recovery: message.Recovery{Witness: true, Newest: onSale, OnSale: onSale}}
		if edit != nil {
			edit(state)
		}
		v.step(func() { v.Heard(peer, state) })
	}
}

func recovering(s *message.State) { s.VouchesFrom, s.Recovery.Witness = NoFloor, false }

func TestAWitnessNeedsOnlyAQuorumOfWitnesses(t *testing.T) {
	v := start(intact)
	v.hear(nil, 1)
	v.hear(recovering, 2)
	v.wait(probePatience)
	require.Equal(t, NoFloor, v.Floor())
	assert.Empty(t, v.WaitsFor())

	v.hear(func(s *message.State) { s.VouchesFrom = NoFloor }, 2)
	require.Equal(t, NoFloor, v.Floor(), "the others may yet reply")
	v.wait(probePatience)
	assert.Equal(t, onSale+1, v.Floor())
}

func TestACopyNeedsEveryVoter(t *testing.T) {
	v := start(copied)
	v.hear(recovering, 1, 2, 3)
	v.wait(time.Hour)
	require.Equal(t, NoFloor, v.Floor())
	assert.Equal(t, []roster.RelayID{4}, v.WaitsFor())
	assert.Equal(t, copied, v.disk)

	v.hear(func(s *message.State) { recovering(s); s.Recovery.Newest = onSale + 5 }, 4)
	assert.Equal(t, onSale+6, v.Floor(), "one voter's memory is proof")
	assert.False(t, v.disk.Witness, "the chain has yet to reach that floor")
}

func TestAQuorumVouchesForACopyOnceItsVotesHaveExpired(t *testing.T) {
	v := start(copied)
	v.hear(nil, 1, 2, 3)
	require.False(t, v.MayVote(onSale))
	v.wait(host.VoteExpiry)
	v.hear(nil, 1, 2)
	require.False(t, v.MayVote(onSale), "it is no part of that quorum")
	v.hear(nil, 3)
	assert.True(t, v.MayVote(onSale))
	assert.False(t, v.MayVote(onSale+1), "that slot is not on disk")
	assert.True(t, v.disk.Witness)
}

func TestOnlyAWitnessResumesItsCheckpoint(t *testing.T) {
	for _, disk := range []Record{intact, copied} {
		v := start(disk)
		v.step(func() { v.Resume(1) })
		assert.Equal(t, disk.Witness, v.MayVote(onSale))
		v.hear(nil, 1, 2, 3, 4)
		assert.Equal(t, disk.Witness, v.MayVote(onSale))
	}
}

func TestAVoterThatLostOnlyItsBidsNeedsAQuorumWithoutIt(t *testing.T) {
	v := start(Record{Slot: onSale, LostBids: true})
	v.wait(host.VoteExpiry)
	v.hear(recovering, 1, 2, 3, 4)
	require.Equal(t, NoFloor, v.Floor())
	v.hear(nil, 1, 2, 3)
	assert.True(t, v.MayVote(onSale))
	assert.False(t, v.disk.LostBids)
}

func TestOnePeerThatRemembersALaterSlotUnmasksASnapshot(t *testing.T) {
	snapshot := Record{Witness: true, Slot: onSale - 3}
	v := start(snapshot)
	v.hear(nil, 1, 2)
	v.hear(func(s *message.State) { s.Recovery.YouSaved = onSale - 2 }, 3)
	v.wait(probePatience)
	assert.Equal(t, []roster.RelayID{4}, v.WaitsFor())
	assert.Equal(t, snapshot, v.disk, "a later run must be found out too")
	v.hear(nil, 4)
	assert.Equal(t, onSale+1, v.Floor())
}

func TestAVoterRemembersItsPeersSlotsAcrossARestart(t *testing.T) {
	v := start(copied)
	v.hear(func(s *message.State) { s.Recovery.Saved = onSale }, 1, 2, 3, 4)
	assert.Equal(t, onSale, start(v.disk).Report(3).YouSaved)
}

func TestOneClockSetsNoFloor(t *testing.T) {
	fast := func(s *message.State) { s.Recovery.OnSale = onSale + 5 }
	for name, c := range map[string]struct {
		own   bool
		peers int
		floor auction.Slot
	}{
		"its own":           {own: true, floor: onSale + 1},
		"two of the others": {peers: 2, floor: onSale + 1},
		"its own and one":   {own: true, peers: 1, floor: onSale + 6},
		"most":              {peers: 3, floor: onSale + 6},
	} {
		v, peers := start(Record{}), []roster.RelayID{1, 2, 3, 4}
		if c.own {
			v.wall += 5 * slotDuration
		}
		v.hear(fast, peers[:c.peers]...)
		v.hear(nil, peers[c.peers:]...)
		assert.Equal(t, c.floor, v.Floor(), name)
	}
}

func TestAWaiverBindsOnlyTheRunsThatHadBegun(t *testing.T) {
	waived := func(ago time.Duration) func(*message.State) {
		return func(s *message.State) {
			recovering(s)
			s.Recovery.Waived, s.Recovery.Gone = &ago, []roster.RelayID{3, 4}
		}
	}
	v := start(copied)
	v.wait(time.Second)
	v.hear(waived(2*time.Second), 1, 2)
	require.Equal(t, NoFloor, v.Floor())
	v.hear(waived(time.Second/2), 1)
	assert.Equal(t, onSale+1, v.Floor())
	assert.False(t, v.KeptAll(onSale+1), "a voter that is gone may have had a bid")
}

func TestAQuorumThatLostItsDisksNeedsConsentIfTheNetworkHasRun(t *testing.T) {
	for youSaved, waits := range map[auction.Slot]bool{0: false, onSale: true} {
		v := start(Record{})
		v.hear(recovering, 1, 2)
		v.hear(func(s *message.State) { s.Recovery.YouSaved = youSaved }, 3, 4)
		require.Equal(t, waits, v.NeedsConsent())
		require.Equal(t, waits, v.Floor() == NoFloor)
		v.step(func() { v.Waive(nil) })
		v.wait(time.Millisecond)
		assert.Equal(t, onSale+1, v.Floor())
	}
}

// Voters that have all dropped a candidate, and take it up again, have lost no disk. Their marks are of other rosters.
func TestVotersThatAreAllRestoredNeedConsent(t *testing.T) {
	for saved, waits := range map[auction.Slot]bool{copied.Slot: true, 0: false} {
		v := start(Record{Slot: saved})
		v.hear(func(s *message.State) { recovering(s); s.Recovery.Saved, s.Recovery.YouSaved = saved, copied.Slot }, 1, 2, 3, 4)
		assert.Equal(t, waits, v.NeedsConsent())
	}
}

func TestAVoterThatStartsAfreshWithOthersNeedsNoConsentOfItsOwn(t *testing.T) {
	first, late := start(copied), start(copied)
	first.hear(recovering, 1, 2, 3, 4)
	report := first.Report(1)
	require.True(t, report.Witness)
	report.YouSaved = copied.Slot
	late.hear(func(s *message.State) { s.Recovery = report }, 1)
	late.hear(recovering, 2, 3, 4)
	assert.Equal(t, onSale+1, late.Floor())
}

func TestAnEarlierWaiverDoesNotHideConsent(t *testing.T) {
	v := start(intact)
	v.step(func() { v.Waive([]roster.RelayID{4}) })
	v.wait(time.Hour)
	v.step(func() { v.Waive(nil) })
	report := v.Report(1)
	assert.NotNil(t, report.Waived)
	assert.Empty(t, report.Gone)
}

// A new id under an old name may be another machine, beside which the old one runs on.
func TestANewKeyTakesTheOldOnesMarkOnlyIfItHasNone(t *testing.T) {
	marks := NewMarks()
	marks.raise(1, onSale, false)
	marks.raise(2, onSale-3, false)
	marks.Rekey(1, 2)
	marks.Rekey(1, 3)
	assert.Equal(t, []auction.Slot{0, onSale, onSale - 3, onSale, 0}, marks.Onto(rostertest.Voters(1, 1, 1, 1, 1), Record{}).Peers)
}

func TestAnOldKeysMarkUnmasksOnlyAFolderThatHasHadAnother(t *testing.T) {
	members := rostertest.Voters(1, 1, 1, 1, 1)
	heard := NewMarks()
	heard.raise(9, onSale+3, false)
	heard.Rekey(9, 1)
	report := start(heard.Onto(members, intact)).Report(1) // of a peer that has restarted since
	for _, rekeyed := range []bool{false, true} {
		v := start(Record{Witness: true, Slot: onSale, Rekeyed: rekeyed})
		v.hear(func(s *message.State) { s.Recovery = report }, 1)
		assert.Equal(t, !rekeyed, v.MayBePutBack(), "it is still a witness")
	}

	heard.raise(1, onSale+4, false)
	assert.Empty(t, heard.Onto(members, intact).Inherited, "the new key has spoken for itself")
}

func TestAWaiverCannotStandInForAQuorum(t *testing.T) {
	v := start(copied)
	v.step(func() { v.Waive([]roster.RelayID{2, 3, 4}) })
	v.hear(recovering, 1)
	assert.Equal(t, NoFloor, v.Floor())
}

func TestARosterThatHadNotTakenOverHasNoPast(t *testing.T) {
	v := start(Record{})
	v.step(func() { v.NotInForceAt(startedAt - time.Millisecond) })
	require.Equal(t, NoFloor, v.Floor())
	v.wait(time.Second)
	v.hear(func(s *message.State) { recovering(s); s.Recovery.NotInForce = new(time.Second / 2) }, 1)
	assert.True(t, v.MayVote(onSale))
}

func TestAClockThatIsPutRightCorrectsItsFirstAnswer(t *testing.T) {
	v := start(copied)
	v.hear(recovering, 1, 2, 3)
	v.wall += 3 * slotDuration
	v.hear(func(s *message.State) { recovering(s); s.Recovery.OnSale = onSale + 3 }, 1)
	v.step(func() { v.Waive([]roster.RelayID{4}) })
	v.wait(time.Millisecond)
	assert.Equal(t, onSale+3, v.Floor(), "only one of those slots can have gone on sale since the start")
}

func TestEmptyDisksFoundANetworkOnlyInTimeByMostClocks(t *testing.T) {
	for peersSay, founds := range map[auction.Slot]bool{onSale: true, onSale + 1: false} {
		v := start(Record{})
		v.FoundBy = onSale + 1
		v.hear(func(s *message.State) { recovering(s); s.Recovery.OnSale = peersSay }, 1, 2, 3, 4)
		assert.Equal(t, founds, v.Floor() != NoFloor)
		assert.Equal(t, !founds, v.NeedsConsent())
	}
}
