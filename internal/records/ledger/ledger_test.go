package ledger

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const closedSlot = 1000

var chain = ethtest.Network(eth.Electra, time.Unix(1_700_000_000, 0), 12*time.Second)

// network is three regions of one voter each, and a follower.
type network struct {
	testing.TB
	members *roster.Roster
	relays  [4]*relay
}

const follower = 3

type relay struct {
	*Ledger
	id       roster.RelayID
	network  *network
	handlers map[rpc.Method]rpc.Handler
	down     bool
}

func newNetwork(tb testing.TB) *network {
	members, err := roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: follower}})
	require.NoError(tb, err)
	n := &network{TB: tb, members: members}
	for id := range roster.RelayID(len(n.relays)) {
		n.start(id, tb.TempDir())
	}
	return n
}

func (n *network) start(id roster.RelayID, dir string) {
	r := &relay{id: id, network: n, handlers: map[rpc.Method]rpc.Handler{}}
	var err error
	r.Ledger, err = Open(Config{
		Dir: dir, Self: id, Roster: n.members, Peers: r, Store: storetest.Open(n, store.Options{}),
		Closed: func() auction.Slot { return closedSlot }, AwaitLull: func(context.Context) {}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(n, err)
	n.Cleanup(func() { require.NoError(n, r.Close()) })
	n.relays[id] = r
}

func (r *relay) Handle(method rpc.Method, handler rpc.Handler) { r.handlers[method] = handler }
func (*relay) SetUrgency(rpc.Method, transport.Urgency)        {}

func (r *relay) Call(ctx context.Context, to roster.RelayID, method rpc.Method, request []byte) ([]byte, error) {
	if peer := r.network.relays[to]; !peer.down {
		return peer.handlers[method](ctx, r.id, request)
	}
	return nil, errors.New("down")
}

// bid makes a valid bid, and stores it on each holder a second later than on the one before.
func (n *network) bid(slot auction.Slot, builder int, wei uint64, holders ...int) *auction.Bid {
	proposer := int(slot % 2)
	attributes := ethtest.Attributes(chain, slot, ethtest.Hash("parent", uint64(slot)), proposer)
	s := ethtest.NewBid(chain, attributes, ethtest.Builder(builder), auction.Wei(wei)).Submit(ethtest.NewBody(eth.Electra, wei, 500, 0))
	bid, err := eth.NewValidator(chain).Validate(s.Trace, s.Payload, attributes, ethtest.Registration(chain, proposer, chain.GenesisTime))
	require.NoError(n, err)
	for i, holder := range holders {
		require.NoError(n, n.relays[holder].config.Store.Put(bid, s.Payload, time.Unix(int64(100+i), 0)))
	}
	return bid
}

// find requires that every relay that is up gives the same answer, and returns its values.
func (n *network) find(kind Kind, narrow func(*Query)) (values []int64) {
	q := All(kind)
	narrow(&q)
	want, err := n.relays[follower].Find(n.Context(), q)
	require.NoError(n, err)
	for _, r := range n.relays {
		if !r.down {
			got, err := r.Find(n.Context(), q)
			require.NoError(n, err)
			require.Equal(n, want, got)
		}
	}
	for _, row := range want {
		values = append(values, row.Rank.Value.Big().Int64())
	}
	return values
}

func inSlot(slot auction.Slot) func(*Query) {
	return func(q *Query) { q.Oldest, q.Newest = slot, slot }
}
func byBuilder(i int) func(*Query) {
	return func(q *Query) { q.Builder = new(ethtest.Builder(i).Public()) }
}
func unfiltered(*Query) {}

func requireRefusal(t *testing.T, err error, code auction.Code) {
	t.Helper()
	var refusal *auction.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, code, refusal.Code)
}

func TestDeliveredFiltersAndOrders(t *testing.T) {
	n := newNetwork(t)
	second := n.bid(2, 1, 10)
	for i, bid := range []*auction.Bid{n.bid(1, 0, 30), second, n.bid(3, 0, 20), n.bid(4, 1, 40)} {
		require.NoError(t, n.relays[i].Deliver(bid))
	}
	row, err := rowOf(second)
	require.NoError(t, err)
	for name, c := range map[string]struct {
		narrow func(*Query)
		want   []int64
	}{
		"all":      {unfiltered, []int64{40, 20, 10, 30}},
		"slot":     {inSlot(3), []int64{20}},
		"cursor":   {func(q *Query) { q.Newest, q.Limit = 3, 2 }, []int64{20, 10}},
		"builder":  {byBuilder(0), []int64{20, 30}},
		"hash":     {func(q *Query) { q.BlockHash = &row.Rank.BlockHash }, []int64{10}},
		"number":   {func(q *Query) { q.BlockNumber, q.Oldest, q.Newest = &row.BlockNumber, 2, 2 }, []int64{10}},
		"proposer": {func(q *Query) { q.Proposer = &row.Proposer }, []int64{40, 10}},
		"two":      {func(q *Query) { q.Proposer = &row.Proposer; byBuilder(0)(q) }, nil},
		"highest":  {func(q *Query) { q.Order, q.Limit = HighestFirst, 3 }, []int64{40, 30, 20}},
		"lowest":   {func(q *Query) { q.Order, q.Newest = LowestFirst, 3; byBuilder(0)(q) }, []int64{20, 30}},
	} {
		require.Equal(t, c.want, n.find(Delivered, c.narrow), name)
	}
}

func TestReceivedBidsMergeFromTheirHolders(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, 0, 1)
	n.bid(5, 1, 20, 2, 1)
	n.bid(6, 0, 5, 2, 0)
	n.bid(closedSlot+1, 0, 99, 0, 1, 2)

	require.Equal(t, []int64{20, 10}, n.find(Received, inSlot(5)))
	require.Empty(t, n.find(Received, inSlot(closedSlot+1)), "an open auction's bids are not listed")
	for _, r := range n.relays {
		r.tend(t.Context(), closedSlot)
	}
	require.Equal(t, []int64{5, 10}, n.find(Received, byBuilder(0)))
	rows, err := n.relays[1].Find(t.Context(), All(Received))
	require.NoError(t, err)
	for _, row := range rows {
		require.EqualValues(t, 100_000, row.ReceivedMs, "the earliest holder's time")
	}

	n.relays[1].down = true
	require.Equal(t, []int64{20, 10}, n.find(Received, inSlot(5)))
	n.relays[2].down = true
	_, err = n.relays[0].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
}

