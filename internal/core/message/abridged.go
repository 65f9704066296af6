package message

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// These never reach a node. Package abridge sends them, and puts the messages together again.
var _ = kinds.Add(&Abridged{}, &Part{}, &WantPart{})

// Abridged is a message whose bids' headers lack large ends that the receiver probably has.
type Abridged struct {
	Inner Message
	// Gaps has an entry for each bid in the order of MapBids, up to the last that was shortened.
	Gaps []Gap
}

// Gap is what was left out of a header. Its zero value is nothing.
type Gap struct {
	Name auction.Hash
	// Coming is set if the part has just been sent.
	Coming bool
}

// Part fills the gaps that have its SHA-256 as their name.
type Part struct{ Data []byte }

// WantPart asks the sender of an Abridged for a Part.
type WantPart struct{ Name auction.Hash }

// MapBids returns a copy of a message in which each bid has been changed. It returns one that has none as it is.
func MapBids(m Message, change func(*auction.Bid)) Message {
	each := func(bids []auction.Bid) []auction.Bid {
		bids = slices.Clone(bids)
		for i := range bids {
			change(&bids[i])
		}
		return bids
	}
	switch m := m.(type) {
	case *Under:
		return edited(m, func(m *Under) { m.Inner = MapBids(m.Inner, change) })
	case *Via:
		return edited(m, func(m *Via) { m.Inner = MapBids(m.Inner, change) })
	case *Valid:
		return edited(m, func(m *Valid) { change(&m.Bid) })
	case *Stored:
		return edited(m, func(m *Stored) { change(&m.Bid) })
	case *Located:
		return edited(m, func(m *Located) { m.OnDisk, m.HeardOf, m.Staged = each(m.OnDisk), each(m.HeardOf), each(m.Staged) })
	case *State:
		return edited(m, func(m *State) {
			m.Steps = slices.Clone(m.Steps)
			for i := range m.Steps {
				change(&m.Steps[i].Bid)
			}
		})
	}
	return m
}

func edited[T any](m *T, edit func(*T)) *T {
	m = new(*m)
	edit(m)
	return m
}
