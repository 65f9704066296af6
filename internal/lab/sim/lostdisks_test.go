package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// sendBlock returns the code with which a signed block is refused, if it is.
func (w *world) sendBlock(signed *block, r *relay) auction.Code {
	d := w.deliver(signed, r, false)
	w.runWhile(func() bool { return d.answer == nil })
	return codeOf(*d.answer)
}

// askBack is sendBlock for a read-back.
func (w *world) askBack(b *bid, r *relay) auction.Code {
	var answer *host.Answer
	w.readBack(b, b.Rank.Builder, r, func(a host.Answer) { answer = &a })
	w.runWhile(func() bool { return answer == nil })
	return codeOf(*answer)
}

func codeOf(a host.Answer) auction.Code {
	if a.Refusal == nil {
		return ""
	}
	return a.Refusal.Code
}

func TestABidThatNeverExistedIsUnknown(t *testing.T) {
	tell(t, func(s story) {
		s.stop(s.voters(tokyo)[0], wipe, s.slotDuration/4)
		s.runUntil(s.slotStart(1))
		invented, asked := s.newBid(s.open(2), 1, 1), s.follower(euWest)
		s.runUntil(s.slotStart(2))
		signed := s.sign(invented)
		signed.unserved = true
		require.Equal(t, auction.UnknownBid, s.sendBlock(signed, asked))
		require.Equal(t, auction.UnknownBid, s.askBack(invented, asked))

		s.killAll(in(usEast, usWest))
		require.Equal(t, auction.Unavailable, s.sendBlock(signed, asked), "a dead voter may have it")
		require.Equal(t, auction.Unavailable, s.askBack(invented, asked))
	})
}

// The nearest quorum once denied a bid whose last copy had been on its way as every disk was wiped.
func TestAStrayCopyIsFound(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		for _, r := range s.relays {
			s.stop(r, wipe, s.upTo(20*ms))
		}
		s.runFor(settleTime)
		s.voters(tokyo)[0].disk.bids[b] = true
		require.Empty(t, s.askBack(b, s.follower(euWest)))
	})
}

// Voters that have lost their disks cannot know that nobody else has the payload.
func TestWipedVotersDoNotTellAProposerThatItsBidIsUnknown(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		for _, r := range s.relays {
			s.stop(r, wipe, 50*ms)
		}
		s.runFor(500 * ms)
		require.Equal(t, auction.Unavailable, s.sendBlock(s.sign(b), s.follower(tokyo)))
	})
}

// The nearest quorum once settled which slots were untouched, though a farther voter knew better.
func TestOneDistantVoterRemindsAQuorumOfASlot(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		witness := only(s.voters(tokyo)[0])
		s.blindToSlot(witness.others, 1, never)
		s.runFor(settleTime)
		s.refuses(s.follower(euWest), b.Key, auction.Unavailable)
	})
}

func TestBeaconNodesRemindAWipedNetworkOfASlot(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		for _, r := range s.relays {
			s.stop(r, wipe, ms)
			s.stepClock(r, -s.slotDuration, never)
		}
		s.runFor(settleTime)
		s.refuses(s.follower(euWest), b.Key, auction.Unavailable)
	})
}

// A quorum with no witness at all once took the slot for new.
func TestAQuorumThatForgotASlotDeniesNoneOfItsBids(t *testing.T) {
	tell(t, func(s story) {
		b, forgetful := s.save(s.open(1), 1, usEast), in(usWest, euWest, euNorth)
		s.partition(forgetful, never)
		s.blindToSlot(forgetful, 1, never)
		s.runFor(settleTime)
		s.refuses(s.follower(euWest), b.Key, auction.Unavailable)
		require.Equal(t, auction.Unavailable, s.askBack(b, s.follower(euWest)))
		require.Equal(t, auction.Unavailable, s.sendBlock(s.sign(b), s.follower(euWest)))
	})
}

