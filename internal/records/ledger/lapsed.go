package ledger

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// A slot has lapsed once the voters that have not deleted it are no quorum. That stays true, but wipes can hide it,
// since an empty disk has deleted nothing. So a holder notes it before it deletes: see Repairer.Expire.
// Each relay also looks each time that it deletes, keeps the highest slot that it finds or hears of, and passes that on.

func (l *Ledger) lapsedBelow() auction.Slot {
	return auction.Slot(l.config.Store.Bookmark(store.Lapsed))
}

// lapseAsTenure has no slots or voters, which tells it from a real one.
func (l *Ledger) lapseAsTenure() []tenure {
	below := l.lapsedBelow()
	return []tenure{{First: below, End: below}}
}

func (e expiry) lapsed() (below auction.Slot, told bool) {
	if last := len(e.Tenures) - 1; last >= 0 && len(e.Tenures[last].Voters) == 0 {
		return e.Tenures[last].End, true
	}
	return 0, false
}

// HasLapsed asks the voters whether a slot's bids may have expired. It fails if some must answer, and do not.
func (l *Ledger) HasLapsed(ctx context.Context, slot auction.Slot) (bool, error) {
	if all, _ := l.learnLapsed(ctx); !all && slot >= l.lapsedBelow() {
		return false, errIncomplete
	}
	return slot < l.lapsedBelow(), nil
}

func (l *Ledger) watchLapses(ctx context.Context) {
	looked := lastSlot
	for range wait.Every(ctx, closePoll/2) {
		if expired := l.config.Store.ExpiredBelow(); expired != looked {
			if _, most := l.learnLapsed(ctx); most {
				looked = expired
			}
		}
	}
}

// learnLapsed reports whether all voters answered, and whether a quorum did.
func (l *Ledger) learnLapsed(ctx context.Context) (all, most bool) {
	view := l.delivered.View()
	said := map[roster.RelayID]holding{l.config.Self: {Expiry: expiry{Below: l.config.Store.ExpiredBelow()}}}
	all = l.askDeletions(ctx, view.Roster.AllVoters(), view.Serial, said)
	l.noteLapsed(view.Roster, said)
	return all, view.Roster.IsQuorum(func(id roster.RelayID) bool { _, answered := said[id]; return answered })
}

// noteLapsed takes in what some voters have said, and returns the slot before which all have lapsed.
func (l *Ledger) noteLapsed(members *roster.Roster, said map[roster.RelayID]holding) auction.Slot {
	var below auction.Slot
	for _, h := range said {
		keeps := func(id roster.RelayID) bool { return said[id].Expiry.Below < h.Expiry.Below }
		theirs, _ := h.Expiry.lapsed()
		if below = max(below, theirs); !members.IsQuorum(keeps) {
			below = max(below, h.Expiry.Below)
		}
	}
	l.config.Store.RaiseBookmark(store.Lapsed, below)
	return max(below, l.lapsedBelow())
}
