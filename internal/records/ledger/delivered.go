package ledger

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	methodDelivered = "ledger/1/delivered"
	callTimeout     = 3 * time.Second
	// maxPagesPerSlot lets a wiped relay copy a month of mainnet in a quarter of an hour.
	maxPagesPerSlot = 16
)

// Deliver records a published block here and on every voter that it can reach, and
// returns when they have answered or timed out. The rest catch up through Run.
// Calling followers too would cost a handshake with each, just as the payload is due.
func (l *Ledger) Deliver(bid *auction.Bid) error {
	row, err := rowOf(bid)
	if err != nil {
		return err
	}
	request, err := cbor.Marshal(row)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, id := range l.members.Load().AllVoters() {
		if id != l.config.Self {
			calls.Go(func() { _, _ = l.config.Peers.Call(ctx, id, methodDelivered, request) })
		}
	}
	return l.table.add(Delivered, []Row{row})
}

func (l *Ledger) handleDelivered(_ context.Context, _ roster.RelayID, request []byte) ([]byte, error) {
	var row Row
	if err := cbor.Unmarshal(request, &row); err != nil {
		return nil, err
	}
	return nil, l.table.add(Delivered, []Row{row})
}

// copyDelivered compares the newest page of delivered blocks with a voter's,
// then carries on a sweep of the older pages for as long as they bring news.
func (l *Ledger) copyDelivered(ctx context.Context) error {
	members := l.members.Load()
	voters := members.AllVoters()
	if self, listed := members.Member(l.config.Self); listed && !self.Voter {
		voters = members.Voters(self.Region)
	}
	from := voters[rand.N(len(voters))] //nolint:gosec // only spreads the load
	if from == l.config.Self {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _, err := l.copyPage(ctx, from, math.MaxUint64)
	for pages, news := 0, true; err == nil && news && pages < maxPagesPerSlot; pages++ {
		var next auction.Slot
		if next, news, err = l.copyPage(ctx, from, l.copyFrom); err == nil {
			l.copyFrom = next
		}
	}
	return err
}

// copyPage returns where the page after starts, which is the top again after the last.
func (l *Ledger) copyPage(ctx context.Context, from roster.RelayID, newest auction.Slot) (next auction.Slot, news bool, err error) {
	q := All(Delivered)
	q.Newest = newest
	own, err := l.table.find(q)
	if err != nil {
		return 0, false, err
	}
	theirs, _, err := l.ask(ctx, from, q, own)
	if err != nil {
		return 0, false, err
	}
	next = math.MaxUint64
	if len(theirs) == q.Limit {
		next = theirs[len(theirs)-1].Key.Slot - 1
	}
	missing := slices.DeleteFunc(slices.Clone(theirs), func(row Row) bool { return slices.Contains(own, row) })
	return next, len(missing) > 0, l.table.add(Delivered, missing)
}
