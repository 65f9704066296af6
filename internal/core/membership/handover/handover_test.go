package handover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

// untouchedFrom is a Memory. Zero stands for one that is still recovering.
type untouchedFrom auction.Slot

func (u untouchedFrom) Untouched() (auction.Slot, bool) { return auction.Slot(u), u > 0 }

type noPledges struct{}

func (noPledges) Outstanding() bool { return false }

func start(id roster.RelayID, memory Memory, saved paxos.State, seed uint64, now time.Duration) *Handover {
	return New(host.New(rostertest.Voters(1, 1, 1), id, time.Second, seed, now), memory, noPledges{}, saved)
}

func (h *Handover) handle(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Prepare:
		h.OnPrepare(from, m)
	case *message.Promise:
		h.OnPromise(from, m)
	}
}

func (h *Handover) step(now time.Duration, event func()) []host.Effect {
	h.host.Begin(now, 0, 0)
	event()
	return h.host.Finish(h.handle)
}

// quarrel is three voters whose operators keep changing their minds, over links
// that keep failing. It has many more rival ballots than a whole simulation could.
type quarrel struct {
	random *rand.Rand
	now    time.Duration
	voters [3]*Handover
	disks  [3]paxos.State
	// cut is the links that are down for now, and silent the voters that are until the storm ends.
	cut      [3][3]bool
	silent   [3]bool
	inFlight []letter
	chosen   map[roster.Fingerprint]bool
}

type letter struct {
	from, to roster.RelayID
	message  message.Message
}

func (q *quarrel) restart(id roster.RelayID) {
	q.voters[id] = start(id, untouchedFrom(1), q.disks[id], q.random.Uint64(), q.now)
}

func (q *quarrel) perform(id roster.RelayID, event func()) {
	for _, effect := range q.voters[id].step(q.now, event) {
		switch e := effect.(type) {
		case host.Send:
			for _, to := range e.To {
				q.inFlight = append(q.inFlight, letter{id, to, e.Message})
			}
		case Save:
			q.disks[id] = e.State
			q.voters[id].Saved(e.State)
			if e.State.Chosen.To != 0 {
				q.chosen[e.State.Chosen.To] = true
				q.silent[id] = true // the others must reach the same end without it
			}
		}
	}
}

func (q *quarrel) step(stormy bool) {
	q.now += 100 * time.Millisecond
	for id := range roster.RelayID(3) {
		if stormy && q.random.IntN(40) == 0 {
			q.restart(id)
		}
		q.voters[id].Back(paxos.Handover{To: roster.Fingerprint(1 + q.now/(2*time.Second)%2)}, true)
		q.perform(id, q.voters[id].Tick)
	}
	for range 2 {
		q.cut[q.random.IntN(3)][q.random.IntN(3)] = q.random.IntN(2) == 0
	}
	letters := q.inFlight
	q.inFlight = nil
	for _, l := range letters {
		switch {
		case stormy && (q.silent[l.from] || q.cut[l.from][l.to] || q.random.IntN(4) == 0):
		case stormy && q.random.IntN(2) == 0:
			q.inFlight = append(q.inFlight, l)
		default:
			q.perform(l.to, func() { q.voters[l.to].handle(host.Direct(l.from), l.message) })
		}
	}
}

func TestVotersAgreeOnOneSuccessor(t *testing.T) {
	for seed := range uint64(300) {
		q := &quarrel{random: rand.New(rand.NewPCG(seed, 0)), chosen: map[roster.Fingerprint]bool{}}
		for id := range roster.RelayID(3) {
			q.restart(id)
		}
		for range 400 {
			q.step(true)
		}
		for range 100 {
			q.step(false)
		}
		require.Len(t, q.chosen, 1, "seed %d", seed)
		for _, disk := range q.disks {
			require.NotZero(t, disk.Chosen, "seed %d", seed)
		}
	}
}

var accepted = paxos.State{Promised: paxos.Ballot{Number: 1}, AcceptedIn: paxos.Ballot{Number: 1}, Accepted: paxos.Handover{To: 7, From: 10}}

func promiseOf(h *Handover) *message.Promise {
	for _, effect := range h.step(0, func() { h.OnPrepare(host.Direct(1), &message.Prepare{Paxos: accepted}) }) {
		if send, ok := effect.(host.Send); ok {
			return send.Message.(*message.Promise)
		}
	}
	return nil
}

func TestAVoterPromisesOnlyWhatItsDiskHas(t *testing.T) {
	h := start(0, untouchedFrom(1), paxos.State{}, 1, 0)
	assert.Zero(t, promiseOf(h).Paxos)
	h.Saved(accepted)
	assert.Equal(t, accepted, promiseOf(h).Paxos)
}

func TestARecoveringVoterPromisesNothing(t *testing.T) {
	assert.Nil(t, promiseOf(start(0, untouchedFrom(0), paxos.State{}, 1, 0)))
}

func TestAVoterFinishesOnlyTheAuctionThatItHadJoined(t *testing.T) {
	h := start(0, untouchedFrom(1), paxos.State{}, 1, 0)
	h.Voted(10)
	h.Merge(accepted)
	assert.True(t, h.Foreign(10))
	assert.True(t, h.MayVote(10))
	assert.False(t, h.MayVote(11))
}

func TestNoSuccessorIsOfferedASlotBeforeTheRostersOwnFirst(t *testing.T) {
	h := start(0, untouchedFrom(1), paxos.State{}, 1, 0)
	h.SetFirst(500)
	h.Back(paxos.Handover{To: 7}, true)
	h.promises = map[roster.RelayID]*message.Promise{0: {Backs: 7}, 1: {Backs: 7}}
	assert.Equal(t, paxos.Handover{To: 7, From: 500}, h.proposal())
}
