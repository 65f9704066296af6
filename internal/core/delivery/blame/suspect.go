package blame

import (
	"encoding/binary"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
)

// Unproved is what a suspect builder is told.
var Unproved = auction.Refuse(auction.BuilderNotAllowed,
	"beacon nodes have not imported this builder's block of the last slot, so in this slot it may bid only on that block")

// Suspicion lists the suspects of a slot.
type Suspicion struct {
	Slot     auction.Slot
	Suspects []message.Suspect
}

// Bars says why a builder's bid may be neither taken nor sold in an auction, if it may not.
func (s *Suspicion) Bars(key auction.Key, builder auction.PublicKey) *auction.Refusal {
	barred := func(s message.Suspect) bool { return s.Builder == builder && s.BlockHash != key.Parent }
	if s != nil && key.Slot == s.Slot+1 && slices.ContainsFunc(s.Suspects, barred) {
		return Unproved
	}
	return nil
}

// finding is the record of a notice for the slot after a suspect's. Notices reach the
// relays of the next roster, which know nothing of the last one's claims.
type finding struct {
	// Kind is none of the preferences', whose notices share the board.
	Kind    byte
	Cleared bool
	message.Suspect
}

const findingKind = 0x7f

// IsFinding reports whether a notice changes the Suspicion of the slot before its own.
func IsFinding(n notices.Notice) bool {
	return n.Slot != 0 && len(n.Record) > 0 && n.Record[0] == findingKind
}

// SuspicionOn returns the suspects of a slot that a board has, and has not cleared.
func SuspicionOn(board *notices.Board, slot auction.Slot) Suspicion {
	var accused, cleared []message.Suspect
	for _, n := range board.For(slot + 1) {
		if !IsFinding(n) {
			continue
		}
		var f finding
		if _, err := binary.Decode(n.Record, binary.BigEndian, &f); err == nil && f.Cleared {
			cleared = append(cleared, f.Suspect)
		} else if err == nil {
			accused = append(accused, f.Suspect)
		}
	}
	return Suspicion{slot, slices.DeleteFunc(accused, func(s message.Suspect) bool { return slices.Contains(cleared, s) })}
}

// Merged posts a claim's suspects as notices.
func (d *Judge) Merged(t env.Turn) {
	c := d.claims.ClaimOf(t)
	for _, s := range c.Suspects {
		record, _ := binary.Append(nil, binary.BigEndian, finding{findingKind, c.Cleared || c.IsImported(s.Root), s}) // it has a fixed size
		if n := (notices.Notice{Slot: t.Slot + 1, Record: record}); d.Notices.Post(n) {
			d.Emit(notices.Heard(n))
		}
	}
}

// clear takes back, everywhere, a suspicion that rested on nodes' silence.
func (d *Judge) clear(t env.Turn) {
	if !d.claims.ClaimOf(t).Cleared {
		d.claims.MergeClaim(message.Claimed{Slot: t.Slot, Proposer: t.Proposer, Cleared: true})
		d.claims.TellVoters(t)
	}
}
