package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A slot may be closed without proof while the voters that could give one have no seat, or run an earlier release.
// It is closed again once they do, since their proof would not outlast a wipe or a deletion.

func (l *Ledger) keepProving(ctx context.Context) {
	const pollsInTurn = int(olderTurn / closePoll)
	polls := 0
	for range wait.Every(ctx, closePoll) {
		err := l.reviewUnseen(ctx)
		voters := l.book.Roster().AllVoters()
		if polls++; polls%pollsInTurn == 0 && voters[polls/pollsInTurn%len(voters)] == l.config.Self && l.book.IsSettled() {
			err = errors.Join(err, l.proveAgain(ctx))
		}
		if err != nil {
			l.config.Logger.Debug("could not prove some slots yet", "error", err)
		}
	}
}

// unprovedIn returns the slots that this voter's book has closed without proof.
func (l *Ledger) unprovedIn(slots span) (spans, error) {
	closed, whole, err := l.book.contents()
	return closed.without(whole).within(slots.within(span{auction.Slot(l.book.horizon.Load()), lastSlot})), err
}

func (l *Ledger) proveAgain(ctx context.Context) error {
	unproved, err := l.unprovedIn(span{0, l.settledBelow()})
	if err != nil || len(unproved) == 0 {
		return err
	}
	l.config.AwaitLull(ctx)
	heard, err := l.sound(ctx, unproved)
	if err != nil {
		return err
	}
	for _, s := range slices.Backward(unproved) {
		for _, part := range slices.Backward(heard.parts(s)) {
			if heard.verdict(part.First) == nil {
				err = errors.Join(err, l.closeGaps(ctx, part, l.unprovedIn))
			}
		}
	}
	return err
}

// sound asks the voters what they could prove of some slots, and for no rows.
func (l *Ledger) sound(ctx context.Context, slots spans) (*coverage, error) {
	q := Query{Kind: Received, Oldest: slots[0].First, Newest: slots[len(slots)-1].End - 1}
	_, heard, err := l.ask(ctx, request{Query: q}, func(int) {})
	return heard, err
}
