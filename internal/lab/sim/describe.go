package sim

import (
	"encoding/binary"
	"fmt"
	"reflect"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// hashOf makes a hash that a trace can print as a small number.
func hashOf(number int) (h auction.Hash) {
	binary.BigEndian.PutUint32(h[:], uint32(number))
	return h
}

func numberOf(h auction.Hash) uint32 { return binary.BigEndian.Uint32(h[:]) }

// String names a relay by its region and id. A voter's letter is a capital.
func (r *relay) String() string {
	letter := 'a'
	if r.Voter {
		letter = 'A'
	}
	return fmt.Sprintf("%c%d", letter+rune(r.Region), r.ID)
}

func (b *bid) String() string {
	if b == nil {
		return "no bid"
	}
	return fmt.Sprintf("bid %d (%v wei for %s)", numberOf(b.ID), b.Rank.Value, describeKey(b.Key))
}

// describeKey gives the slot, the parent and, unless the key is bare, the attributes.
func describeKey(key auction.Key) string {
	if key == key.Bare() {
		return fmt.Sprintf("%d/%d", key.Slot, numberOf(key.Parent))
	}
	return fmt.Sprintf("%d/%d.%d", key.Slot, numberOf(key.Parent), uint8(numberOf(key.Attributes)))
}

func (w *world) named(ids []roster.RelayID) (relays []*relay) {
	for _, id := range ids {
		relays = append(relays, w.relays[id])
	}
	return relays
}

func isGossip(m message.Message) bool {
	switch m := m.(type) {
	case *message.Via:
		return isGossip(m.Inner)
	case *message.Pull, *message.State, *message.Said, *message.RollCall, *message.Present:
		return true
	}
	return false
}

func (w *world) describe(m message.Message) string {
	switch m := bare(m).(type) {
	case *message.Promise:
		return fmt.Sprintf("Promise %v, backing %d, untouched from %d", m.Paxos, m.Backs, m.Untouched)
	case *message.Via:
		return fmt.Sprintf("%s, from %v for %v", w.describe(m.Inner), w.relays[m.From], w.relays[m.To])
	case *message.State:
		return fmt.Sprintf("State vouching from %d, %d steps, tips %v, fresh %v", m.VouchesFrom, len(m.Steps), len(m.Tips), m.Freshness)
	case *message.Stored:
		return fmt.Sprintf("Stored bid %d, visible at %v", numberOf(m.Bid.ID), m.VisibleAt)
	case *message.Valid:
		return fmt.Sprintf("Valid bid %d, dated %v, with %d receipts", numberOf(m.Bid.ID), m.Date.At.Time(), len(m.Receipts))
	case *message.Said:
		return fmt.Sprintf("Said %s", describeWords(&m.Words))
	case *message.Copy:
		return fmt.Sprintf("Copy for %v, staged: %t", w.named(m.Holders.Relays()), m.Staged)
	case *message.Persisted:
		return fmt.Sprintf("Persisted bid %d: %t", numberOf(w.bidOfStep(m.Write.ID).ID), m.Synced)
	case *message.Receipt:
		return fmt.Sprintf("Receipt for bid %d at %v", numberOf(w.bidOfStep(m.Write.ID).ID), w.named(m.Receipt.Holders))
	case *message.Launches:
		return fmt.Sprintf("Launches of up to %v wei, %v waiting, %v unstored, heavy: %t", m.Launched.Rank.Value, m.Waiting.Rank.Value, m.Unstored, m.Heavy)
	case *message.Sent:
		return fmt.Sprintf("Sent %d bytes and kept %d for %v wei, done: %t", m.Bytes, m.Kept, m.Rank.Value.Big(), m.Done)
	case *message.Vote:
		return fmt.Sprintf("Vote for bid %d", numberOf(w.bidOfStep(m.ID).ID))
	case *message.Cuts:
		return fmt.Sprintf("Cuts of %d lanes, the first at %d from %v", len(m.Cuts), m.Cuts[0].Sequence, m.Cuts[0].VisibleAt)
	case *message.Located:
		return fmt.Sprintf("Located %d on disk, %d heard of, sure: %t", len(m.OnDisk), len(m.HeardOf), m.Sure)
	case *message.Claim:
		return fmt.Sprintf("Claim slot %d for block %d, probe: %t", m.Slot, numberOf(m.Root), m.Probe)
	case *message.ClaimVote:
		return fmt.Sprintf("ClaimVote: slot %d has %d blocks", m.Claimed.Slot, len(m.Claimed.Roots))
	case *message.Published:
		return fmt.Sprintf("Published block %d: verdict %d", numberOf(m.Root), m.Verdict)
	}
	return reflect.TypeOf(bare(m)).Elem().Name()
}

// describeWords gives the first voter's reach and doubts, and every echo.
func describeWords(m *message.Words) (text string) {
	for _, span := range m.Spans[:min(len(m.Spans), 1)] {
		text = fmt.Sprintf("until %v", (m.At + span.Until).Time())
		for _, doubt := range span.Doubts {
			text += fmt.Sprintf(", doubting %b from %v", doubt.Of, (m.At + doubt.From).Time())
		}
	}
	for _, a := range m.Auctions {
		for _, e := range a.Echoes {
			text += fmt.Sprintf("; %b echo %x from %v", e.Voters, a.Bids[e.Bid][:4], (m.At + e.From).Time())
		}
	}
	return text
}
