package live

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
)

// reviewedSlots is how far back a review looks, and keptSlots how long its findings are shown.
const reviewedSlots, keptSlots = 16, 128

// reviews ask all relays what became of the last slots, once a slot while a page is open.
// This relay's own records miss a block that was sent to others, and whatever came while it was down.
type reviews struct {
	mu      sync.Mutex
	asked   auction.Slot
	busy    bool
	endings map[auction.Slot]ending
}

// ending is a slot that was delivered or missed.
type ending struct {
	outcome slots.Outcome
	winner  *slots.Winner
}

// reviewed returns the latest findings, which must not be modified, and starts another review if one is due.
func (p *Page) reviewed(closed auction.Slot) map[auction.Slot]ending {
	r := &p.reviews
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.busy && r.asked != closed {
		r.busy, r.asked = true, closed
		go func() {
			r.take(closed, p.config.Tell(context.Background(), slots.Span{Last: closed, Count: reviewedSlots}))
		}()
	}
	return r.endings
}

func (r *reviews) take(closed auction.Slot, stories slots.Stories) {
	r.mu.Lock()
	defer r.mu.Unlock()
	endings := map[auction.Slot]ending{}
	maps.Copy(endings, r.endings)
	maps.DeleteFunc(endings, func(slot auction.Slot, _ ending) bool { return slot+keptSlots < closed })
	for _, story := range stories {
		if outcome := story.SureOutcome(); outcome == slots.Delivered || outcome == slots.Missed {
			endings[story.Slot] = ending{outcome, story.Winner}
		} else if outcome != slots.Unknown {
			delete(endings, story.Slot)
		}
	}
	r.busy, r.endings = false, endings
}

// withEndings gives rows their outcomes, and adds one for each missed slot whose block was never published.
func (p *Page) withEndings(rows []winner, endings map[auction.Slot]ending) []winner {
	for slot, e := range endings {
		if i := slices.IndexFunc(rows, func(row winner) bool { return row.Slot == slot }); i >= 0 {
			rows[i].Outcome = e.outcome
		} else if e.outcome == slots.Missed {
			row := winner{Slot: slot, Outcome: slots.Missed, Unpublished: true}
			if w := e.winner; w != nil && w.Signed {
				row.Block, row.Builder, row.Ether, row.Inferred = w.Block.Hex(), p.builderName(auction.PublicKey(w.Builder)), ether(auction.Value(w.Value)), w.Inferred
			}
			rows = append(rows, row)
		}
	}
	slices.SortStableFunc(rows, func(a, b winner) int { return cmp.Compare(b.Slot, a.Slot) })
	return rows[:min(len(rows), recentWinners)]
}