func TestRetentionRemovesReceivedRowsOnly(t *testing.T) {
	n := newNetwork(t)
	r := n.relays[0]
	require.NoError(t, r.Deliver(n.bid(5, 0, 10, 0)))
	n.bid(6, 0, 20, 0)
	r.tend(t.Context(), closedSlot)
	require.NoError(t, r.config.Store.DeleteBefore(6))
	r.tend(t.Context(), closedSlot)
	require.Equal(t, []int64{20}, n.find(Received, byBuilder(0)))
	require.Equal(t, []int64{10}, n.find(Delivered, unfiltered))
}

func TestACorruptLedgerIsRefilledFromPeers(t *testing.T) {
	n := newNetwork(t)
	rows := make([]Row, 2*Delivered.MaxRows()+50)
	for i := range rows {
		rows[i] = Row{ID: ethtest.Hash("id", uint64(i)), Key: auction.Key{Slot: auction.Slot(i + 1)}}
	}
	for _, r := range n.relays {
		require.NoError(t, r.table.add(Delivered, rows))
	}
	dir := n.relays[follower].config.Dir
	require.NoError(t, n.relays[follower].Close())
	require.NoError(t, os.WriteFile(filepath.Join(dir, "DAMAGED"), nil, 0o600))
	n.start(follower, dir)
	r := n.relays[follower]
	held, err := r.Recent(maxScan)
	require.NoError(t, err)
	require.Empty(t, held)

	r.tend(t.Context(), closedSlot)
	r.tend(t.Context(), closedSlot)
	held, err = r.Recent(maxScan)
	require.NoError(t, err)
	require.Len(t, held, len(rows))
}

func TestQueriesPastTheBudgetAreRefused(t *testing.T) {
	r := newNetwork(t).relays[0]
	for range 100 {
		r.charge(budgetBurst)
	}
	_, err := r.Find(t.Context(), All(Delivered))
	requireRefusal(t, err, auction.Overloaded)
	require.EqualValues(t, 1, r.Refused())
}

func FuzzPeerMessages(f *testing.F) {
	for _, seed := range []any{request{Query: All(Delivered)}, request{Query: All(Received)}, Row{}, []Row{{}}} {
		encoded, err := cbor.Marshal(seed)
		require.NoError(f, err)
		f.Add(encoded)
	}
	r := newNetwork(f).relays[0]
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, handler := range r.handlers {
			_, _ = handler(t.Context(), 1, data)
		}
		q := All(Delivered)
		if rows, err := decodeRows(data, q); err == nil {
			require.LessOrEqual(t, len(merge(q, rows)), len(rows))
		}
	})
}

func TestFollowersAreNotCalledAsABlockIsDelivered(t *testing.T) {
	n := newNetwork(t)
	require.NoError(t, n.relays[0].Deliver(n.bid(1, 0, 30)))
	r := n.relays[follower]
	held, err := r.Recent(1)
	require.NoError(t, err)
	require.Empty(t, held)

	r.tend(t.Context(), closedSlot)
	held, err = r.Recent(1)
	require.NoError(t, err)
	require.Len(t, held, 1)
}
