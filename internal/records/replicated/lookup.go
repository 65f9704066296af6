package replicated

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Each of these takes keys, and replies with records for them.
const (
	// methodLookup is answered by one voter, methodGather by most of its region's and methodQuorum by a quorum.
	methodLookup = "lookup"
	methodGather = "gather"
	methodQuorum = "quorum"
)

const (
	// regionPatience is how long a follower waits for its own region's voters: time to try two.
	regionPatience = 2*patience - 50*time.Millisecond
	// fewKeys is the most that a follower has a voter look up for it.
	fewKeys = 256
)

// Lookup returns a record, by key, for each key that has one. It is read from a quorum, and so
// includes every write that was confirmed before the call, whatever the state of this relay's copy.
//
// All relays may want the same keys at once, so a follower has a voter do it if it can.
func (t *Table) Lookup(ctx context.Context, keys [][]byte) (map[string][]byte, error) {
	if _, err := t.InForce(); err != nil || len(keys) == 0 {
		return nil, err
	}
	records, err := t.acrossChange(ctx, func(ctx context.Context) ([][]byte, error) {
		view := t.View()
		if self, listed := view.Roster.Member(t.config.Self); listed && !self.Voter && len(keys) <= fewKeys && t.isKeptUp() {
			return t.lookUpAsFollower(ctx, view, self.Region, keys)
		}
		return t.callMostRegions(ctx, methodGather, keys)
	})
	if err != nil {
		return nil, err
	}
	return t.takeIn(keys, records)
}

// lookUpAsFollower reads the quorum itself too once its region's voter is late. If that is quicker, it relies on them again only after a pull.
func (t *Table) lookUpAsFollower(ctx context.Context, view View, region roster.Region, keys [][]byte) ([][]byte, error) {
	turn, _ := t.turn(view)
	return hedge.First(ctx, []string{methodQuorum, methodGather}, patience+turn, func(ctx context.Context, method string) ([][]byte, error) {
		if method == methodQuorum {
			// It outlives the look-up, so that the next one starts with a voter that answers.
			nearby, cancel := context.WithTimeout(t.life, regionPatience+turn)
			defer cancel()
			return t.callRegion(nearby, view, region, method, keys)
		}
		records, err := t.callMostRegions(ctx, method, keys)
		if err == nil {
			t.reachedAt.Store(new(time.Time))
		}
		return records, err
	})
}

// LookupShared is Lookup for one key of a client's choice. Clients share calls, so no number of them floods the voters.
func (t *Table) LookupShared(ctx context.Context, key []byte) ([]byte, error) {
	records, err := t.sharing.do(ctx, [][]byte{key})
	if i := slices.IndexFunc(records, t.hasKey(key)); i >= 0 {
		return records[i], err
	}
	return nil, err
}

func (t *Table) hasKey(key []byte) func(record []byte) bool {
	return func(record []byte) bool {
		its, _ := t.config.Key(record)
		return bytes.Equal(its, key)
	}
}

// takeIn joins the voters' records with this relay's. The disk gets the news if it will take it, and is not waited for.
func (t *Table) takeIn(keys, records [][]byte) (map[string][]byte, error) {
	theirs, err := t.byKey(records)
	if err != nil {
		return nil, err
	}
	defer t.awaitDisk(keys)()
	found := make(map[string][]byte, len(theirs))
	var news [][]byte
	for _, key := range keys {
		held, _ := t.stored(key) // the quorum's answer stands without it
		joined := held
		if group := theirs[string(key)]; group != nil {
			joined, _ = t.join(held, group)
		}
		if joined != nil {
			found[string(key)] = joined
		}
		if !bytes.Equal(joined, held) {
			news = append(news, joined)
		}
	}
	if len(news) > 0 {
		t.absorbing.add(news)
	}
	return found, nil
}

// lookUpForOthers is the work of the batch that clients and followers share.
func (t *Table) lookUpForOthers(keys [][]byte) (records [][]byte, err error) {
	found, err := t.Lookup(t.life, keys)
	for _, record := range found {
		records = append(records, record)
	}
	return records, err
}

func (t *Table) lookUpForFollower(ctx context.Context, keys [][]byte) ([][]byte, error) {
	if !t.Roster().Votes(t.config.Self) {
		return nil, errNoVoter
	}
	return t.readAmong(ctx, &t.serving, keys)
}

// gather shares its reads. Every relay asks as an auction opens, and on a slow network each asks every voter.
func (t *Table) gather(ctx context.Context, keys [][]byte) ([][]byte, error) {
	if len(keys) > fewKeys { // an auction's read must not wait for a pool's
		return t.readAmong(ctx, &t.gatheringMany, keys)
	}
	return t.readAmong(ctx, &t.gathering, keys)
}

// readAmong adds keys to a batch, and returns the records for those alone.
func (t *Table) readAmong(ctx context.Context, reads *batcher, keys [][]byte) ([][]byte, error) {
	wanted := map[string]bool{}
	for _, key := range keys {
		wanted[string(key)] = true
	}
	records, err := reads.do(ctx, keys)
	return slices.DeleteFunc(slices.Clone(records), func(record []byte) bool {
		key, _ := t.config.Key(record)
		return !wanted[string(key)]
	}), err
}

// readRegion reads most of this region's voters, as coordinate writes to them, and sends each record once.
func (t *Table) readRegion(keys [][]byte) ([][]byte, error) {
	ctx, cancel := context.WithCancel(t.life)
	defer cancel()
	records, err := t.acrossChange(ctx, func(ctx context.Context) ([][]byte, error) { return t.callMostVoters(ctx, methodLookup, keys) })
	slices.SortFunc(records, bytes.Compare)
	return slices.CompactFunc(records, bytes.Equal), err
}

func (t *Table) lookUp(_ context.Context, keys [][]byte) (records [][]byte, err error) {
	defer t.awaitDisk(keys)()
	err = t.Vouch(func() error {
		for _, key := range keys {
			held, err := t.stored(key)
			if err != nil {
				return err
			}
			if held != nil {
				records = append(records, held)
			}
		}
		return nil
	})
	return records, err
}

// awaitDisk has reads of many keys take turns, so that they leave cores and the disk's cache to the rest.
func (t *Table) awaitDisk(keys [][]byte) (done func()) {
	if len(keys) <= fewKeys {
		return func() {}
	}
	t.readingMany.Lock()
	return t.readingMany.Unlock
}

// ComparePlaces orders keys by where they lie on disk. Neighbours are far cheaper to read together.
func ComparePlaces(a, b []byte) int { return cmp.Compare(bucketOf(a), bucketOf(b)) }
