package relay

import (
	"context"
	"log/slog"

	"github.com/tollgate-relay/tollgate/internal/base/filewatch"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
)

// logStep logs, at debug level, a step on the path of a bid that got a grant.
// Joining all relays' logs on the block hash shows where a bid's time went.
func (r *Relay) logStep(step string, block auction.Hash, attributes ...any) {
	if r.log.Enabled(context.Background(), slog.LevelDebug) {
		r.log.Debug(step, append(attributes, "block", block.String())...)
	}
}

// logRosterProgress writes a line for each step of a change.
func (r *Relay) logRosterProgress(ctx context.Context) {
	var logged membership.Progress
	for range wait.Every(ctx, filewatch.Poll) {
		if p := r.rosterProgress(); p != logged {
			logged = p
			r.log.Info("roster", "version", p.Version, "fingerprint", p.Fingerprint, "from_slot", p.From, "note", p.Note)
		}
	}
}
