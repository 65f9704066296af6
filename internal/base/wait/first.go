package wait

import (
	"context"
	"errors"
	"time"
)

// First tries candidates in order until one succeeds, and cancels the rest. The
// next starts when one fails or has had its head start, so the order of preference
// holds but a candidate that hangs costs little. try must return once its ctx ends.
func First[C, T any](ctx context.Context, candidates []C, headStart time.Duration, try func(C, context.Context) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, len(candidates))
	var failures []error
	for started := 0; len(failures) < len(candidates); {
		var late <-chan time.Time
		if started < len(candidates) {
			go func(candidate C) {
				value, err := try(candidate, ctx)
				outcomes <- outcome{value, err}
			}(candidates[started])
			started, late = started+1, time.After(headStart)
		}
		select {
		case <-late:
		case o := <-outcomes:
			if o.err == nil {
				return o.value, nil
			}
			failures = append(failures, o.err)
		}
	}
	if len(failures) == 0 {
		return none, errors.New("there is nobody to ask")
	}
	return none, errors.Join(failures...)
}
