package relay

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/live"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// openReporting builds the parts that tell of auctions and take no part in them.
func (r *Relay) openReporting() (err error) {
	r.ledger, err = ledger.Open(ledger.Config{
		Dir: filepath.Join(r.setup.Relay.DataDir, "ledger"), Self: r.setup.Self.ID, Roster: r.home().Members(),
		Peers: r.calls, Store: r.store, Closed: r.lastClosedSlot, AwaitLull: r.awaitLull, Logger: r.log,
	})
	if err != nil {
		return err
	}
	r.page = live.New(live.Config{
		Self: r.setup.Self.ID, Network: r.network, Peers: r.calls, Board: &r.board, Ledger: r.ledger,
		Closed: r.lastClosedSlot, Winner: r.winner,
		Roster:      r.home,
		BuilderName: func(key auction.PublicKey) string { return r.builders.Standing(key).Name },
		Now:         func() time.Time { return r.wallClock().Add(-r.protocolStatus().ClockAhead) },
		Regions:     func() []status.Region { return r.regionsOf(r.protocolStatus()) },
	})
	status.AnswerProbes(r.calls, r.wallClock)
	return nil
}

// awaitLull waits out the time around a slot's start, when bids peak and the proposer calls.
func (r *Relay) awaitLull(ctx context.Context) {
	now, margin := r.wallClock(), min(time.Second, r.network.SlotDuration/6)
	peak := r.network.SlotStart(r.network.SlotAt(now.Add(margin)))
	if left := peak.Add(margin).Sub(now); left > 0 && left <= 2*margin {
		wait.For(ctx, left)
	}
}

// recordDelivery is called both where the proposer asked and where the block was
// published, so that the record outlives either relay.
func (r *Relay) recordDelivery(bid *auction.Bid) {
	if err := r.ledger.Deliver(bid); err != nil {
		r.log.Warn("could not record a delivered block", "slot", bid.Key.Slot, "error", err)
	}
}