// A holder that had dropped its copy was once sure that it never had one.
func TestACorruptCopyIsNoProofOfAbsence(t *testing.T) {
	tell(t, func(s story) {
		s.partition(in(euNorth, tokyo), s.slotDuration)
		b := s.save(s.open(1), 1, usEast)
		s.runUntil(s.slotStart(4))
		s.open(5)
		s.killAll(in(usEast, usWest))
		for _, r := range s.voters(euWest) {
			s.corrupt(r, 0)
		}
		s.runFor(settleTime)
		require.Equal(t, auction.Unavailable, s.askBack(b, s.follower(tokyo)))
	})
}

// Denials come one by one, so with unsound disks a copy may have moved between them.
func TestVotersThatDroppedTheirCopiesGiveAProposerNoDenial(t *testing.T) {
	tell(t, func(s story) {
		s.runUntil(s.slotStart(1))
		key := s.open(2)
		s.save(key, 1, usEast)
		invented := s.newBid(key, 2, 1)
		s.runUntil(s.slotStart(2))
		for _, r := range s.list(everyone) {
			s.corrupt(r, 0)
		}
		require.Equal(t, auction.UnknownBid, s.askBack(invented, s.follower(tokyo)), "every voter answers")
		require.Equal(t, auction.Unavailable, s.sendBlock(s.sign(invented), s.follower(tokyo)))
	})
}

func TestVotersThatMissedARecoveryProbeGiveAProposerNoDenial(t *testing.T) {
	tell(t, func(s story) {
		// The follower that is asked reaches everyone, but forwards only for its own region.
		asked, near := s.follower(tokyo), in(usEast, usWest, euWest)
		far := group(func(r *relay) bool { return !near(r) && r != asked })
		s.cut(near, far, never)
		s.cut(far, near, never)
		for _, r := range s.list(near) {
			s.stop(r, wipe, ms)
		}
		s.runUntil(s.slotStart(1))
		s.waive(s.voters(usEast)[0], far) // or they could have forgotten a roster, and would deny nothing
		s.runUntil(s.slotStart(3))
		invented := s.newBid(s.open(4), 1, 1)
		s.runUntil(s.slotStart(4))
		require.Equal(t, auction.UnknownBid, s.askBack(invented, asked), "every voter answers")
		s.sign(invented) // after two signatures, the checks expect no payload
		require.Equal(t, auction.Unavailable, s.sendBlock(s.sign(invented), asked))
	})
}

// changeBehind4 replaces relay 0 of a small co-op by relay 1 while relay 4 is cut off, and then lets that reach relay 2 alone.
func (w *world) changeBehind4() (first *membership.File) {
	const slots = 8
	first, missed := w.latestRoster().File, only(w.relays[4])
	w.partition(missed, slots*w.slotDuration)
	w.cut(missed, only(w.relays[0], w.relays[1]), never)
	w.installAt(w.successor(1, 2, 4), 0, 1, 2)
	w.passSlots(slots)
	return first
}

// servesFirstRoster reports whether a relay does so at any time in the next few slots.
func (w *world) servesFirstRoster(r *relay) (serves bool) {
	for at := time.Duration(0); at < 3*w.slotDuration; at += 10 * ms {
		w.after(at, func() {
			serves = serves || r.up() && w.progress(r.ID).Version == 1 && r.process.node.Ready(r.clocks()) == nil
		})
	}
	w.passSlots(4)
	return serves
}

// Wiped voters once revived the old roster first, and only later asked the voter that had left it behind.
func TestOneVoterInReachKeepsTheOldRosterFromReviving(t *testing.T) {
	w := smallCoop(t)
	w.changeBehind4()
	for range 5 {
		w.runFor(w.slotDuration - 100*ms)
		w.rebuild(w.relays[4], ms)
		w.rebuild(w.relays[2], ms)
		require.False(t, w.servesFirstRoster(w.relays[2]))
		require.EqualValues(t, 2, w.progress(2).Version)
	}
}

func TestAWipedVoterRevivesTheOldRosterOnlyIfTold(t *testing.T) {
	w := smallCoop(t)
	first, forgot := w.changeBehind4(), w.relays[2]
	w.partition(only(forgot, w.relays[4]), never)
	w.stop(forgot, wipe, ms)
	assert.False(t, w.servesFirstRoster(forgot))
	w.stop(forgot, powerLoss, ms)
	assert.False(t, w.servesFirstRoster(forgot), "the doubt must outlast a restart")
	w.install(first, forgot)
	assert.False(t, w.servesFirstRoster(forgot), "and the old file")
	assert.Contains(t, w.progress(forgot.ID).Note, "waits to hear from relay 0:")

	w.relays[4].process.step(node.Waived{Gone: []roster.RelayID{0}})
	assert.True(t, w.servesFirstRoster(forgot))
}

