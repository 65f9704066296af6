package replicated

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Records cross to each region once. The voter that gets them there is their coordinator: it
// passes them to the other voters, and each voter to its share of the followers. The reply
// to either method is the records that are held in place of those offered.
const (
	methodCoordinate = "coordinate"
	methodHold       = "hold"
)

// ErrNotHere is the failure of a Put that a quorum has synced.
var ErrNotHere = errors.New("this relay's disk did not take them")

// pushInterval spaces a voter's pushes to its followers, of which it may have dozens.
const pushInterval = 100 * time.Millisecond

// Put returns once the records are merged and synced here and on a quorum. Wherever
// that gave something other than the record offered, it returns what is held instead.
func (t *Table) Put(ctx context.Context, records [][]byte) (instead [][]byte, err error) {
	offered, err := t.byKey(records)
	if err != nil || len(offered) == 0 {
		return nil, err
	}
	if _, err := t.InForce(); err != nil {
		return nil, err
	}
	differing, err := t.replicating.do(ctx, records)
	// The batch may have had other callers' records.
	for _, held := range differing {
		key, _ := t.config.Key(held)
		if slices.ContainsFunc(offered[string(key)], func(record []byte) bool { return !bytes.Equal(record, held) }) {
			instead = append(instead, held)
		}
	}
	return instead, err
}

// replicate writes here and elsewhere at once, so that the records outlive this relay and its disk.
func (t *Table) replicate(records [][]byte) (differing [][]byte, err error) {
	// The batch before may have had the same ones.
	if records = slices.DeleteFunc(records, t.IsDurable); len(records) == 0 {
		return nil, nil
	}
	if t.keepsNone(t.View()) {
		return t.writeMostRegions(methodCoordinate, records)
	}
	var here [][]byte
	held := make(chan error)
	go func() {
		var err error
		here, err = t.hold(t.life, records)
		held <- err
	}()
	elsewhere, err := t.writeMostRegions(methodCoordinate, records)
	if err != nil {
		err = fmt.Errorf("no majority of regions took them: %w", err)
	}
	notHere := <-held
	if err != nil {
		return nil, errors.Join(err, notHere)
	}
	if notHere == nil {
		_, notHere = t.hold(t.life, elsewhere)
	}
	if notHere != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotHere, notHere)
	}
	others, err := t.byKey(append(here, elsewhere...))
	t.rememberAllBut(others, records)
	for _, group := range others {
		joined, _ := t.join(nil, group)
		differing = append(differing, joined)
	}
	return differing, err
}

// Adopt is Put for records that are durable by another relay's IsDurable, and so need only be synced here.
func (t *Table) Adopt(records [][]byte) error {
	here, err := t.hold(t.life, records)
	if err != nil {
		return err
	}
	others, err := t.byKey(here)
	t.rememberAllBut(others, records)
	return err
}

func (t *Table) rememberAllBut(replaced map[string][][]byte, records [][]byte) {
	for _, record := range records {
		if key, _ := t.config.Key(record); replaced[string(key)] == nil {
			t.remember(record)
		}
	}
}

// coordinate returns once most of this region's voters have synced the records.
func (t *Table) coordinate(records [][]byte) ([][]byte, error) {
	return t.callMostVoters(t.life, methodHold, records)
}

// hold syncs records and has the new ones passed on to this voter's followers.
func (t *Table) hold(_ context.Context, records [][]byte) ([][]byte, error) {
	changed, differing, err := t.merge(records)
	if len(changed) > 0 && !t.config.Bulky && len(t.followers()) > 0 {
		t.pushing.add(changed)
	}
	return differing, err
}

// push waits for no follower: one that misses it catches up by itself.
func (t *Table) push(records [][]byte) ([][]byte, error) {
	for _, follower := range t.followers() {
		go t.call(t.life, t.View(), follower, methodHold, records) //nolint:errcheck // as above
	}
	wait.For(t.life, pushInterval)
	return nil, nil
}

// followers returns this relay's share of its region's followers, if it votes.
func (t *Table) followers() (share []roster.RelayID) {
	members := t.Roster()
	region := members.RegionOf(t.config.Self)
	voters := members.Voters(region)
	place := slices.Index(voters, t.config.Self)
	for i, follower := range members.Followers(region) {
		if i%len(voters) == place {
			share = append(share, follower)
		}
	}
	return share
}
