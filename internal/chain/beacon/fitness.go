package beacon

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const fitnessEvery = 500 * time.Millisecond

var errFrozen = errors.New("it has stopped answering requests")

// keepCheckingFitness finds a node that could publish no block, though its stream is open. It
// takes two requests that fail, since the pause that cost one may have been this relay's.
func (f *follower) keepCheckingFitness(ctx context.Context) {
	for failures := 0; wait.For(ctx, fitnessEvery); {
		asking, cancel := context.WithTimeout(ctx, lookTimeout)
		err := f.feed.node.checkSynced(asking)
		cancel()
		switch {
		case ctx.Err() != nil:
		case hasStatus(err, http.StatusTooManyRequests): // a proxy's limit on this request says nothing of the node
		case err == nil || errors.Is(err, errSyncing) || errors.Is(err, errELOffline):
			failures = 0
			f.noteAilment(err)
		default:
			if failures++; failures >= 2 {
				f.noteAilment(errFrozen)
			}
		}
	}
}

func (f *follower) noteAilment(ailment error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ailment != nil && !f.feed.Ailing && f.feed.Connected {
		f.logger.Error("a beacon node cannot publish", "node", f.feed.node.name, "error", ailment)
	}
	if f.feed.ailment = ailment; f.feed.Ailing != (ailment != nil) {
		f.feed.Ailing = ailment != nil
		f.changed.Raise()
	}
}
