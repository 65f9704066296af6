package ledger

import (
	"context"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// A disk that repair fills gets no bid that has expired. Its own settings cannot say which those are, since
// retention may once have been shorter. So it asks the voters how far they have deleted.

func (l *Ledger) missedBelow() auction.Slot {
	return auction.Slot(l.config.Store.Bookmark(store.Missed))
}

// deletions is what the voters have said since the refill or change of roster at a slot.
type deletions struct {
	at    auction.Slot
	below map[roster.RelayID]auction.Slot
}

func (l *Ledger) watchMissed(ctx context.Context) {
	var heard deletions
	for more := true; more; more = wait.For(ctx, closePoll/2) {
		l.learnMissed(ctx, &heard)
	}
}

func (l *Ledger) learnMissed(ctx context.Context, heard *deletions) {
	disk, view := l.config.Store, l.delivered.View()
	filled := max(min(disk.WholeFrom(), lastSlot-openSlots-1)+openSlots, view.From)
	if disk.Bookmark(store.MissedAt) == uint64(filled)+1 {
		return
	} else if heard.at != filled {
		*heard = deletions{filled, map[roster.RelayID]auction.Slot{l.config.Self: 0}}
	}
	all := l.askDeletions(ctx, view.Roster.AllVoters(), view.Serial, heard.below)
	for _, below := range heard.below {
		keeps := func(id roster.RelayID) bool { return heard.below[id] < below }
		if missed := min(below, filled); missed > l.missedBelow() && !view.Roster.IsQuorum(keeps) {
			disk.SetBookmark(store.Missed, uint64(missed))
		}
	}
	if all {
		disk.SetBookmark(store.MissedAt, uint64(filled)+1)
	}
}

// askDeletions adds the voters that are missing from below, and reports whether all of them answered.
func (l *Ledger) askDeletions(ctx context.Context, voters []roster.RelayID, serial uint64, below map[roster.RelayID]auction.Slot) (all bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	q := All(Received)
	q.Newest = 0
	var calls sync.WaitGroup
	replies, failures := make([]reply, len(voters)), make([]error, len(voters))
	for i, voter := range voters {
		if _, known := below[voter]; !known {
			calls.Go(func() {
				replies[i], failures[i] = queryCall.Call(ctx, l.config.Peers, voter, request{Query: q, Serial: serial})
			})
		}
	}
	calls.Wait()
	all = true
	for i, voter := range voters {
		if all = all && failures[i] == nil; failures[i] == nil {
			below[voter] = max(below[voter], replies[i].Holding.Expiry.Below)
		}
	}
	return all
}
