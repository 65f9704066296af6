package gossip

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// Checkpoint returns what this relay would tell a peer that knew nothing.
func (g *Gossip) Checkpoint() *message.State {
	state := g.describe(&message.Pull{Recovering: true}, g.host.Self.ID, register.TopStep)
	// No node repeats an announcement. A far one is left out, since the next run has no pace to hold it back.
	state.Early = slices.DeleteFunc(slices.Concat(g.inherited, g.early), func(o auction.Opening) bool { return !g.isTimely(o.Key.Slot) })
	return state
}

// Resume merges an earlier run's checkpoint. That is as old as it may be, and so brings no freshness.
func (g *Gossip) Resume(checkpoint *message.State) {
	g.mergeState(g.host.Self.ID, checkpoint)
	g.inherited, g.resumed = slices.Clone(checkpoint.Early), true
}