// Two folders from a backup once ran the old roster beside the new one, with both sides ready.
func TestFoldersRestoredAfterAChangeDoNotReviveTheOldRoster(t *testing.T) {
	for _, how := range []damage{rollBack, snapshot} {
		w := smallCoop(t)
		w.passSlots(2)
		first, restored := w.latestRoster().File, w.relays[2]
		backup := len(restored.disk.log)
		w.passSlots(3)
		w.changeBehind4()
		w.partition(only(restored, w.relays[4]), never)
		w.stopAndKeep(restored, how, backup, ms)
		restored.installed = first
		if how == rollBack {
			w.stopAndKeep(w.relays[4], how, backup, ms)
		}
		assert.False(t, w.servesFirstRoster(restored), how)
		assert.Contains(t, w.progress(restored.ID).Note, "waits to hear from relay 0:", how)
	}
}

// Relay 4 hears from relay 2 after the snapshot, but only under the first roster, and then misses the change to the third.
func TestWhatAVoterHeardUnderOneRosterUnmasksASnapshotUnderTheNext(t *testing.T) {
	w := smallCoop(t)
	w.repairs = true
	for _, r := range w.list((*relay).up) {
		r.process.startRepair()
	}
	w.passSlots(2)
	restored, missed := w.relays[2], w.relays[4]
	backup := len(restored.disk.log)
	w.passSlots(3)
	w.cut(only(restored), only(missed), 20*w.slotDuration)
	w.cut(only(missed), only(restored), 20*w.slotDuration)
	w.partition(only(missed), 8*w.slotDuration)
	w.installAt(w.successor(0, 2, 4), 0, 2, 4)
	w.passSlots(7)
	w.stop(restored, crash, 5*w.slotDuration)
	w.passSlots(4)
	require.EqualValues(t, 2, w.progress(4).Version)
	w.partition(only(missed), 9*w.slotDuration)
	w.installAt(w.successor(0, 2, 5), 0, 2, 5)
	w.passSlots(8)
	require.EqualValues(t, 3, w.progress(2).Version)
	w.partition(only(restored, missed), never)
	restored.installed = w.rosters.epochs[0].File
	w.stopAndKeep(restored, snapshot, backup, ms)
	w.passSlots(12)
	require.EqualValues(t, 2, w.progress(2).Version)
	assert.Contains(t, w.progress(2).Note, "waits to hear from relay 0:")
	assert.NotNil(t, missed.process.node.Ready(missed.clocks()))
}

func TestABareQuorumWithIntactDisksRestartsByItself(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		core := s.pickCore()
		s.killAll(core.others)
		for _, r := range s.list(core) {
			s.stop(r, powerLoss, 100*ms)
		}
		s.runUntil(s.slotStart(1))
		s.demandAuction(core, 2)
	})
}

func TestAQuorumThatGaveUpASlotSaysSo(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		for _, r := range s.relays {
			s.stop(r, powerLoss, s.slotStart(1)+100*ms-s.now)
		}
		s.runUntil(s.slotStart(1) + s.slotDuration/2)
		key, asked := s.open(2), s.follower(euWest)
		s.runFor(settleTime)
		b := s.newBid(key, 1, 1)
		s.offer(b, asked)
		s.runWhile(func() bool { return !b.acked() && b.refusal == nil })
		assert.ErrorContains(t, b.refusal, "too many relays restarted")
		assert.ErrorContains(t, s.header(asked, key).Refusal, "too many relays restarted")
		assert.ErrorContains(t, asked.process.node.Ready(asked.clocks()), "too many relays restarted")
		s.runUntil(s.slotStart(2))
		s.demandAuction(everyone, 3)
	})
}

