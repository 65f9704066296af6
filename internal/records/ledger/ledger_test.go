package ledger

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

const closedSlot = 1000

var chain = ethtest.Network(eth.Electra, time.Unix(1_700_000_000, 0), 12*time.Second)

// network is three regions of one voter each, and a follower.
type network struct {
	testing.TB
	links  *replicatedtest.Network
	relays [4]*Ledger
	// refilling is set for a relay whose bids repair has yet to restore.
	refilling [4]atomic.Bool
}

const follower = 3

func newNetwork(tb testing.TB) *network {
	members := []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}, {ID: follower}}
	n := &network{TB: tb, links: replicatedtest.New(tb, members)}
	for id := range roster.RelayID(len(n.relays)) {
		n.start(id, tb.TempDir())
	}
	for _, r := range n.relays {
		r.refill(tb.Context())
	}
	return n
}

func (n *network) start(id roster.RelayID, dir string) {
	l, err := Open(Config{
		Dir: dir, Self: id, Name: string(rune('a' + id)), Roster: n.links.Roster, Peers: n.links.Ports[id], Store: storetest.Open(n, store.Options{}),
		Repaired: func() bool { return !n.refilling[id].Load() }, Refilling: n.refilling[id].Load, Group: new(replicated.Group),
		Closed: func() auction.Slot { return closedSlot }, SettledBelow: func() auction.Slot { return closedSlot },
		AwaitLull: func(context.Context) {}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(n, err)
	n.Cleanup(func() { require.NoError(n, l.Close()) })
	n.relays[id] = l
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
	for id, r := range n.relays {
		if !n.links.Ports[id].Down.Load() {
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
	require.Equal(t, []int64{99}, n.find(Received, inSlot(closedSlot+1)), "an open auction's bids are listed")
	n.bid(closedSlot+1, 0, 100, 1, 2)
	n.record()
	require.Equal(t, []int64{100, 99, 5, 10}, n.find(Received, byBuilder(0)))
	rows, err := n.relays[1].Find(t.Context(), All(Received))
	require.NoError(t, err)
	for _, row := range rows {
		require.EqualValues(t, 100_000, row.ReceivedMs, "the earliest holder's time")
	}

	n.links.SetDown(true, 1)
	require.Equal(t, []int64{20, 10}, n.find(Received, inSlot(5)))
	n.links.SetDown(true, 2)
	_, err = n.relays[0].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
}

func TestRetentionRemovesReceivedRowsOnly(t *testing.T) {
	n := newNetwork(t)
	r := n.relays[0]
	require.NoError(t, r.Deliver(n.bid(5, 0, 10, 0)))
	n.bid(6, 0, 20, 0)
	n.record()
	for _, r := range n.relays {
		require.NoError(t, r.config.Store.DeleteBefore(6))
	}
	aging{n, t, 0}.recordBelow(closedSlot + 1)
	require.Equal(t, []int64{20}, n.find(Received, byBuilder(0)))
	require.Equal(t, []int64{10}, n.find(Delivered, unfiltered))
}

// oneBlock returns rows of one block at several values, each under a bid of its own.
func oneBlock(slot auction.Slot, values ...uint64) (rows []Row) {
	for _, wei := range values {
		rank := auction.Rank{Value: auction.Wei(wei), BlockHash: ethtest.Hash("block", uint64(slot))}
		rows = append(rows, Row{ID: ethtest.Hash("id", uint64(slot)<<16|wei), Key: auction.Key{Slot: slot}, Rank: rank})
	}
	return rows
}

func TestABlockIsDeliveredOnceAtTheLowestValueReported(t *testing.T) {
	n, rows := newNetwork(t), oneBlock(5, 30, 10, 20)
	for voter, row := range rows {
		require.NoError(t, n.relays[voter].delivered.Absorb([][]byte{row.encode()}))
	}
	require.Equal(t, []int64{10}, n.find(Delivered, unfiltered))

	r := n.relays[0]
	for _, peer := range []roster.RelayID{1, 2} {
		require.NoError(t, r.delivered.Pull(t.Context(), peer))
	}
	held, err := r.Recent(10)
	require.NoError(t, err)
	require.Equal(t, rows[1:2], held)
	id, err := r.DeliveredID(5, rows[0].Rank.BlockHash)
	require.NoError(t, err)
	require.Equal(t, rows[1].ID, id)
}

func TestARowWithNoIDStandsForTheValidBidOfItsRank(t *testing.T) {
	n := newNetwork(t)
	r, spoilt := n.relays[0], n.bid(5, 0, 10, 0)
	sold, dearer := *spoilt, *spoilt
	sold.ID = auction.Hash{2}
	dearer.ID, dearer.Rank.Value = auction.Hash{1}, auction.Wei(11)
	require.NoError(t, r.Sold(Sale{Bid: spoilt, Value: spoilt.Rank.Value, Sure: true, TraceOnly: true}))
	require.Equal(t, []int64{10}, n.find(Delivered, unfiltered))
	id, err := r.DeliveredID(5, sold.Rank.BlockHash, &dearer, &sold)
	require.NoError(t, err)
	require.Equal(t, sold.ID, id)
}

func TestAnEarlierReleasesRowsReachAWipedRelay(t *testing.T) {
	n := newNetwork(t)
	var written, want []Row
	for slot := auction.Slot(maxScan/4 + 100); slot > 0; slot-- {
		rows := oneBlock(slot, 20, 10)
		written, want = append(written, rows...), append(want, rows[1])
	}
	old := n.relays[0]
	require.NoError(t, old.table.change(Delivered, addRow, written))
	require.NoError(t, old.table.db.Write(func(db *pebble.DB) error { return db.Delete(adoptedKey, pebble.Sync) }))
	require.NoError(t, old.Close())
	n.start(0, old.config.Dir)

	require.NoError(t, n.relays[follower].delivered.Pull(t.Context(), 0))
	for _, id := range []int{0, follower} {
		held, err := n.relays[id].Recent(maxScan)
		require.NoError(t, err)
		require.True(t, slices.Equal(want, held))
	}
}

func TestQueriesPastTheBudgetAreRefused(t *testing.T) {
	r := newNetwork(t).relays[0]
	for range 100 {
		r.charge(budgetBurst)
	}
	_, err := r.Find(t.Context(), All(Delivered))
	requireRefusal(t, err, auction.Overloaded)
	require.EqualValues(t, 1, r.Refused())

	rest := All(Received)
	rest.After = new(Row)
	_, err = r.Find(t.Context(), rest)
	require.NoError(t, err, "an answer that has begun goes on")
}

func FuzzPeerQueries(f *testing.F) {
	for _, kind := range []Kind{Delivered, Received} {
		f.Add(codec.Marshal(&request{Query: All(kind)}))
	}
	n := newNetwork(f)
	require.NoError(f, n.relays[0].Deliver(n.bid(1, 0, 30, 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r request
		if codec.Unmarshal(data, &r) == nil {
			if answer, err := n.relays[0].handleQuery(t.Context(), 1, r); err == nil {
				require.LessOrEqual(t, len(answer.Rows), r.Query.Limit)
			}
		}
	})
}

// Calling followers too would cost a handshake with each, just as the payload is due.
func TestTheDeliveringRelayCallsOneVoterARegion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.links.Settle(t)
		n.links.Ports[1].Calls.Store(0)
		require.NoError(t, n.relays[1].Deliver(n.bid(1, 0, 30)))
		require.Eventually(t, func() bool {
			held, _ := n.relays[follower].Recent(1)
			return len(held) == 1
		}, time.Minute, 5*time.Millisecond)
		require.LessOrEqual(t, n.links.Ports[1].Calls.Load(), int64(2))
	})
}

func TestARowThatNoQuorumTookIsSentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.links.SetDown(true, 0, 1, 2)
		require.Error(t, n.relays[follower].Deliver(n.bid(5, 0, 10)))
		n.links.Settle(t)
		n.links.SetDown(false, 0, 1, 2)
		n.relays[follower].saveAgain(t.Context())
		require.Equal(t, []int64{10}, n.find(Delivered, unfiltered))
		require.Empty(t, n.relays[follower].unsaved.records)
	})
}

