package ledger

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// It may take seconds to learn at which value a block was signed, and the relay that is finding out may die.
// So it first stores a notice: a row that says only that the block was published, and is in no answer.
// If nothing replaces that, the voters put the best bid that was received for the block in its place, as an estimate.
const (
	// noticePatience is longer than a relay that lives takes to report.
	noticePatience = 11 * time.Second
	noticePoll     = 500 * time.Millisecond
)

func (r *Row) isNotice() bool { return r.ReceivedMs == noticeMark }

// list returns the list in which a delivered block's row is indexed.
func (r *Row) list() Kind {
	if r.isNotice() {
		return noticed
	}
	return Delivered
}

// Notice returns once a quorum knows that a bid's block was published, or ctx ends. If it fails, Run keeps trying.
func (l *Ledger) Notice(ctx context.Context, bid *auction.Bid) error {
	return l.record(ctx, bid, noticeMark)
}

func (l *Ledger) watchNotices(ctx context.Context) {
	var seenAt map[auction.Hash]time.Time
	for now := range wait.Every(ctx, noticePoll) {
		seenAt = l.settleNotices(ctx, seenAt, now)
	}
}

// settleNotices reports the blocks whose notices have waited long enough, and returns when each was first seen.
func (l *Ledger) settleNotices(ctx context.Context, seenAt map[auction.Hash]time.Time, now time.Time) map[auction.Hash]time.Time {
	if !l.delivered.Roster().Votes(l.config.Self) {
		return nil
	}
	notices, _ := l.table.find(Query{Kind: noticed, Newest: math.MaxUint64, Limit: 64}) // the next poll tries again
	waiting := map[auction.Hash]time.Time{}
	for _, notice := range notices {
		first, seen := seenAt[notice.Rank.BlockHash]
		if !seen {
			first = now
		}
		if waiting[notice.Rank.BlockHash] = first; now.Sub(first) >= noticePatience {
			if err := l.settle(ctx, notice); err != nil {
				l.config.Logger.Warn("could not record a delivered block yet", "slot", notice.Key.Slot, "error", err)
			}
		}
	}
	return waiting
}

// settle records the best bid that a quorum has as valid.
func (l *Ledger) settle(ctx context.Context, notice Row) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	q := All(Received)
	q.Oldest, q.Newest, q.BlockHash = notice.Key.Slot, notice.Key.Slot, &notice.Rank.BlockHash
	bids, err := l.gather(ctx, q)
	if err != nil && !errors.Is(err, errExpired) {
		return err
	}
	best, mark := notice, int64(estimateMark)
	for _, bid := range bids {
		if bid.Key == notice.Key && bid.Rank.Value != notice.Rank.Value {
			mark = contestMark
		}
		if bid.Key == notice.Key && bid.Rank.Beats(&best.Rank) {
			best = bid
		}
	}
	best.ReceivedMs = mark
	return l.save(ctx, &best)
}
