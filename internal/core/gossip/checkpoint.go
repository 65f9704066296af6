package gossip

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// Each vote needs a checkpoint, and thousands of lanes cannot be written for each. So most checkpoints continue the last.

// These are sizes, in cuts: of a step with its header, and of all that a checkpoint has besides lanes.
const stepSize, restSize = 16, 128

// kept is what the checkpoints have of the lanes.
type kept struct {
	written *message.Stamp
	known   []message.KnownLanes
	// room is how much more may be added before a whole one is due. That keeps the work in proportion to the news.
	room int
}

// MayContinueCheckpoint reports whether the next may leave out the lanes of the last.
func (g *Gossip) MayContinueCheckpoint() bool { return g.kept.room > restSize }

// Checkpoint returns what this relay would tell a peer that knew nothing, or only the lanes of the last checkpoint.
func (g *Gossip) Checkpoint(continues bool) *message.State {
	pull := &message.Pull{Recovering: true}
	if continues {
		pull.Lanes, pull.HasLanes = g.kept.known, g.kept.written
	}
	state := g.describe(pull, g.host.Self.ID, register.TopStep)
	room := 4 * sizeOfLanes(state)
	if continues {
		room = g.kept.room - sizeOfLanes(state) - restSize
	}
	g.kept = kept{written: state.Written, room: room}
	for _, p := range g.window.Parents() {
		g.kept.known = append(g.kept.known, message.KnownLanes{Key: p.Key, Runs: p.Runs()})
	}
	// No node repeats an announcement. A far one is left out, since the next run has no pace to hold it back.
	state.Early = slices.DeleteFunc(slices.Concat(g.inherited, g.early), func(o auction.Opening) bool { return !g.isTimely(o.Key.Slot) })
	return state
}

func sizeOfLanes(state *message.State) (size int) {
	for i := range state.Steps {
		if state.Steps[i].Bid.Replaceable() {
			size += stepSize
		}
	}
	for _, cuts := range state.Cuts {
		for _, batch := range cuts.Batches {
			size += max(len(batch.Cuts), 1)
		}
	}
	return size
}

// Resume merges an earlier run's checkpoint. That is as old as it may be, and so brings no freshness.
func (g *Gossip) Resume(checkpoint *message.State) {
	g.mergeState(g.host.Self.ID, checkpoint)
	g.inherited, g.resumed = slices.Clone(checkpoint.Early), true
}
