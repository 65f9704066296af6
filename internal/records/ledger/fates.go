package ledger

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// fateTurn is about how long one voter takes to note a slot's fates.
const fateTurn = 300 * time.Millisecond

// storedFate is an entry in the body of a Replaced fact.
type storedFate struct {
	_          struct{} `cbor:",toarray"`
	ID         auction.Hash
	Sequence   uint64
	ReplacedMs int64
}

// fates are a slot's, by bid. Their times count from the Unix epoch.
type fates map[auction.Hash]auction.Fate

func (known fates) add(fact Fact) {
	var stored []storedFate
	if fact.Kind != Replaced || cbor.Unmarshal(fact.Body, &stored) != nil {
		return
	}
	for _, s := range stored {
		known[s.ID] = known[s.ID].Merge(auction.Fate{ID: s.ID, Sequence: s.Sequence, ReplacedAt: time.Duration(s.ReplacedMs) * time.Millisecond})
	}
}

// NoteFates adds to a slot's record when its bids were replaced, in times that count from genesis.
// Every voter knows much the same, and any may be dead. So they take turns, and each adds only what the record lacks.
func (l *Ledger) NoteFates(ctx context.Context, slot auction.Slot, genesis time.Time, told []auction.Fate) {
	turn := slices.Index(l.book.View().Roster.AllVoters(), l.config.Self)
	if turn < 0 {
		return
	}
	select {
	case <-time.After(time.Duration(turn) * fateTurn):
	case <-ctx.Done():
		return
	}
	known := fates{}
	facts, _ := l.Facts(ctx, slot) // or else all of them are noted
	for _, fact := range facts {
		known.add(fact)
	}
	var news []storedFate
	for _, fate := range told {
		if fate.ReplacedAt != 0 {
			fate.ReplacedAt = time.Duration(genesis.Add(fate.ReplacedAt).UnixMilli()) * time.Millisecond
		}
		if held := known[fate.ID]; held.Merge(fate) != held {
			news = append(news, storedFate{ID: fate.ID, Sequence: fate.Sequence, ReplacedMs: fate.ReplacedAt.Milliseconds()})
		}
	}
	if news != nil {
		body, _ := cbor.Marshal(news)            // numbers and bytes always encode
		_ = l.NoteNow(ctx, slot, Replaced, body) // or else it is sent later
	}
}

// addFates gives rows the fates that this copy has.
func (b *book) addFates(rows []Row) error {
	bySlot := map[auction.Slot]fates{}
	for i, row := range rows {
		slot := row.Key.Slot
		if bySlot[slot] == nil {
			bySlot[slot] = fates{}
			sheets, err := b.sheetsOf(slot, factsPart)
			if err != nil {
				return err
			}
			for _, fact := range factsIn(sheets) {
				bySlot[slot].add(fact)
			}
		}
		rows[i].Fate = bySlot[slot][row.ID]
	}
	return nil
}
