package preferences

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// quorumPatience is how long a command that needs no quorum waits for one to store its trace.
const quorumPatience = time.Second

// LeaveAnyway is Leave for a command that must also work at a relay that is cut off. The trace then follows with the change.
func (t *Table) LeaveAnyway(ctx context.Context, left Trace) error {
	record, err := left.record()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, quorumPatience)
	defer cancel()
	if _, err := t.Put(ctx, [][]byte{record}); err != nil && !errors.Is(err, replicated.ErrNotHere) {
		if notHere := t.Absorb([][]byte{record}); notHere != nil {
			return fmt.Errorf("nothing was changed, since neither a quorum nor this relay's disk could note who asked: %w", errors.Join(err, notHere))
		}
	}
	return nil
}

// Traces returns all that this relay has, oldest first.
func (t *Table) Traces() (all []Trace, err error) {
	err = t.Each(func(record []byte) {
		var left Trace
		if kindOf(record) == trace && json.Unmarshal(valueOf(record), &left) == nil {
			all = append(all, left)
		}
	})
	slices.SortFunc(all, func(a, b Trace) int { return cmp.Or(a.At.Compare(b.At), cmp.Compare(a.Member, b.Member)) })
	return all, err
}
