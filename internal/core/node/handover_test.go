package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// quarrel is three voters whose operators keep changing their minds, over links
// that keep failing. It has many more rival rounds than a whole simulation could.
type quarrel struct {
	random  *rand.Rand
	members *roster.Roster
	now     Time
	nodes   [3]*Node
	disks   [3]paxos.Pact
	// cut is the links that are down for now, and silent the voters that are until the storm ends.
	cut      [3][3]bool
	silent   [3]bool
	inFlight []letter
	done     map[roster.Fingerprint]bool
}

type letter struct {
	from, to roster.RelayID
	message  message.Message
}

func (q *quarrel) restart(id roster.RelayID) {
	config := Config{Roster: q.members, Self: id, SlotDuration: time.Second, Pact: q.disks[id], Seed: q.random.Uint64()}
	q.nodes[id] = New(config, q.now)
}

func (q *quarrel) perform(id roster.RelayID, effects []host.Effect) {
	for _, effect := range effects {
		switch e := effect.(type) {
		case host.Send:
			for _, to := range e.To {
				q.inFlight = append(q.inFlight, letter{id, to, e.Message})
			}
		case SavePact:
			q.disks[id] = e.Pact
			q.nodes[id].PactSaved(e.Pact)
			if e.Pact.Done.To != 0 {
				q.done[e.Pact.Done.To] = true
				q.silent[id] = true // the others must reach the same end without it
			}
		}
	}
}

func (q *quarrel) step(stormy bool) {
	q.now.Mono += 100 * time.Millisecond
	for id := range roster.RelayID(3) {
		if stormy && q.random.IntN(40) == 0 {
			q.restart(id)
		}
		q.nodes[id].Back(paxos.Handover{To: roster.Fingerprint(1 + q.now.Mono/(2*time.Second)%2)}, true)
		q.perform(id, q.nodes[id].Step(q.now, Tick{}))
	}
	for range 2 {
		q.cut[q.random.IntN(3)][q.random.IntN(3)] = q.random.IntN(2) == 0
	}
	letters := q.inFlight
	q.inFlight = nil
	for _, l := range letters {
		// Once a voter has recovered, gossip would only help.
		_, gossip := l.message.(*message.State)
		if stormy && (q.silent[l.from] || q.cut[l.from][l.to] || gossip && !q.nodes[l.to].catchingUp() || q.random.IntN(4) == 0) {
			continue
		}
		if stormy && q.random.IntN(2) == 0 {
			q.inFlight = append(q.inFlight, l)
			continue
		}
		q.perform(l.to, q.nodes[l.to].Step(q.now, Received{From: l.from, Message: l.message}))
	}
}

func TestVotersAgreeOnOneSuccessor(t *testing.T) {
	members, err := roster.New([]roster.Member{{ID: 0, Region: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	require.NoError(t, err)
	for seed := range uint64(300) {
		q := &quarrel{random: rand.New(rand.NewPCG(seed, 0)), members: members, now: Time{Wall: -time.Second}, done: map[roster.Fingerprint]bool{}}
		for id := range roster.RelayID(3) {
			q.restart(id)
		}
		for range 400 {
			q.step(true)
		}
		for range 100 {
			q.step(false)
		}
		require.Len(t, q.done, 1, "seed %d", seed)
		for _, disk := range q.disks {
			require.NotZero(t, disk.Done, "seed %d", seed)
		}
	}
}
