package ledger

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

const (
	factsCall = rpc.Procedure[factsRequest, factsReply]("ledger.facts")
	// maxUnsent bounds the memory of a relay that is cut off. Beyond it, it notes no more.
	maxUnsent = 1 << 16
	// factsPerWrite keeps a write small when a long backlog is sent.
	factsPerWrite = 4096
)

// FactKind says how to read a fact's body. The numbers are stored.
type FactKind uint8

// The kinds.
const (
	Offered FactKind = iota + 1
	Published
	Sold
	Replaced
	Entered
)

// Fact is something that a relay saw in a slot.
type Fact struct {
	Kind FactKind
	By   roster.RelayID
	Body []byte
}

// Record is what happened in a slot.
type Record struct {
	// Bids has every acknowledged bid, best first.
	Bids []Row
	// Facts has every one that a quorum had confirmed, in order of relay and kind. A relay that died may have left some unsent.
	Facts []Fact
}

type note struct {
	slot auction.Slot
	name string
}

// unsent has the facts that no quorum has confirmed.
type unsent struct {
	mu    sync.Mutex
	notes map[note]bool
}

// Note adds a fact to a slot's record, once its auction has closed. It never blocks.
func (l *Ledger) Note(slot auction.Slot, kind FactKind, body []byte) { l.note(slot, kind, body) }

// NoteNow is Note, but returns once a quorum has the fact. If it fails, Run keeps trying.
func (l *Ledger) NoteNow(ctx context.Context, slot auction.Slot, kind FactKind, body []byte) error {
	return l.send(ctx, []note{l.note(slot, kind, body)})
}

func (l *Ledger) note(slot auction.Slot, kind FactKind, body []byte) note {
	n, u := note{slot, string(append([]byte{byte(kind)}, body...))}, &l.unsent
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.notes) < maxUnsent {
		u.notes[n] = true
	}
	return n
}

func (l *Ledger) sendNotes(ctx context.Context) error {
	closed, u := l.config.Closed(), &l.unsent
	var due []note
	u.mu.Lock()
	for n := range u.notes {
		if n.slot <= closed && len(due) < factsPerWrite {
			due = append(due, n)
		}
	}
	u.mu.Unlock()
	return l.send(ctx, due)
}

func (l *Ledger) send(ctx context.Context, notes []note) error {
	bySlot := map[auction.Slot][]entry{}
	for _, n := range notes {
		bySlot[n.slot] = append(bySlot[n.slot], entry{name: []byte(n.name)})
	}
	var records [][]byte
	for slot, entries := range bySlot {
		records = append(records, (&sheet{slot: slot, part: factsPart, author: l.config.Self, entries: entries}).encode())
	}
	if err := l.write(ctx, records); err != nil {
		return err
	}
	l.unsent.mu.Lock()
	defer l.unsent.mu.Unlock()
	for _, n := range notes {
		delete(l.unsent.notes, n)
	}
	return nil
}

// write needs only a quorum: this relay fetches the sheets again once its own disk works.
func (l *Ledger) write(ctx context.Context, records [][]byte) error {
	if _, err := l.book.Put(ctx, records); !errors.Is(err, replicated.ErrNotHere) {
		return err
	}
	return nil
}

type factsRequest struct {
	Slot   auction.Slot
	Serial uint64
}

type factsReply struct{ Sheets [][]byte }

// Record reads a slot's record from a quorum, or refuses. It is for the relay's own use, and has no budget.
func (l *Ledger) Record(ctx context.Context, slot auction.Slot) (Record, error) {
	facts, err := l.Facts(ctx, slot)
	if err != nil {
		return Record{}, err
	}
	// This comes second, and so refuses if the facts had expired.
	rows, heard, _, err := l.list(ctx, span{slot, slot + 1}, false)
	if err == nil {
		err = heard.verdict(slot)
	}
	if err != nil {
		return Record{}, err
	}
	return Record{rows, facts}, nil
}

// Facts is Record without the bids. An expired slot has none.
func (l *Ledger) Facts(ctx context.Context, slot auction.Slot) ([]Fact, error) {
	view, err := l.book.InForce()
	if err != nil {
		return nil, errIncomplete
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	asked := factsRequest{slot, view.Serial}
	replies, err := quorum.Call(ctx, view.Roster.AllVoters(), view.Roster.IsQuorum, 0, func(voter roster.RelayID) (factsReply, error) {
		if voter == l.config.Self {
			return l.handleFacts(ctx, voter, asked)
		}
		return factsCall.Call(ctx, l.config.Peers, voter, asked)
	})
	if err != nil {
		return nil, errIncomplete
	}
	var sheets [][]byte
	for _, r := range replies {
		sheets = append(sheets, r.Sheets...)
	}
	return factsIn(sheets), nil
}

func factsIn(sheets [][]byte) (facts []Fact) {
	var all sheet
	for _, record := range sheets {
		s, _ := decodeSheet(record)
		for _, e := range slices.DeleteFunc(s.entries, func(e entry) bool { return len(e.name) == 0 }) {
			all.entries = append(all.entries, entry{name: slices.Concat(bigEndian(uint64(s.author)), e.name)})
		}
	}
	all.tidy()
	for _, e := range all.entries {
		facts = append(facts, Fact{FactKind(e.name[8]), roster.RelayID(slotIn(e.name)), e.name[9:]}) //nolint:gosec // it was one
	}
	return facts
}

func (l *Ledger) handleFacts(_ context.Context, _ roster.RelayID, r factsRequest) (own factsReply, err error) {
	err = l.book.Under(r.Serial, func() error {
		return l.book.Vouch(func() (err error) {
			own.Sheets, err = l.book.sheetsOf(r.Slot, factsPart)
			return err
		})
	})
	return own, err
}
