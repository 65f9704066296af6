package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

const (
	saveRetry = time.Second
	// maxUnsaved is a guess and a sure row for each slot of a day.
	maxUnsaved = 2 * 7200
)

// unsaved has the delivered rows that no quorum has confirmed.
type unsaved struct {
	mu      sync.Mutex
	records map[string]bool
}

func (l *Ledger) save(ctx context.Context, row *Row) error {
	record := row.encode()
	err := l.put(ctx, [][]byte{record})
	u := &l.unsaved
	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil && len(u.records) < maxUnsaved {
		u.records[string(record)] = true
	}
	return err
}

// put needs only a quorum: this relay fetches the rows again once its own disk works.
func (l *Ledger) put(ctx context.Context, records [][]byte) error {
	if _, err := l.delivered.Put(ctx, records); !errors.Is(err, replicated.ErrNotHere) {
		return err
	}
	return nil
}

func (l *Ledger) keepSaving(ctx context.Context) {
	for range wait.Every(ctx, saveRetry) {
		l.saveAgain(ctx)
	}
}

func (l *Ledger) saveAgain(ctx context.Context) {
	u := &l.unsaved
	u.mu.Lock()
	waiting := slices.Collect(maps.Keys(u.records))
	u.mu.Unlock()
	records := make([][]byte, len(waiting))
	for i, record := range waiting {
		records[i] = []byte(record)
	}
	if l.put(ctx, records) != nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, record := range waiting {
		delete(u.records, record)
	}
}
