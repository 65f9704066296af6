package relay

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

var errNotAMember = errors.New("nothing was changed, since the newest agreed roster does not list this relay: only a member can give this command")

// roleOf leaves a removed relay one slot in which to record its last sale.
func (r *Relay) roleOf(peer roster.RelayID) replicated.Role {
	switch held, now := r.rosters.Load(), r.network.SlotAt(r.networkTime()); {
	case held.ListsSince(peer, max(now, 1)-1):
		return replicated.Member
	case held.ListsSince(peer, 0):
		return replicated.Leaver
	}
	return replicated.Outsider
}

// isInTouch is false for a while after a gap, since the old roster's voters can make a relay fresh before it has taken in their news of the next.
func (r *Relay) isInTouch() bool {
	return gossiped{r}.Age() < replicated.RosterLease && sinceBoot()-time.Duration(r.notices.lapsedAt.Load()) > replicated.RosterLease
}

// signAsMember spares an outsider's operator a command that no member would take in.
func (r *Relay) signAsMember(ctx context.Context, command, detail string) error {
	if r.rosters.Load().Excludes(directory.LastSlot) {
		return errNotAMember
	}
	return r.sign(ctx, command, detail)
}
