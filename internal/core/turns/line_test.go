package turns

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const blockTime, tick = 90 * time.Millisecond, 3 * time.Millisecond

func worth(wei uint64) Ticket {
	return Ticket{ID: wei, Question: auction.Hash(auction.Wei(wei)), Rank: auction.Rank{Value: auction.Wei(wei)}, Gas: 100e6}
}

// bench is a line before a simulator that shares its cores among the blocks that it is running.
type bench struct {
	Line
	clock time.Duration
	wei   uint64
}

type job struct {
	Ticket
	Progress
	arrived, work time.Duration
}

// burst sends 60 rising bids a second, and returns how long the last one took to pass.
func (b *bench) burst(bids, carries int) time.Duration {
	var jobs []*job
	for due := b.clock; ; b.clock += tick {
		if bids > 0 && b.clock >= due {
			b.wei, bids, due = b.wei+1, bids-1, due+time.Second/60
			jobs = append(jobs, &job{Ticket: worth(b.wei), arrived: b.clock})
		}
		var running []*job
		for _, j := range jobs {
			if j.Progress = b.Report(b.clock, j.Ticket, j.Progress); j.Stage == Running {
				running = append(running, j)
			} else if j.Stage == Ended && j.ID == b.wei && bids == 0 {
				return b.clock - j.arrived
			}
		}
		jobs = slices.DeleteFunc(jobs, func(j *job) bool { return j.Stage == Ended })
		for _, j := range running {
			if j.work += tick * time.Duration(carries) / time.Duration(max(carries, len(running))); j.work >= blockTime {
				j.Progress = Progress{Ended, Verdict{Passed: true}}
				b.Valid(b.clock, j.Key, j.Rank)
			}
		}
		for _, j := range jobs[:max(len(jobs)-12, 0)] {
			if j.Stage == Waiting {
				j.Stage = Ended // outbid by now
			}
		}
	}
}

func TestTheBestOfSixtyRisingBidsASecondWaitsForOneOtherAtMost(t *testing.T) {
	for carries, within := range map[int]time.Duration{1: 2 * blockTime, 2: 2 * blockTime, 8: blockTime * 5 / 4} {
		var waits []time.Duration
		b, random := new(bench), rand.New(rand.NewPCG(1, 2))
		for range 200 {
			waits = append(waits, b.burst(30+random.IntN(30), carries))
			b.clock += 11 * time.Second
		}
		slices.Sort(waits)
		assert.LessOrEqual(t, waits[len(waits)*99/100-1], within+tick, "on a simulator that carries %d", carries)
	}
}

func TestABidBehindBetterOnesThatFailRunsBeforeItsWaitIsUpHoweverSlowTheSimulator(t *testing.T) {
	l, honest := Line{capacity: capacity{usual: WaitLimit / 2}}, worth(1)
	for now, wei := time.Duration(0), uint64(2); ; now, wei = now+Refresh, wei+1 {
		failing, next := worth(wei), worth(wei+1)
		failing.Rank.Builder[0], next.Rank.Builder[0] = byte(wei), byte(wei+1)
		l.Report(now, failing, Progress{})
		l.Report(now, next, Progress{})
		l.Report(now, failing, Progress{Ended, Verdict{Objection: "invalid"}})
		if l.Report(now, honest, Progress{}).Stage == Running {
			return
		}
		require.Less(t, now, WaitLimit)
	}
}

func TestALateReportDoesNotReviveATicket(t *testing.T) {
	var l Line
	l.Report(0, worth(2), Progress{Stage: Ended})
	require.Equal(t, Ended, l.Report(0, worth(2), Progress{}).Stage)
	require.Equal(t, Running, l.Report(0, worth(1), Progress{}).Stage)
}

func TestAFullLaneLeavesRoomInTheOthers(t *testing.T) {
	var l Line
	for n := range uint64(maxInLane + 1) {
		stranger := worth(2 + n)
		stranger.Lane = Unlisted
		require.Equal(t, n == maxInLane, l.Report(0, stranger, Progress{}).Stage == Ended)
	}
	require.Equal(t, Running, l.Report(0, worth(1), Progress{}).Stage)
}

func TestTheLastPlaceOpensHalfwayThroughTheBlockBefore(t *testing.T) {
	var l Line
	l.capacity.note(0, blockTime, 100e6, 1)
	require.Equal(t, Running, l.Report(0, worth(1), Progress{}).Stage)
	require.Equal(t, Waiting, l.Report(tick, worth(2), Progress{}).Stage)
	require.Equal(t, Waiting, l.Report(2*tick, worth(3), Progress{}).Stage)
	require.Equal(t, blockTime/2, l.OpensAt)
	require.Equal(t, Running, l.Report(blockTime/2, worth(3), Progress{}).Stage)
}
