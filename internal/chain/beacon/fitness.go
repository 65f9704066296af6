package beacon

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const fitnessEvery = 500 * time.Millisecond

var errFrozen = errors.New("it has stopped answering requests")

// keepCheckingFitness finds a node that could publish no block, though its stream is open. It
// takes two requests with no answer, since the pause that cost one may have been this relay's.
func (f *follower) keepCheckingFitness(ctx context.Context) {
	for unanswered := 0; wait.For(ctx, fitnessEvery); {
		asking, cancel := context.WithTimeout(ctx, lookTimeout)
		err := f.feed.node.checkSynced(asking)
		late := err != nil && asking.Err() != nil
		cancel()
		if unanswered++; !late {
			unanswered = 0
		}
		switch {
		case ctx.Err() != nil:
		case err == nil || errors.Is(err, errSyncing) || errors.Is(err, errELOffline):
			f.noteAilment(err)
		case unanswered >= 2:
			f.noteAilment(errFrozen)
		case !late:
			f.noteAilment(nil) // a proxy's limit on this request says nothing of the node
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
