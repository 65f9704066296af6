package hedge

import (
	"context"
	"errors"
	"time"
)

// ErrNoPeers is the failure of a call that had nobody to ask.
var ErrNoPeers = errors.New("no peer to ask")

// First runs a Policy on the real clock. It calls each peer once at most, in order, and returns
// the first reply that is no error. The other calls are then cancelled.
func First[P comparable, R any](ctx context.Context, peers []P, patience time.Duration, call func(context.Context, P) (R, error)) (none R, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		peer  P
		reply R
		err   error
	}
	var policy Policy[P]
	policy.Add(peers...)
	start, total, outcomes := time.Now(), policy.Len(), make(chan outcome, len(peers))
	for err = ErrNoPeers; policy.Len() > 0; {
		var late <-chan time.Time
		if policy.Tries() < total {
			if peer, due := policy.Next(time.Since(start), func(P) time.Duration { return patience }); due {
				go func() {
					reply, err := call(ctx, peer)
					outcomes <- outcome{peer, reply, err}
				}()
			}
			at, _ := policy.LateAt()
			late = time.After(at - time.Since(start))
		}
		select {
		case o := <-outcomes:
			if err = o.err; err == nil {
				return o.reply, nil
			}
			policy.Drop(o.peer)
		case <-late:
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
	return none, err
}