// rebid stores one block at several values.
func (n *network) rebid(slot auction.Slot, values []uint64, holders ...int) (bids []*auction.Bid) {
	attributes := ethtest.Attributes(chain, slot, ethtest.Hash("parent", uint64(slot)), 0)
	for _, wei := range values {
		s := ethtest.NewBid(chain, attributes, ethtest.Builder(0), auction.Wei(slices.Max(values))).Submit(ethtest.NewBody(eth.Electra, 1, 500, 0))
		first := s.Trace.Append(nil)
		s.Trace.Value = auction.Wei(wei)
		s.Trace = s.Trace.Signed(chain, ethtest.Builder(0))
		again, message := s.Trace.Append(nil), len(first)-len(eth.Signature{})
		frame := bytes.Replace(s.Payload[0].Data, first[:message], again[:message], 1)
		s.Payload[0] = payload.NewPiece(bytes.Replace(frame, first[message:], again[message:], 1))
		bid, err := eth.NewValidator(chain).Validate(s.Trace, s.Payload, attributes, ethtest.Registration(chain, 0, chain.GenesisTime))
		require.NoError(n, err)
		for _, holder := range holders {
			require.NoError(n, n.relays[holder].config.Store.Put(bid, s.Payload, time.Unix(100, 0)))
		}
		bids = append(bids, bid)
	}
	return bids
}

