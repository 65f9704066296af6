package message

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Recovery is the part of a State that answers a recovery probe.
type Recovery struct {
	// Witness is set if the sender has forgotten none of its promises.
	Witness bool
	// Newest is the highest slot that the sender has heard of, in this run or before.
	Newest auction.Slot
	// OnSale is the slot that the sender's clock or its beacon nodes say is being auctioned.
	OnSale auction.Slot
	// Saved is the slot on the sender's disk, and YouSaved the highest that the asker has ever reported.
	Saved, YouSaved auction.Slot
	// NotInForce, if set, is how long ago the roster is known not to have taken over.
	NotInForce *time.Duration
	// Waived, if set, is how long ago an operator said to go on without the voters in Gone.
	Waived *time.Duration
	Gone   []roster.RelayID
	// Inherited is set if YouSaved was reported under an earlier key of the asker's name, perhaps by another machine.
	Inherited bool
}

// Checkpoint is what a voter would have told a peer that knew nothing, under each roster.
// It is never sent. The voter's next run starts from it.
type Checkpoint struct {
	Rosters []roster.Fingerprint
	States  []*State
	// Continues is set if it has only those steps of lanes that are new since the one before.
	Continues bool
}

// After returns the whole checkpoint, given the whole one before it, which it uses up.
func (c *Checkpoint) After(last *Checkpoint) *Checkpoint {
	if !c.Continues {
		return c
	}
	whole := &Checkpoint{Rosters: c.Rosters}
	for i, roster := range c.Rosters {
		state, before := new(*c.States[i]), last.States[slices.Index(last.Rosters, roster)]
		state.Cuts, state.Steps = append(before.Cuts, state.Cuts...), slices.Clip(state.Steps)
		for _, step := range before.Steps {
			if step.Bid.Replaceable() {
				state.Steps = append(state.Steps, step)
			}
		}
		whole.States = append(whole.States, state)
	}
	return whole
}
