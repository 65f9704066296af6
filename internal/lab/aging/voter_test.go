package aging

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/payload/repairer"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// folder is a voter's data.
type folder struct {
	bids   vfs.FS
	ledger string
}

func (w *world) newFolder() folder { return folder{vfs.NewMem(), w.TempDir()} }

func (w *world) copyOf(from folder) folder {
	to := w.newFolder()
	_, err := vfs.Clone(from.bids, to.bids, storetest.Dir, storetest.Dir)
	require.NoError(w, err)
	require.NoError(w, os.CopyFS(to.ledger, os.DirFS(from.ledger)))
	require.NoError(w, os.CopyFS(to.ledger+"-slots", os.DirFS(from.ledger+"-slots")))
	return to
}

// voter has the parts of a relay that keep old bids, joined as package relay joins them.
type voter struct {
	world           *world
	id              roster.RelayID
	folder, backup  folder
	full            atomic.Bool
	hearsOnlyRepair atomic.Bool
	shelf           shelf
	receive         atomic.Pointer[func(roster.RelayID, []byte)]

	store    *store.Store
	repairer *repairer.Repairer
	ledger   *ledger.Ledger
	tables   *replicated.Group
	// stop is nil while it is down.
	stop func()
}

type disk struct {
	vfs.FS
	full *atomic.Bool
}

func (d disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{AvailBytes: store.DefaultReserve, TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40}, nil
}

// shelf is one voter's way to the archive.
type shelf struct {
	archive.Shelf
	down atomic.Bool
}

func (s *shelf) Put(ctx context.Context, name string, size int64, content io.Reader, md5 []byte) error {
	if s.down.Load() {
		return syscall.EIO
	}
	return s.Shelf.Put(ctx, name, size, content, md5)
}

func (v *voter) Handle(_ transport.Channel, handler func(roster.RelayID, []byte)) {
	v.receive.Store(&handler)
}

func (v *voter) Send(to roster.RelayID, _ transport.Channel, msg []byte) {
	time.AfterFunc(40*time.Millisecond, func() {
		if !v.world.links.Ports[to].Down.Load() || v.world.voters[to].hearsOnlyRepair.Load() {
			(*v.world.voters[to].receive.Load())(v.id, msg)
		}
	})
}

func (v *voter) SendBulk(to roster.RelayID, ch transport.Channel, parts [][]byte, _ transport.Urgency) {
	v.Send(to, ch, bytes.Join(parts, nil))
}

func (v *voter) start(intact bool) {
	w, quiet := v.world, slog.New(slog.DiscardHandler)
	times := timetable.Timetable{SlotDuration: slotTime, Retention: w.retention}
	bids, err := store.Open(storetest.Dir, store.Options{FS: disk{v.folder.bids, &v.full}})
	require.NoError(w, err)

	found := bids.WholeFrom()
	var rows *ledger.Ledger
	filler := archive.NewFiller(archive.Config{Shelf: &v.shelf, Store: bids, Closed: w.closed, Pace: pace.New(1e10, nil), Logger: quiet})
	config := repairer.Config{
		Self: v.id, Term: repair.Term{Roster: w.links.Roster}, Network: v, Store: bids, Closed: w.closed,
		Deleting: func(before auction.Slot) { rows.Retire(before) },
	}
	if w.archives {
		config.Archive = filler
	}
	repairs, tables := repairer.New(config), &replicated.Group{Doubted: !intact}
	if !intact {
		require.NoError(w, repairs.Doubt())
	}
	rows, err = ledger.Open(ledger.Config{
		Dir: v.folder.ledger, Self: v.id, Roster: w.links.Roster, Peers: w.links.Ports[v.id], Group: tables, Store: bids, Closed: w.closed,
		SettledBelow: w.closed, FoundWholeFrom: found, Copied: !intact, FirstUnsold: func() auction.Slot { return w.sold },
		Repaired: func() bool { return repairs.Progress().Whole }, Refilling: func() bool { return bids.WholeFrom() == repair.Refilling },
		TraceSlots: func() auction.Slot { return w.traceSlots }, KeepFrom: times.KeepFrom, AwaitLull: func(context.Context) {}, Logger: quiet,
	})
	require.NoError(w, err)

	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	running.Go(func() { repairs.Run(ctx) })
	running.Go(func() { rows.Run(ctx) })
	running.Go(func() {
		for range wait.Every(ctx, 250*time.Millisecond) {
			repairs.Progress()
			assert.NoError(w, repairs.Expire(rows.Expirable(times.KeepFrom(w.closed()+1))))
		}
	})
	if w.archives {
		running.Go(func() { filler.Run(ctx) })
	}
	w.links.Ports[v.id].Down.Store(false)
	v.store, v.repairer, v.ledger, v.tables = bids, repairs, rows, tables
	v.stop = func() {
		v.stop = nil
		v.hearsOnlyRepair.Store(false)
		w.links.Ports[v.id].Down.Store(true)
		cancel()
		running.Wait()
		assert.NoError(w, rows.Close())
		assert.NoError(w, bids.Close())
	}
}

func (v *voter) isUp() bool { return v.stop != nil }

func (v *voter) isPending() bool {
	return v.repairer.Pending()+v.tables.Pending()+v.ledger.Pending() > 0
}

func (v *voter) holds(bid *auction.Bid) bool {
	return len(v.store.Lacks([]auction.Ref{bid.Ref()})) == 0
}
