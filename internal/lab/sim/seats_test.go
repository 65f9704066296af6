package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// movingCoop has like regions, and has run for long enough that any of its relays could take a seat.
func movingCoop(t *testing.T, seed uint64, regions, voters, followers int) *world {
	t.Helper()
	return movingCoopAt(t, level.Newest, seed, regions, voters, followers)
}

func movingCoopAt(t *testing.T, first level.Level, seed uint64, regions, voters, followers int) *world {
	t.Helper()
	t.Parallel()
	s := shape{firstLevel: first, slotDuration: 3 * time.Second, linkPercent: 100, repairs: true, replaceAfter: 4 * time.Second}
	for site := range regions {
		s.regions = append(s.regions, region{site: site, voters: voters, followers: followers})
	}
	w := newWorld(s, newDice(seed), Trace{})
	w.startWithMovingSeats()
	w.runUntil(0)
	w.holdSlots(2)
	t.Cleanup(func() { w.reportViolations(t) })
	return w
}

func (w *world) reportViolations(t *testing.T) {
	t.Helper()
	for _, v := range w.violations {
		t.Errorf("VIOLATION of %v", v)
	}
}

func (w *world) moves() int { return int(w.latestRoster().Seating.Turn) }

// die stops relays for a span, and gives the others the second in which to notice that P5 allows.
func (w *world) die(span time.Duration, ids ...roster.RelayID) {
	for _, r := range w.named(ids) {
		w.stop(r, powerLoss, span)
	}
	w.runFor(settleTime)
}

func TestTenOfFifteenRelaysDieInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := movingCoop(t, seed, 5, 3, 0)
			for _, r := range shuffled(w.dice, w.relays) {
				if len(w.list(func(other *relay) bool { return other.up() && other.Region == r.Region })) > 1 {
					w.die(never, r.ID)
					w.holdSlots(6)
				}
			}
			w.holdSlots(4)
			require.Equal(t, w.list((*relay).up), w.named(w.roster.AllVoters()))
			for _, b := range w.ledger.acked {
				require.Empty(t, w.askBack(b, pick(w.dice, w.list((*relay).up)...)), b)
			}
		})
	}
}

func TestAFollowerStandsInUntilTheVoterReturns(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	w.die(10*w.slotDuration, 0)
	w.holdSlots(1)
	assert.Equal(t, "no word from relay 0: a voter loses its seat after 4s", w.progress(2).Note)
	w.holdSlots(7)
	require.Equal(t, []roster.RelayID{1, 2, 4}, w.roster.AllVoters())
	assert.Equal(t, "unseated after 4s of silence: relay 0; standing in: relay 1", w.progress(5).Seats)
	assert.Empty(t, w.progress(5).Note)

	w.passSlots(4)
	w.holdSlots(8)
	assert.Equal(t, []roster.RelayID{0, 2, 4}, w.roster.AllVoters())
	assert.Empty(t, w.progress(0).Seats)
	assert.Equal(t, 2, w.moves())
}

func TestAFlappingVoterNeitherLosesItsSeatNorGetsItBack(t *testing.T) {
	w := movingCoop(t, 1, 3, 3, 1)
	flap := func(down, up time.Duration) {
		for at := time.Duration(0); at < 8*w.slotDuration; at += down + up {
			w.after(at, func() { w.stop(w.relays[0], crash, down) })
		}
		w.passSlots(8)
	}
	flap(w.replaceAfter*3/4, noticeTime)
	require.Zero(t, w.moves())
	flap(2*w.replaceAfter, w.replaceAfter*3/4)
	flap(2*w.replaceAfter, w.replaceAfter*3/4)
	assert.Equal(t, 1, w.moves())
}

func TestPartitionsMoveNoSeat(t *testing.T) {
	w := movingCoop(t, 1, 3, 3, 1)
	region := func(region roster.Region) group { return func(r *relay) bool { return r.Region == region } }
	span := 4 * w.slotDuration
	for _, cut := range []func(){
		func() { w.partition(region(0), span) },
		// No side has a quorum, and one voter is the last to be reached again.
		func() {
			w.partition(region(0), span)
			w.partition(region(1), span)
			w.partition(only(w.relays[0]), span+w.replaceAfter*3/4)
		},
		// A quorum hears of one voter only from its neighbours.
		func() {
			w.cut(only(w.relays[0]), region(0).others, span)
			w.cut(region(0).others, only(w.relays[0]), span)
		},
	} {
		cut()
		w.passSlots(8)
		require.Zero(t, w.moves())
	}
}

func TestASuddenLossLeavesTheRestRefusing(t *testing.T) {
	w := movingCoop(t, 1, 3, 3, 0)
	w.die(never, 0, 1, 3, 4, 6, 7)
	w.passSlots(8)
	assert.Zero(t, w.moves())
	for _, r := range w.list((*relay).up) {
		assert.NotNil(t, r.process.node.Ready(r.clocks()))
		assert.Contains(t, w.progress(r.ID).Note, "only a quorum can move seats")
	}
}

