package sim

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

var upgradeSeeds = flag.Uint64("upgrade-seeds", 8, "how many seeds TestUpgradesAmidFaults plays")

const thisLevel, nextLevel = level.Oldest, level.Oldest + 1

// runRelease restarts a relay on the release that offers a level.
func (w *world) runRelease(r *relay, newest level.Level, span time.Duration) {
	w.logf("RELEASE %d at %v", newest, r)
	r.release.newest = newest
	w.stop(r, crash, span)
}

// roll restarts relays one at a time, and demands every slot's auction.
func (w *world) roll(newest level.Level, relays ...*relay) {
	for _, r := range relays {
		w.runRelease(r, newest, 100*ms)
		w.runFor(settleTime)
		w.holdSlots(1)
	}
}

func (w *world) requireLevel(t *testing.T, want level.Level) {
	t.Helper()
	for _, r := range w.list(memberOf(w.latestRoster().File)) {
		require.True(t, r.up(), "%v is down", r)
		require.Equal(t, want, r.process.node.Levels().InForce, "at %v", r)
		require.Equal(t, want, membership.LevelOn(r.disk.rosters), "on the disk of %v", r)
	}
}

func TestAnUpgradeAndTheWayBackSellEverySlot(t *testing.T) {
	w := movingCoopAt(t, thisLevel, 1, 3, 1, 1)
	w.roll(nextLevel, w.relays[1:]...)
	w.holdSlots(4)
	assert.Equal(t, "it rises once a higher one is offered by relay 0", w.relays[2].process.node.Levels().Note)
	w.roll(thisLevel, w.relays[1:]...)
	w.requireLevel(t, thisLevel)

	w.roll(nextLevel+1, w.relays[1:]...)
	w.roll(nextLevel, w.relays[0])
	w.holdSlots(8)
	w.requireLevel(t, nextLevel)
	assert.Equal(t, membership.Progress{Version: 1, Fingerprint: 1, From: w.latestRoster().From}, w.progress(0))
	assert.Equal(t, len(w.relays), w.counts["level: announced"])

	w.roll(thisLevel, w.relays[0])
	assert.False(t, w.relays[0].up(), "an earlier release started on a folder of a later level")
	w.roll(nextLevel+1, w.relays[0])
	w.holdSlots(16)
	w.requireLevel(t, nextLevel+1)
}

func TestAFollowerHoldsARiseBackUnlessItIsGone(t *testing.T) {
	w := movingCoopAt(t, thisLevel, 1, 3, 1, 1)
	w.roll(nextLevel, w.relays[:5]...)
	w.holdSlots(6)
	w.requireLevel(t, thisLevel)
	w.die(never, 5)
	w.holdSlots(10)
	require.Equal(t, nextLevel, w.latestRoster().Level)
	w.heal(everyone)
	w.passSlots(1)
	require.Greater(t, w.relays[5].process.startedAt, w.slotStart(w.latestRoster().From))
	require.False(t, w.relays[5].up(), "it came back on the old release, and must stop")
	w.roll(nextLevel, w.relays[5])
	w.requireLevel(t, nextLevel)
}

func TestALevelOutlastsMovesNewFilesAndLostDisks(t *testing.T) {
	w := movingCoopAt(t, thisLevel, 1, 3, 1, 1)
	w.roll(nextLevel, w.relays...)
	w.holdSlots(8)
	w.die(8*w.slotDuration, 0)
	w.passSlots(20)
	require.Equal(t, 3, w.moves())
	w.demandChange(w.writeRoster(w.members(), w.latestRoster().Listing()))
	w.rebuild(w.relays[2], ms)
	w.passSlots(2)
	w.holdSlots(1)
	w.requireLevel(t, nextLevel)
}

func TestAFailingDiskGetsNoNewFormat(t *testing.T) {
	w := movingCoopAt(t, thisLevel, 1, 3, 1, 1)
	w.roll(nextLevel, w.relays[1:]...)
	w.relays[1].disk.failing.causes++
	w.roll(nextLevel, w.relays[0])
	w.passSlots(8)
	assert.Equal(t, len(w.relays)-1, w.counts["level: announced"])
}

// The newcomer has the file that lists it, and never hears an answer that would tell it the level.
func TestAVoterThatDoesNotKnowTheLevelCastsNoVote(t *testing.T) {
	w := movingCoopAt(t, thisLevel, 1, 3, 1, 1)
	w.roll(nextLevel, w.relays...)
	w.holdSlots(8)
	w.demandChange(w.writeRoster(w.votersOnly(0, 2, 5), w.latestRoster().Listing()))
	newcomer := w.relays[5]
	w.net.weather = weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.InForce]()}}
	w.net.stormy.causes++
	w.stop(newcomer, wipe, ms)
	w.passSlots(2)
	w.demandAuction(only(w.relays[0], w.relays[2]), w.slotOnSale(w.now))
}

// TestUpgradesAmidFaults has relays go forward and back at random, while they fail and seats move.
func TestUpgradesAmidFaults(t *testing.T) {
	t.Parallel()
	for seed := range *upgradeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDice(seed)
			s := seatsShape(d)
			s.firstLevel = thisLevel
			w := newWorld(s, d, Trace{})
			end := w.slotStart(seatsSlots)
			for _, r := range w.relays {
				at := w.upTo(end / 3)
				for _, newest := range []level.Level{nextLevel, thisLevel, nextLevel}[:pick(d, 1, 1, 3)] {
					w.at(at, func() { w.runRelease(r, newest, w.upTo(200*ms)) })
					at += w.between(ms, end/4)
				}
			}
			w.play(func() {
				w.harmSeats()
				w.demandSeatsBack()
				for range settleSlots {
					if w.latestRoster().Level != nextLevel {
						w.passSlots(1)
					}
				}
				w.demandSeatsBack()
				w.requireLevel(t, nextLevel)
				w.demandService()
			})
			assert.Empty(t, w.violations)
		})
	}
}

func TestAMessageNeedsTheLevelOfWhatIsSetInIt(t *testing.T) {
	type kind struct {
		_ struct{} `level:"8"`
	}
	type item struct {
		Old int
		New int `level:"7"`
	}
	for want, inner := range map[level.Level]any{0: []item{{Old: 1}}, 7: []item{{}, {New: 1}}, 8: &kind{}} {
		assert.Equal(t, want, levelNeeded(reflect.ValueOf(&message.Under{Inner: inner})))
	}
}
