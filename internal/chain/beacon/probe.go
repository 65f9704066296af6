package beacon

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

// probePatience is how long a node may take over its simplest request.
const probePatience = 500 * time.Millisecond

// keepProbing finds a node that has frozen, or begun to sync, behind an open stream. That matters only beside another that has not.
func (f *follower) keepProbing(ctx context.Context) {
	for wait.For(ctx, retryDelay) {
		asking, cancel := context.WithTimeout(ctx, probePatience)
		err := f.feed.node.checkSynced(asking)
		frozen := err != nil && asking.Err() != nil
		hung := frozen || errors.Is(err, errSyncing)
		cancel()
		f.feed.node.frozen.Store(frozen)
		f.mu.Lock()
		if f.feed.Hung != hung {
			f.feed.Hung = hung
			f.changed.Raise()
		}
		f.mu.Unlock()
	}
}
