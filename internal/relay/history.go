package relay

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ops/backup"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/payload/repairer"
)

// archivePercent is the share of the link that uploads to the archive may take, between bursts of bids.
const archivePercent = 50

// recordPatience is how long a backup waits for the last slots' records.
const recordPatience = 2500 * time.Millisecond

// archived is the relay's archive. Its filler and reader are nil if it has none.
type archived struct {
	closed archive.ClosedStore
	filler *archive.Filler
	reader *archive.Reader
}

func (r *Relay) openArchive() repairer.Archive {
	shelf := r.setup.Shelf
	if shelf == nil {
		return nil
	}
	uploads := pace.New(r.linkBits()/8*archivePercent/100, func(ctx context.Context) { r.repairer.AwaitTurn(ctx) })
	r.archive.reader = archive.NewReader(shelf, r.network.ID())
	r.archive.filler = archive.NewFiller(archive.Config{Shelf: shelf, Store: r.store, Network: r.network.ID(), Closed: r.lastClosedSlot, Pace: uploads, Logger: r.log})
	return r.archive.filler
}

func (r *Relay) closedStore() archive.ClosedStore {
	return archive.ClosedStore{Shelf: r.setup.Shelf, Network: r.network.ID(), Dir: r.bidsDir(), Pace: pace.New(r.linkBits()/8*archivePercent/100, nil)}
}

func (r *Relay) linkBits() int64 { return int64(r.setup.Relay.BulkMbit) * 1_000_000 }

// expiredBelow returns how far retention may have deleted bids. A new disk's own deletions lag behind that.
func (r *Relay) expiredBelow() auction.Slot {
	return max(r.ledger.DeletedBelow(), r.timetable.KeepFrom(r.newestSlot()))
}

func (r *Relay) newestSlot() auction.Slot {
	return max(r.auctions.Newest(), r.network.SlotAt(r.networkTime())+1)
}

// firstUnsold is the first slot in which a quorum that has just started would vote.
func (r *Relay) firstUnsold() auction.Slot {
	if now := r.wallClock(); !now.Before(r.network.GenesisTime) {
		return r.network.SlotAt(now) + 2
	}
	return 0
}

func (r *Relay) goneVoters() (gone []roster.RelayID) {
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { gone, _ = l.Gone(now) })
	return gone
}

var errSettled = errors.New("its slot was over before it reached the disk, so it counts as no copy")

func (r *Relay) settledBelow() auction.Slot {
	return r.timetable.SettledBelow(r.now().Wall, r.auctions.Newest())
}

var _ ingest.Archive = measured{}

// IsArchived reports whether the archive may have the only copies of a slot's bids. A refilled disk cannot know what the one before it deleted.
func (r *Relay) IsArchived(slot auction.Slot) bool {
	return r.archive.reader != nil && (slot < r.expiredBelow() || slot < r.store.WholeFrom() && !timetable.IsLive(slot, r.newestSlot()))
}

// savedBids is the store, with the archive behind it.
type savedBids struct{ *Relay }

func (r savedBids) Get(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	bid, p, err := r.store.Get(ref)
	if err != nil && r.IsArchived(ref.Slot) {
		if bid, p, err = r.archive.reader.Get(ref); err != nil {
			r.log.Warn("could not read a bid from the archive", "slot", ref.Slot, "error", err)
		}
	}
	return bid, p, err
}

func (r savedBids) IsDistant(ref auction.Ref) bool {
	return r.IsArchived(ref.Slot) && len(r.store.Lacks([]auction.Ref{ref})) > 0
}

func (r savedBids) find(slot auction.Slot, blockHash auction.Hash) (valid, staged []*auction.Bid, err error) {
	valid, staged, err = r.store.FindWithStaged(slot, blockHash)
	if err == nil && len(valid) == 0 && r.IsArchived(slot) {
		valid, err = r.archive.reader.Find(slot, blockHash)
	}
	return valid, staged, err
}

// unlessExpired keeps a relay from saying that a bid was never saved, or blaming its peers alone, when the disks have deleted its slot.
func (r *Relay) unlessExpired(ctx context.Context, slot auction.Slot, err error) error {
	refusal, ok := errors.AsType[*auction.Refusal](err)
	if ok && refusal.Code == auction.UnknownBid && slot >= r.expiredBelow() && !timetable.IsLive(slot, r.newestSlot()) {
		if lapsed, unsure := r.ledger.HasLapsed(ctx, slot); !lapsed {
			return cmp.Or(unsure, err)
		}
	}
	switch {
	case !ok || slot >= r.expiredBelow():
	case refusal.Code == auction.UnknownBid:
		return auction.Refuse(auction.Expired, "slot %d is past the retention period, and no archive has such a bid", slot)
	case refusal.Code == auction.Unavailable && r.archive.reader != nil:
		return auction.Refuse(auction.Unavailable, "slot %d is only in the archive, which is down or damaged, unless the voters that read it are out of reach", slot)
	}
	return err
}

func (r *Relay) archiveStatus() *status.Archive {
	if r.archive.filler == nil {
		return nil
	}
	next, problem := r.archive.filler.Status()
	return &status.Archive{NextSlot: next, Problem: problem}
}

// snapshot serves `tollgate backup`.
func (r *Relay) snapshot(ctx context.Context, _ struct{}) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	r.ledger.AwaitRecords(ctx)
	return struct{}{}, backup.Snapshot(r.setup.Relay.DataDir, r.store.Snapshot, r.tables.Snapshot)
}
