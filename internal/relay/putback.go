package relay

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

const verdictPoll = 10 * time.Millisecond

// awaitVerdict lets the tables count once peers can no longer show that the data folder is an old one.
func (r *Relay) awaitVerdict(ctx context.Context) {
	for open := true; open; open = open && wait.For(ctx, verdictPoll) {
		r.driver.inspect(func(l *membership.Epochs, _ node.Time) {
			if open = l.MayBePutBack(); !open && !r.putBack.Load() {
				r.tables.Withhold(false)
			}
		})
	}
}

// notePutBack takes in that they have shown it. A Save follows.
func (r *Relay) notePutBack() {
	r.tables.Withhold(true)
	r.putBack.Store(true)
}

// spreadDoubt must succeed before that Save, after which no peer would show it again.
func (r *Relay) spreadDoubt() error {
	if !r.putBack.Load() {
		return nil
	}
	if err := errors.Join(r.tables.Doubt(), r.repairer.Doubt(), r.ledger.Doubt()); err != nil {
		return err
	}
	r.log.Warn("this voter does not trust its data folder, and recovers from its peers", "because", "a peer remembers a later run")
	r.putBack.Store(false)
	r.tables.Withhold(false)
	return nil
}
