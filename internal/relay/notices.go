package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/records/quorum"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

const (
	tellNotices rpc.Procedure[[]notices.Notice, struct{}] = "notices.tell"

	tellLimit = 2 * time.Second
)

// noticeBoard joins the tables, which post from any goroutine, to the nodes.
type noticeBoard struct {
	// board is used under the driver's lock.
	board *notices.Board
	// informedAt is the monotonic time as of which the tables obey every notice that a quorum had stored.
	informedAt atomic.Int64
	// lapsedAt is the last time that they were a roster's lease behind.
	lapsedAt atomic.Int64

	mu     sync.Mutex
	posted []notices.Notice
}

// collect comes before each event, under the driver's lock.
func (b *noticeBoard) collect() {
	b.mu.Lock()
	posted := b.posted
	b.posted = nil
	b.mu.Unlock() // the board asks the tables, which post under their own locks
	for _, n := range posted {
		b.board.Post(n)
	}
}

// gossiped is the relay as a replicated.Gossip.
type gossiped struct{ r *Relay }

func (g gossiped) Post(n notices.Notice) {
	b := &g.r.notices
	b.mu.Lock()
	defer b.mu.Unlock()
	b.posted = append(b.posted, n)
}

func (g gossiped) Age() time.Duration {
	return sinceBoot() - time.Duration(g.r.notices.informedAt.Load())
}

// Cover has work only while the tables have moved to a roster whose first slot is still to come.
func (g gossiped) Cover(ctx context.Context, written []notices.Notice) error {
	r, view := g.r, g.r.preferences.View()
	bindsPrevious := slices.ContainsFunc(written, func(n notices.Notice) bool { return n.Slot < view.From })
	if view.Previous == nil || view.Previous.SameQuorums(view.Roster) || !bindsPrevious || r.network.SlotAt(r.networkTime()) >= view.From {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tellLimit)
	defer cancel()
	_, err := quorum.Call(ctx, view.Previous.AllVoters(), view.Previous.IsQuorum, 0, func(voter roster.RelayID) (struct{}, error) {
		if voter == r.setup.Self.ID {
			return struct{}{}, nil
		}
		return tellNotices.Call(ctx, r.calls, voter, written)
	})
	if err != nil {
		return auction.Refuse(auction.Unavailable, "too few voters answered of the roster that sells the slots before %d", view.From)
	}
	return nil
}

func (r *Relay) toldNotices(_ context.Context, from roster.RelayID, told []notices.Notice) (struct{}, error) {
	if !r.builders.Heeds(from) {
		return struct{}{}, auction.Refuse(auction.Unavailable, "this relay cannot tell that the sender is a member")
	}
	for _, n := range told {
		r.heed(n)
	}
	return struct{}{}, nil
}

func (r *Relay) heed(n notices.Notice) {
	if n.Slot == 0 {
		r.builders.Heed(n.Record)
	} else {
		r.preferences.Heed(n.Record)
	}
}

func (r *Relay) tablesWhole(members *roster.Roster) bool {
	defer r.notices.collect() // a refill may have ended during this event
	return r.started.Load() && r.builders.CountsAmong(members) && r.preferences.CountsAmong(members)
}

func (r *Relay) whyUninformed() error {
	if r.tables.Gossip.Age() >= gossip.MaxStaleness {
		return gossip.Uninformed
	}
	return nil
}

// expose shows clients the state after an event. The tables have obeyed its notices by then.
func (r *Relay) expose(snapshot *headers.Snapshot) {
	if (gossiped{r}).Age() >= replicated.RosterLease {
		r.notices.lapsedAt.Store(int64(sinceBoot()))
	}
	r.notices.informedAt.Store(int64(r.notices.board.CompleteAt()))
	r.headers.snapshot.Store(snapshot)
}
