package ledger

import (
	"context"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// A disk that repair fills gets no bid that has expired. Its own settings cannot say which those are, since
// retention may once have been shorter. So it asks the voters how far slots have lapsed.

func (l *Ledger) missedBelow() auction.Slot {
	return auction.Slot(l.config.Store.Bookmark(store.Missed))
}

// deletions is what the voters have said since the refill or change of roster at a slot.
type deletions struct {
	at   auction.Slot
	said map[roster.RelayID]holding
}

func (l *Ledger) watchMissed(ctx context.Context) {
	var heard deletions
	l.unaware.Store(true)
	for more := true; more; more = wait.For(ctx, closePoll/2) {
		l.learnMissed(ctx, &heard)
	}
}

// filledAt returns the slot of the last refill or change of roster.
func (l *Ledger) filledAt() auction.Slot {
	return max(min(l.config.Store.WholeFrom(), lastSlot-openSlots-1)+openSlots, l.delivered.View().From)
}

// isJustFilled is false of a disk that has learnt of the past before.
func (l *Ledger) isJustFilled() bool {
	return l.filledAt() >= l.firstSlot-openSlots && l.config.Store.Bookmark(store.MissedAt) == 0
}

func (l *Ledger) knowsMissed() bool {
	return l.config.Store.Bookmark(store.MissedAt) == uint64(l.filledAt())+1
}

func (l *Ledger) learnMissed(ctx context.Context, heard *deletions) {
	disk, view, filled := l.config.Store, l.delivered.View(), l.filledAt()
	if l.knowsMissed() {
		return
	} else if heard.at != filled {
		*heard = deletions{filled, map[roster.RelayID]holding{l.config.Self: {Lost: l.isJustFilled()}}}
	}
	all := l.askDeletions(ctx, view.Roster.AllVoters(), view.Serial, heard.said)
	missed := l.noteLapsed(view.Roster, heard.said)
	for _, h := range heard.said {
		// New disks would keep anything, but have only what an old one had kept.
		hasKept := func(id roster.RelayID) bool {
			return heard.said[id].Expiry.Below < h.Expiry.Below && !heard.said[id].Lost
		}
		if !slices.ContainsFunc(view.Roster.AllVoters(), hasKept) {
			missed = max(missed, h.Expiry.Below)
		}
	}
	disk.RaiseBookmark(store.Missed, min(missed, filled))
	if all {
		disk.SetBookmark(store.MissedAt, uint64(filled)+1)
	}
	if heard.suffice(view.Roster, l.config.Group.Gone()) {
		l.unaware.Store(false)
	}
}

// suffice reports whether one of any bid's holders has answered, or else all who still can.
func (d *deletions) suffice(members *roster.Roster, gone []roster.RelayID) bool {
	answered := func(id roster.RelayID) bool { _, said := d.said[id]; return said }
	return members.KeepsACopy(func(id roster.RelayID) bool { return answered(id) && !d.said[id].Lost }) ||
		!slices.ContainsFunc(members.AllVoters(), func(id roster.RelayID) bool { return !answered(id) && !slices.Contains(gone, id) })
}

// mayHaveMissed is true from a refill until the voters that it relied on have said what they had deleted.
func (l *Ledger) mayHaveMissed() bool {
	return l.unaware.Load() && l.isJustFilled() && l.config.Store.WholeFrom() >= l.delivered.View().From
}

// askDeletions adds the voters that are missing from said, and reports whether all of them answered.
func (l *Ledger) askDeletions(ctx context.Context, voters []roster.RelayID, serial uint64, said map[roster.RelayID]holding) (all bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	q := All(Received)
	q.Newest = 0
	var calls sync.WaitGroup
	replies, failures := make([]reply, len(voters)), make([]error, len(voters))
	for i, voter := range voters {
		if _, known := said[voter]; !known {
			calls.Go(func() {
				replies[i], failures[i] = queryCall.Call(ctx, l.config.Peers, voter, request{Query: q, Serial: serial})
			})
		}
	}
	calls.Wait()
	all = true
	for i, voter := range voters {
		if _, known := said[voter]; !known && failures[i] == nil {
			said[voter] = replies[i].Holding
		}
		all = all && failures[i] == nil
	}
	return all
}