// replacedCoop has lost its voters 0, 2 and 4 one by one, and has saved a bid under those who stand in.
func replacedCoop(t *testing.T, how damage) (w *world, dead group) {
	t.Helper()
	w = movingCoop(t, 1, 3, 1, 1)
	for _, r := range w.named([]roster.RelayID{0, 2, 4}) {
		w.stop(r, how, never)
		w.passSlots(8)
	}
	require.Equal(t, []roster.RelayID{1, 3, 5}, w.roster.AllVoters())
	w.holdSlots(1)
	return w, func(r *relay) bool { return r.ID%2 == 0 }
}

func TestTheUnseatedCannotServeByThemselves(t *testing.T) {
	w, dead := replacedCoop(t, powerLoss)
	w.partition(dead, never)
	w.heal(dead)
	for range 5 {
		w.passSlots(1)
		for _, r := range w.list(dead) {
			require.NotNil(t, r.process.node.Ready(r.clocks()))
		}
	}
}

func TestRebuiltVotersLearnAtOnceThatTheirSeatsHaveMoved(t *testing.T) {
	w, dead := replacedCoop(t, wipe)
	w.heal(dead)
	w.runFor(10 * ms)
	for _, r := range w.list(dead) {
		assert.EqualValues(t, 3, w.progress(r.ID).Moves)
	}
}

func TestSeatsGoBackOnlyAsFastAsBidsAreRepaired(t *testing.T) {
	w, dead := replacedCoop(t, powerLoss)
	w.heal(dead)
	w.passSlots(22)
	require.Equal(t, w.list(dead), w.named(w.roster.AllVoters()))
	w.killAll(dead.others)
	assert.Empty(t, w.askBack(w.ledger.acked[len(w.ledger.acked)-1], w.relays[0]))
}

func TestANewDiskThatGetsItsSeatBackIsNoSnapshot(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	w.stop(w.relays[0], wipe, 8*w.slotDuration)
	w.passSlots(7)
	require.Equal(t, 1, w.moves())
	w.passSlots(12)
	require.True(t, w.roster.Votes(0))
	assert.Empty(t, w.violations)
}

func TestABidWhoseLastCopyHasLostItsSeatIsNotDenied(t *testing.T) {
	w := movingCoop(t, 1, 3, 1, 1)
	b, holder := w.ledger.acked[0], w.relays[0]
	for _, r := range w.relays {
		r.disk.drop(b)
		r.disk.damaged.flash(w.now)
	}
	holder.disk.apply(&write{bid: b})
	w.stop(holder, powerLoss, never)
	w.passSlots(8)
	require.Equal(t, 1, w.moves())
	assert.Equal(t, auction.Unavailable, w.askBack(b, w.relays[2]))

	w.heal(everyone)
	w.runFor(2 * settleTime)
	require.Equal(t, 1, w.moves())
	assert.Empty(t, w.askBack(b, w.relays[2]))
}

func TestAnOperatorsFileFollowsSeatsThatHaveMoved(t *testing.T) {
	w := movingCoop(t, 1, 3, 3, 0)
	w.die(never, 0)
	w.holdSlots(3)
	require.Equal(t, 1, w.moves())
	next := w.writeRoster(slices.Concat(w.votersOnly(2, 3, 4, 5, 6, 7, 8), w.followersOnly(1)), w.rosters.written[0])
	w.installAt(next, 1, 2, 3, 4, 5, 6, 7, 8)
	w.runFor(500 * ms)
	assert.Contains(t, w.progress(2).Note, "waits until saved bids are repaired")
	w.holdSlots(12)
	w.demandInForce(next)
}

// The relay stirs for long enough to ask for the new roster, which then lies unread ahead of the requests.
func TestARelayThatSleptThroughAMoveNamesTheSameWinner(t *testing.T) {
	t.Parallel()
	for stirs := 10 * ms; stirs < 200*ms; stirs += 20 * ms {
		t.Run(stirs.String(), func(t *testing.T) {
			w := movingCoop(t, uint64(stirs), 3, 1, 1)
			sleeper, slot := w.relays[3], w.slotOnSale(w.now)+12
			wake := w.slotStart(slot) - 500*ms
			w.pause(sleeper, wake-2*time.Second-stirs-w.now)
			w.at(wake-2*time.Second, func() { w.pause(sleeper, 2*time.Second) })
			w.die(never, 0)
			w.passSlots(int(slot - w.slotOnSale(w.now)))
			require.Equal(t, 1, w.moves())
			key, answers := w.open(slot), map[*relay]int{}
			for at := wake - time.Second; at < wake; at += 50 * ms {
				w.at(at, func() {
					w.offer(w.newBid(key, uint64(w.now/ms), 1), w.relays[2])
					w.poll(everyone, key, func(r *relay, _ host.Answer) { answers[r]++ })
				})
			}
			w.runUntil(wake + time.Second)
			require.Equal(t, 20, answers[sleeper])
		})
	}
}
