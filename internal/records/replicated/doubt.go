package replicated

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

// Withhold keeps the copies from counting while peers may yet show that the data folder is an old one.
func (g *Group) Withhold(on bool) { g.withheld.Store(on) }

// Withheld reports whether they may.
func (g *Group) Withheld() bool { return g.withheld.Load() }

// Doubt says that they have. It returns once every table has that on its disk.
func (g *Group) Doubt() (err error) {
	g.putBack.Store(true)
	for _, t := range g.all() {
		t.standing.forget()
		err = errors.Join(err, t.db.Write(t.markLoss))
	}
	return err
}

// AwaitVerdict waits while the copies are withheld, and reports whether Doubt was called.
func (g *Group) AwaitVerdict(ctx context.Context) (doubted bool) {
	for g.withheld.Load() && wait.For(ctx, 5*time.Millisecond) {
		continue
	}
	return g.putBack.Load()
}

// Forgot reports whether this relay is a voter with a copy that is not whole.
func (g *Group) Forgot() bool {
	return slices.ContainsFunc(g.all(), func(t *Table) bool {
		view, err := t.InForce()
		return err == nil && view.Roster.Votes(t.config.Self) && !t.standing.isWhole()
	})
}

// SetRecovering says whether this relay has yet to be sure that it has forgotten no roster change.
// Until then it may be a voter of a roster that has been replaced, and so is part of no quorum.
func (g *Group) SetRecovering(on bool) {
	g.recovering.Store(on)
	g.wake()
}

// inDoubt reports whether the copy may be older than it seems, or its roster may be. The caller holds the lock.
func (s *standing) inDoubt() bool {
	return s.group.withheld.Load() || s.group.recovering.Load() && s.view.Roster.Votes(s.self)
}

// IsSure reports whether this relay's roster can be relied on to be the newest that it has taken part in.
func (t *Table) IsSure() bool { return t.standing.isSure() }

// isSure reports whether this relay's roster and promises can be relied on.
func (s *standing) isSure() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.inDoubt()
}