// These disks are just as a power loss before the auction would have left them, which is why that costs the slot too.
func TestClocksRemindAWholeNetworkOfSnapshotsOfASlot(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		s.runUntil(s.slotStart(1))
		taken := map[*relay]int{}
		for _, r := range s.relays {
			taken[r] = len(r.disk.log)
		}
		b := s.save(s.open(2), 1, usEast)
		for _, r := range s.relays {
			s.stopAndKeep(r, snapshot, taken[r], ms)
		}
		s.runFor(settleTime)
		s.refuses(s.follower(euWest), b.Key, auction.Unavailable)
	})
}

func TestABareQuorumWithOneEmptyDiskWaitsForTheOperator(t *testing.T) {
	tell(t, func(s story) {
		s.save(s.open(1), 1, usEast)
		core := s.pickCore()
		voters := slices.DeleteFunc(s.named(s.roster.AllVoters()), core.others)
		s.killAll(core.others)
		s.waive(voters[1], core.others)
		s.stop(voters[0], wipe, 10*ms)
		s.passSlots(4)
		require.NotNil(t, voters[0].process.node.Ready(voters[0].clocks()), "a command binds no later run")
		s.waive(voters[1], core.others)
		s.passSlots(1)
		s.demandAuction(core, 6)
	})
}

func TestABlackoutCostsNoAuction(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		s.runUntil(s.slotStart(1) - 600*ms)
		for _, r := range s.relays {
			s.stop(r, crash, 200*ms)
		}
		s.runUntil(s.slotStart(1) + 300*ms)
		s.serves(s.follower(tokyo), b)
		s.delivers(s.follower(euWest), b, deliveryLimit)
	})
}

func TestAVoterThatHasJustRestartedMakesUpABareQuorum(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.killAll(in(usEast, usWest))
		s.runFor(settleTime)
		b := s.save(key, 1, euWest)
		for _, r := range s.voters(euWest) {
			s.stop(r, crash, 50*ms)
		}
		s.runUntil(s.slotStart(1))
		s.serves(s.follower(tokyo), b)
		s.delivers(s.follower(euNorth), b, deliveryLimit)
	})
}

// One voter of three once booted a minute ahead, and all refused for that minute.
func TestOneFastClockAtBootCostsNoOtherVoterASlot(t *testing.T) {
	for _, how := range []damage{powerLoss, wipe} {
		w := smallCoop(t)
		w.passSlots(1)
		w.stepClock(w.relays[2], time.Minute, 2*time.Second)
		for _, r := range w.named(w.roster.AllVoters()) {
			w.stop(r, how, ms)
		}
		w.passSlots(1)
		w.holdSlots(2)
	}
}

// With one voter of three down, the faster of the other two clocks once set the time.
func TestAClockThatStepsDoesNotWinATie(t *testing.T) {
	for _, by := range []time.Duration{time.Second, -time.Minute} {
		w := smallCoop(t)
		w.killAll(only(w.relays[4]))
		w.holdSlots(1)
		w.stepClock(w.relays[2], by, never)
		w.holdSlots(3)
	}
}

func TestOneMachineWithAFastClockAndFeedMovesNobodysWindow(t *testing.T) {
	w := smallCoop(t)
	w.passSlots(1)
	fast := w.relays[2]
	w.stepClock(fast, time.Minute, 2*time.Second)
	w.stop(fast, powerLoss, 0)
	w.runFor(ms)
	fast.tell(news{opened: w.newKey(w.slotOnSale(w.now + time.Minute))})
	w.passSlots(1)
	w.holdSlots(2)
}

// With all its voters wiped, the old roster once ran on beside the new one, and denied its bids.
func TestWipedVotersLearnOfAChangeFromAnyMember(t *testing.T) {
	w := smallCoop(t, 1)
	w.installAt(w.successor(1, 2, 4), 0, 1, 2, 4)
	w.passSlots(8)
	for _, r := range w.named(w.rosters.epochs[0].Members.AllVoters()) {
		w.rebuild(r, ms)
	}
	w.runFor(settleTime)
	assert.EqualValues(t, 2, w.progress(2).Version)
	assert.EqualValues(t, 2, w.progress(4).Version)
	w.consentIfAsked()
	w.passSlots(2)
	w.holdSlots(1)
}
