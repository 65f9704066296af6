package message

import (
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
}