// marked stores a row as an earlier release did.
func (l *Ledger) marked(mark int64) func(*auction.Bid) error {
	return func(bid *auction.Bid) error {
		row, err := rowOf(bid)
		row.ReceivedMs = mark
		return errors.Join(err, l.save(context.Background(), &row))
	}
}

func TestAnEarlierReleasesNoticeBecomesARow(t *testing.T) {
	n := newNetwork(t)
	bids, r := n.rebid(5, []uint64{10, 20}), n.relays[0]
	require.NoError(t, r.marked(noticeMark)(bids[0]))
	require.Empty(t, n.find(Delivered, unfiltered))
	require.NoError(t, r.Close())
	n.start(0, r.config.Dir)
	n.relays[0].refill(t.Context())
	n.relays[0].adoptNoticesOnceSettled(t.Context())
	row, found := n.relays[0].DeliveredIn(5)
	require.True(t, found && row.IsContested())
	require.False(t, n.relays[0].Settled(5, bids[0].Rank.BlockHash))
	require.NoError(t, n.relays[0].Deliver(bids[1]))
	require.Equal(t, []int64{20}, n.find(Delivered, unfiltered))
	require.True(t, n.relays[0].Settled(5, bids[0].Rank.BlockHash))
}

func TestAStaleNoticeTakesNoDeliverysValueAway(t *testing.T) {
	n := newNetwork(t)
	row, err := rowOf(n.bid(5, 0, 10))
	require.NoError(t, err)
	for id, mark := range []int64{noticeMark, estimateMark, estimateMark} {
		row.ReceivedMs = mark
		require.NoError(t, n.relays[id].delivered.Absorb([][]byte{row.encode()}))
	}
	require.NoError(t, n.relays[0].Close())
	n.start(0, n.relays[0].config.Dir)
	n.relays[0].refill(t.Context())
	n.relays[0].adoptNoticesOnceSettled(t.Context())
	row, found := n.relays[0].DeliveredIn(5)
	require.True(t, found)
	require.False(t, row.IsContested())
}

func TestAWipedVoterDoesNotAnswerForDeliveredBlocks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.links.SetDown(true, 2)
		require.NoError(t, n.relays[0].Deliver(n.bid(5, 0, 10)))
		n.links.Settle(t)
		n.links.SetDown(false, 2)
		n.links.SetDown(true, 0)
		n.start(1, t.TempDir())
		_, err := n.relays[2].Find(t.Context(), All(Delivered))
		requireRefusal(t, err, auction.Unavailable)
	})
}

func TestABidIsListedAsSoonAsItIsStored(t *testing.T) {
	n := newNetwork(t)
	require.Empty(t, n.find(Received, byBuilder(0)))
	n.bid(5, 0, 10, 0, 1) // long after its slot, as repair would
	require.Equal(t, []int64{10}, n.find(Received, byBuilder(0)))

	for id, r := range n.relays[:2] {
		config := r.config
		config.Dir = t.TempDir()
		l, err := Open(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, l.Close()) })
		n.relays[id] = l
	}
	require.Equal(t, []int64{10}, n.find(Received, byBuilder(0)), "both holders' ledgers have been deleted")
}

