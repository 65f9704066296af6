// Package quorum asks several peers at once, and waits for enough of them.
package quorum

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/heap"
)

var errTooFew = errors.New("too few peers to ask")

// Call runs call for every target at once. It returns the replies as soon as the targets that
// answered are enough, or an error as soon as they no longer can be. Until linger has passed, it
// waits for the rest too. Calls that are still under way carry on, so each needs a timeout of its own.
//
// The methods of a roster, such as IsQuorum and MostRegions, serve as enough.
func Call[T comparable, R any](
	ctx context.Context, targets []T, enough func(in func(T) bool) bool, linger time.Duration, call func(T) (R, error),
) (replies []R, err error) {
	type outcome struct {
		target T
		reply  R
		err    error
	}
	outcomes := make(chan outcome, len(targets))
	possible, answered := map[T]bool{}, map[T]bool{}
	for _, target := range targets {
		possible[target] = true
		go func() {
			heap.GrowStack()
			reply, err := call(target)
			outcomes <- outcome{target, reply, err}
		}()
	}
	var lingering <-chan time.Time
	if linger > 0 {
		lingering = time.After(linger)
	}
	err = errTooFew
	for left := len(targets); enough(func(t T) bool { return possible[t] }); {
		if (left == 0 || lingering == nil) && enough(func(t T) bool { return answered[t] }) {
			return replies, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-lingering:
			lingering = nil
		case o := <-outcomes:
			if left--; o.err != nil {
				possible[o.target], err = false, o.err
			} else {
				answered[o.target], replies = true, append(replies, o.reply)
			}
		}
	}
	return nil, err
}
