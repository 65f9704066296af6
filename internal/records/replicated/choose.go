package replicated

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
)

// These are methodCoordinate and methodHold for a write whose reply is relied on as a read. Only a copy that counts may answer.
const (
	methodCanvass = "canvass"
	methodVote    = "vote"
)

// A choice that takes over uncontested writes has a rival, and pauses for up to contestPause a write to fall out of step with it.
const uncontested, contestPause = 3, 50 * time.Millisecond

// Place is a part of a key's record in which only one value may ever stand.
type Place struct {
	// State is what is known of the choice, such as an offer. Choose brings it to an end.
	State choice.State
	// Record returns a record that has a state in this place.
	Record func(choice.State) []byte
	// Find returns this place's state in a record of its key, or false if that record has superseded the place.
	Find func(record []byte) (choice.State, bool)
	// Superseded is such a record, if Choose met one.
	Superseded []byte
}

func (p *Place) isSettled() bool { return p.Superseded != nil || p.State.IsChosen() }

// Choose returns once a quorum has synced each place's chosen value, which may be a rival's, or a record that supersedes the place.
func (t *Table) Choose(ctx context.Context, places []*Place) error {
	for _, p := range places {
		p.State = p.State.Begin()
	}
	for open, writes := slices.Clone(places), 0; ; writes++ {
		if open = slices.DeleteFunc(open, (*Place).isSettled); len(open) == 0 {
			return t.advance(ctx, places, t.Put)
		}
		if writes > uncontested {
			wait.For(ctx, rand.N(time.Duration(writes)*contestPause))
		}
		if err := t.advance(ctx, open, t.balloting.do); err != nil {
			return err
		}
	}
}

// advance takes each place one write further.
func (t *Table) advance(ctx context.Context, places []*Place, write handler) error {
	records := make([][]byte, len(places))
	for i, p := range places {
		// What supersedes a place may be on a minority, and have hidden the value that stands. So the quorum gets it.
		if records[i] = p.Superseded; p.Superseded == nil {
			records[i] = p.Record(p.State)
		}
	}
	instead, err := write(ctx, records)
	if err != nil {
		return err
	}
	replies, err := t.byKey(instead)
	if err != nil {
		return err
	}
	for i, p := range places {
		key, _ := t.config.Key(records[i])
		own, _ := t.stored(key) // the quorum's answer stands without it
		held, _ := t.join(t.joinTwo(records[i], own), replies[string(key)])
		if state, found := p.Find(held); found {
			p.State = p.State.Next(state)
		} else {
			p.Superseded = held
		}
	}
	return nil
}

// ballot returns what a quorum holds in place of some records. This relay keeps them too, so that an offer outlives a cut and a restart.
func (t *Table) ballot(records [][]byte) ([][]byte, error) {
	t.absorbing.add(records)
	instead, err := t.writeMostRegions(methodCanvass, records)
	if err != nil {
		return nil, fmt.Errorf("no majority of regions took them: %w", err)
	}
	return instead, nil
}

func (t *Table) canvass(records [][]byte) ([][]byte, error) {
	return t.callMostVoters(t.life, methodVote, records)
}

// vote passes nothing on to followers, who get the value once it is chosen.
func (t *Table) vote(_ context.Context, records [][]byte) (differing [][]byte, err error) {
	err = t.Vouch(func() error {
		_, differing, err = t.merge(records)
		return err
	})
	return differing, err
}