func TestAWipedVoterCountsForReceivedBidsOnlyBesideAllOthers(t *testing.T) {
	n := newNetwork(t)
	n.bid(5, 0, 10, 0, 1)
	n.refilling[1].Store(true)
	n.start(1, t.TempDir())
	require.Equal(t, []int64{10}, n.find(Received, inSlot(5)))
	n.links.SetDown(true, 0)
	_, err := n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
	n.bid(closedSlot+3, 0, 20, 1, 2)
	require.Equal(t, []int64{20}, n.find(Received, inSlot(closedSlot+3)), "it has lost nothing since it started")

	n.bid(5, 0, 10, 1)
	n.refilling[1].Store(false)
	_, err = n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
	n.links.SetDown(false, 0)
	n.relays[1].refill(t.Context())
	n.links.SetDown(true, 0)
	require.Equal(t, []int64{10}, n.find(Received, inSlot(5)))
	n.refilling[1].Store(true)
	require.Equal(t, []int64{10}, n.find(Received, inSlot(5)), "repair has other work")
}

func TestAVoterThatGetsItsSeatBackIsRepairedAnew(t *testing.T) {
	n, group := newNetwork(t), new(replicated.Group)
	config := n.relays[1].config
	config.Dir, config.Group = t.TempDir(), group
	returning, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, returning.Close()) })
	returning.refill(t.Context())
	require.True(t, returning.hasAllBids())

	n.bid(5, 0, 10, 0, follower) // its stand-in
	n.refilling[1].Store(true)
	group.SetView(replicated.View{Roster: n.links.Roster, From: 10})
	n.links.SetDown(true, 0)
	_, err = n.relays[2].Find(t.Context(), All(Received))
	requireRefusal(t, err, auction.Unavailable)
}

func TestAPageGoesPastItsFirstSlot(t *testing.T) {
	n := newNetwork(t)
	for wei := range uint64(4) {
		n.bid(6, 0, 20+wei, int(wei%3), int((wei+1)%3))
		n.bid(5, 0, 10+wei, int(wei%3), int((wei+1)%3))
	}
	page := func(cursor auction.Slot, limit int) []int64 {
		return n.find(Received, func(q *Query) { q.Newest, q.Limit, q.PastFirstSlot = cursor, limit, true })
	}
	require.Equal(t, []int64{23, 22, 21, 20, 13}, page(6, 2))
	require.Equal(t, []int64{13, 12, 11, 10}, page(5, 2))
	require.Equal(t, []int64{23, 22, 21, 20, 13, 12}, page(6, 6))
}

func TestAGuessThatNamesAValidBidReplacesOneThatNamesNone(t *testing.T) {
	n := newNetwork(t)
	bid := n.bid(5, 0, 10)
	for _, sale := range []Sale{{Bid: bid, TraceOnly: true}, {Bid: bid, Value: bid.Rank.Value}, {Bid: bid, TraceOnly: true}} {
		require.NoError(t, n.relays[0].Sold(sale))
	}
	require.Equal(t, []int64{10}, n.find(Delivered, unfiltered))
}

func TestARowSaysThatItsValueIsInferredUntilSomeRelayIsSure(t *testing.T) {
	n := newNetwork(t)
	bids := n.rebid(5, []uint64{10, 20, 30})
	for _, c := range []struct {
		record     func(*auction.Bid) error
		given, row int
		inferred   bool
	}{
		{n.relays[0].marked(estimateMark), 1, 1, true},
		{n.relays[1].marked(inferenceMark), 2, 2, true},
		{n.relays[2].marked(inferenceMark), 0, 0, true},
		{n.relays[0].marked(inferenceMark), 2, 0, true},
		{n.relays[2].marked(likelyMark), 2, 2, true},
		{n.relays[0].marked(inferenceMark), 0, 2, true},
		{n.relays[1].Deliver, 1, 1, false},
		{n.relays[2].marked(inferenceMark), 0, 1, false},
	} {
		require.NoError(t, c.record(bids[c.given]))
		rows, err := n.relays[follower].Find(t.Context(), All(Delivered))
		require.NoError(t, err)
		require.Len(t, rows, 1)
		require.Equal(t, bids[c.row].Rank, rows[0].Rank)
		require.Equal(t, c.inferred, rows[0].IsInferred())
	}
}

func TestARelayWithNoDiskDoesNotKeepSendingARowThatAQuorumHas(t *testing.T) {
	n := newNetwork(t)
	r := n.relays[follower]
	require.NoError(t, r.delivered.DB().Close())
	require.NoError(t, r.Deliver(n.bid(5, 0, 10)))
	require.Empty(t, r.unsaved.records)
	require.Equal(t, []int64{10}, n.find(Delivered, unfiltered))
}
