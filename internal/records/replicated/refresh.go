package replicated

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// methodLookup takes keys, and replies with the peer's records for them.
	methodLookup = "lookup"
	// methodRefresh is methodLookup, after the peer has itself asked most regions.
	methodRefresh = "refresh"

	// regionPatience is how long a follower relies on its own region's voters: time to try two.
	regionPatience = 2*patience - 50*time.Millisecond
)

// Refresh brings a few keys up to date from a majority of regions. It lets a restarted
// or wiped relay use them long before Run has caught up on everything.
//
// All relays may want the same keys at once, so a follower has a voter do it if it can.
func (t *Table) Refresh(ctx context.Context, keys [][]byte) error {
	if self, _ := t.Roster().Member(t.config.Self); !self.Voter {
		nearby, cancel := context.WithTimeout(ctx, regionPatience)
		defer cancel()
		if records, err := t.callRegion(nearby, self.Region, methodRefresh, keys); err == nil {
			return t.absorbNews(records)
		}
	}
	return t.refreshFromMostRegions(ctx, keys)
}

// refreshFromMostRegions joins the same lookup if one is under way.
func (t *Table) refreshFromMostRegions(ctx context.Context, keys [][]byte) error {
	outcome := t.lookups.DoChan(fmt.Sprintf("%x", keys), func() (any, error) {
		records, err := t.callMostRegions(methodLookup, keys)
		if err != nil {
			return nil, err
		}
		return nil, t.absorbNews(records)
	})
	select {
	case result := <-outcome:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// absorbNews does not wait behind a slow disk's writes, unless it has something to write.
func (t *Table) absorbNews(records [][]byte) error {
	return t.Absorb(slices.DeleteFunc(records, func(record []byte) bool {
		key, _ := t.config.Key(record)
		held, _ := t.Get(key) // Absorb meets the same error
		return held != nil && bytes.Equal(held, record)
	}))
}

func (t *Table) refreshForPeer(ctx context.Context, keys [][]byte) ([][]byte, error) {
	if err := t.refreshFromMostRegions(ctx, keys); err != nil {
		return nil, err
	}
	return t.lookUp(ctx, keys)
}

func (t *Table) lookUp(_ context.Context, keys [][]byte) (records [][]byte, err error) {
	for _, key := range keys {
		held, err := t.Get(key)
		if err != nil {
			return nil, err
		}
		if held != nil {
			records = append(records, held)
		}
	}
	return records, nil
}
