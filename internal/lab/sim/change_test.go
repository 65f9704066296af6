package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// smallCoop is three regions of one voter, relays 0, 2 and 4, each with a spare machine.
// Any of the spares can be followers from the start.
func smallCoop(t *testing.T, followers ...roster.RelayID) *world {
	t.Helper()
	return coopOf(t, []roster.RelayID{0, 2, 4}, followers...)
}

// coopOf has a region of two relays for each voter.
func coopOf(t *testing.T, voters []roster.RelayID, followers ...roster.RelayID) *world {
	t.Helper()
	sideBySide(t)
	s := shape{slotDuration: 2 * time.Second, linkPercent: 50}
	for site := range voters {
		s.regions = append(s.regions, region{site: site, voters: 1, followers: 1})
	}
	w := newWorld(s, newDice(1), Trace{})
	w.rosters = rosters{changing: true}
	w.found(append(w.votersOnly(voters...), w.followersOnly(followers...)...))
	w.startAll()
	w.runUntil(0)
	t.Cleanup(func() { w.reportViolations(t) })
	return w
}

func (w *world) votersOnly(ids ...roster.RelayID) (members []roster.Member) {
	for _, r := range w.named(ids) {
		members = append(members, roster.Member{ID: r.ID, Region: r.Region, Voter: true})
	}
	return members
}

func (w *world) followersOnly(ids ...roster.RelayID) []roster.Member {
	members := w.votersOnly(ids...)
	for i := range members {
		members[i].Voter = false
	}
	return members
}

func (w *world) successor(voters ...roster.RelayID) *membership.File {
	return w.writeRoster(w.votersOnly(voters...), w.latestRoster().File)
}

// holdSlots demands each of the next auctions of the relays that serve it and are up.
func (w *world) holdSlots(count int) {
	for range count {
		slot := w.slotOnSale(w.now + w.slotDuration/10)
		w.runUntil(max(w.now, w.slotStart(slot-1)))
		w.demandAuction(func(r *relay) bool { return r.up() && memberOf(w.rosterOf(slot).File)(r) }, slot)
		w.runUntil(w.slotStart(slot) + w.slotDuration/2)
	}
}

// passSlots lets auctions open with no bids.
func (w *world) passSlots(count int) {
	for range count {
		slot := w.slotOnSale(w.now)
		w.open(slot)
		w.runUntil(w.slotStart(slot))
	}
}

func (w *world) progress(id roster.RelayID) membership.Progress {
	r := w.relays[id]
	return r.process.node.Progress(r.clocks())
}

func TestRivalsWaitUntilTheOperatorsAgree(t *testing.T) {
	w := smallCoop(t)
	first, second := w.successor(0, 2, 5), w.successor(0, 3, 4)
	w.installAt(first, 0, 5)
	w.installAt(second, 3, 4)
	w.holdSlots(6)
	require.Len(t, w.rosters.epochs, 1)
	assert.Contains(t, w.progress(0).Note, "waits for a quorum of the present voters")

	w.installAt(first, 2)
	w.holdSlots(9)
	assert.Equal(t, membership.Progress{Version: 2, Fingerprint: first.Fingerprint, From: w.latestRoster().From}, w.progress(5))
	assert.Contains(t, w.progress(4).Note, "not in version 2")
}

func TestASuccessorThatCannotRunIsNeverPromised(t *testing.T) {
	w := smallCoop(t)
	founding := w.latestRoster().File
	next := w.successor(0, 2, 5)
	w.killAll(only(w.relays[2]))
	w.installAt(next, 0, 4)
	w.holdSlots(6)
	require.Len(t, w.rosters.epochs, 1)
	assert.Contains(t, w.progress(0).Note, "waits for a quorum of its own voters")

	w.installAt(founding, 0, 4)
	assert.Empty(t, w.progress(0).Note)
}

func TestAnEditedFirstRosterIsIgnored(t *testing.T) {
	w := smallCoop(t)
	w.holdSlots(1)
	w.installAt(w.writeRoster(w.votersOnly(0, 3, 5), nil), 0)
	w.stop(w.relays[0], crash, ms)
	w.passSlots(2)
	w.holdSlots(1)
	assert.Contains(t, w.progress(0).Note, "is ignored")
}

func TestAQuorumThatForgotTheChangeWaitsUntilLinksHeal(t *testing.T) {
	w := smallCoop(t)
	missed, forgot := w.relays[4], w.relays[2]
	w.partition(only(missed), 8*w.slotDuration)
	w.installAt(w.successor(0, 2, 5), 0, 2, 5)
	w.passSlots(8)
	require.Len(t, w.rosters.epochs, 2)

	w.partition(only(missed, forgot), 3*w.slotDuration)
	w.rebuild(forgot, ms)
	w.passSlots(3)
	require.EqualValues(t, 1, w.progress(forgot.ID).Version)
	require.NotNil(t, forgot.process.node.Ready(forgot.clocks()))
	require.Contains(t, w.progress(forgot.ID).Note, "waits to hear from relay 0:")

	w.passSlots(10)
	assert.EqualValues(t, 2, w.progress(forgot.ID).Version)
	assert.NotNil(t, missed.process.node.Ready(missed.clocks()))
	w.holdSlots(1)
}

func TestTheOldFileUnsticksAChangeThatOnlyALeaverRemembers(t *testing.T) {
	w := smallCoop(t)
	founding, next := w.latestRoster().File, w.successor(0, 2, 5)
	w.passSlots(1)
	w.installAt(next, 0, 2)
	w.stop(w.relays[0], wipe, ms)
	w.stop(w.relays[2], wipe, ms)
	w.installAt(next, 5)
	w.passSlots(6)
	require.Contains(t, w.progress(0).Note, "waits for word")

	w.installAt(founding, 0, 2)
	w.passSlots(1)
	w.consentIfAsked()
	w.passSlots(2)
	w.holdSlots(1)
	w.installAt(next, 0, 2)
	w.holdSlots(9)
	w.demandInForce(next)
}

func TestRelaysReportARivalRosterInForce(t *testing.T) {
	w := smallCoop(t)
	w.passSlots(1)
	w.stop(w.relays[4], wipe, ms)
	w.relays[4].installed = w.writeRoster(w.votersOnly(0, 2, 4), nil)
	w.passSlots(10)
	for range 8 {
		w.runFor(300 * ms)
		assert.Contains(t, w.progress(0).Note, "another relay runs roster")
	}
	require.Len(t, w.violations, 1)
	require.Equal(t, OneRoster, w.violations[0].Property)
	w.violations = nil
}
