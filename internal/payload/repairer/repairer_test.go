package repairer

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

var noon = time.Unix(1_800_000_000, 0)

// cluster is three voters in three regions, with real stores and transfers on a fake clock and network.
type cluster struct {
	t        *testing.T
	roster   *roster.Roster
	relays   [3]*relay
	handlers sync.Map
	blocks   []storetest.Block
	// later is added to the last closed slot.
	later atomic.Uint64
	// linkBits is the speed at which each relay can send, and sent the bytes between them.
	linkBits int64
	sent     atomic.Int64
	// in only measures what reaches each relay, and delays nothing.
	in [3]queue
}

type relay struct {
	*Repairer
	cluster *cluster
	id      roster.RelayID
	files   vfs.FS
	disk    *store.Store
	stop    func()

	mayBePutBack atomic.Bool

	out queue
}

// queue is one direction of a relay's link.
type queue struct {
	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration
}

// add returns how long some bytes take to pass.
func (q *queue) add(bytes int, linkBits int64) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	wait := max(time.Until(q.freeAt), 0) + time.Duration(int64(bytes)*8*int64(time.Second)/linkBits)
	q.freeAt, q.longest = time.Now().Add(wait), max(q.longest, wait)
	return wait
}

func (q *queue) longestWait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.longest
}

func (r *relay) Handle(_ transport.Channel, handler func(roster.RelayID, []byte)) {
	r.cluster.handlers.Store(r.id, handler)
}

func (r *relay) Send(to roster.RelayID, _ transport.Channel, msg []byte) {
	r.cluster.sent.Add(int64(len(msg)))
	time.AfterFunc(50*time.Millisecond, func() {
		if handler, ok := r.cluster.handlers.Load(to); ok {
			handler.(func(roster.RelayID, []byte))(r.id, msg)
		}
	})
}

func (r *relay) SendBulk(to roster.RelayID, ch transport.Channel, parts [][]byte, _ transport.Urgency) {
	msg := bytes.Join(parts, nil)
	if r.cluster.linkBits == 0 {
		r.Send(to, ch, msg)
		return
	}
	time.AfterFunc(r.out.add(len(msg), r.cluster.linkBits), func() {
		r.cluster.in[to].add(len(msg), r.cluster.linkBits)
		r.Send(to, ch, msg)
	})
}

func lastClosed() auction.Slot { return 100 }

func threeVoters(t testing.TB) *roster.Roster {
	members, err := roster.New([]roster.Member{{ID: 0, Region: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	require.NoError(t, err)
	return members
}

func newCluster(t *testing.T, bids int) *cluster { return (&cluster{t: t}).fill(bids) }

func (c *cluster) fill(bids int) *cluster {
	t := c.t
	c.roster = threeVoters(t)
	for _, id := range c.roster.AllVoters() {
		c.start(id, vfs.NewMem())
	}
	builder := storetest.NewBuilder(1)
	blob := builder.Pieces(1, 20_000)
	for i := range bids {
		b := builder.Block(auction.Slot(i/20), blob)
		c.blocks = append(c.blocks, b)
		for _, r := range c.relays[:2] {
			require.NoError(t, r.disk.Put(b.Bid, b.Payload, noon))
		}
	}
	c.settle()
	return c
}

func (c *cluster) start(id roster.RelayID, files vfs.FS) { c.startWith(id, files, func() {}) }

// startWith calls opened between the opening of the store and the start of repair.
func (c *cluster) startWith(id roster.RelayID, files vfs.FS, opened func()) {
	intact := false
	if old := c.relays[id]; old != nil {
		old.stop()
		intact = old.files == files
	}
	r := &relay{cluster: c, id: id, files: files, disk: storetest.Open(c.t, store.Options{FS: files})}
	opened()
	r.Repairer = New(Config{Self: id, Term: repair.Term{Roster: c.roster}, Network: r, Store: r.disk, Closed: func() auction.Slot { return lastClosed() + auction.Slot(c.later.Load()) }, MayBePutBack: r.mayBePutBack.Load, LinkBitsPerSecond: c.linkBits})
	if !intact {
		require.NoError(c.t, r.Doubt())
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })
	r.stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(r.stop)
	c.relays[id] = r
}

func (c *cluster) settle() {
	c.t.Helper()
	for start := time.Now(); slices.ContainsFunc(c.relays[:], func(r *relay) bool { return r.Pending() > 0 }); {
		require.Less(c.t, time.Since(start), time.Minute, "repair never finished")
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *cluster) requireTwoCopies() {
	c.t.Helper()
	for _, b := range c.blocks {
		copies := 0
		for _, r := range c.relays {
			if _, p, err := r.disk.Get(b.Ref()); err == nil {
				require.Equal(c.t, b.Payload, p)
				record, err := r.disk.Record(b.Ref())
				require.NoError(c.t, err)
				require.Equal(c.t, store.Record{Bid: b.Bid, ReceivedAt: noon}, record)
				copies++
			}
		}
		require.GreaterOrEqual(c.t, copies, 2)
	}
}

func TestWipingEveryRelayInTurnLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 60)
		for _, id := range c.roster.AllVoters() {
			c.start(id, vfs.NewMem())
			c.settle()
			c.requireTwoCopies()
		}
	})
}

func TestScrubbingFindsAndHealsALostPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 40)
		time.Sleep(time.Second)
		require.NoError(t, c.relays[0].files.RemoveAll(storetest.Dir+"/packs"))
		time.Sleep(2 * scrubRest)
		c.settle()
		c.requireTwoCopies()
	})
}

func FuzzMessages(f *testing.F) {
	for _, msg := range []repair.Message{
		{Hello: &repair.Hello{Reply: true}},
		{Query: &repair.Query{Slots: repair.Span{First: 9, Last: 1}}},
		{Query: &repair.Query{Slots: repair.Span{First: 9, Last: 1}, Sealed: true}},
		{Inventory: &repair.Inventory{Round: 1, Refs: make([]auction.Ref, 2), Floor: 3}},
		{Order: &repair.Order{From: 2, Refs: make([]auction.Ref, 1)}},
		{Stored: &repair.Stored{Soon: true}},
	} {
		f.Add(codec.Marshal(&message{Audit: &msg}))
	}
	f.Add(codec.Marshal(&message{Ask: &ask{Refs: make([]auction.Ref, 1)}}))
	f.Add(codec.Marshal(&message{Part: &part{Part: 3, Size: 1}}))
	f.Fuzz(func(t *testing.T, msg []byte) {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			c.start(0, vfs.NewMem())
			c.relays[1].Send(0, transport.Repair, msg)
			c.settle()
			c.requireTwoCopies()
		})
	})
}
