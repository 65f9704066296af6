package repairer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	scrubBytesPerSecond = 16 << 20
	// scrubRest is the average pause between two passes over the disk.
	scrubRest = time.Hour
	// scrubRetry is the pause after a pass that could not check everything.
	scrubRetry = 10 * time.Second
	// verdictPatience is how long a disk that may be a snapshot lists nothing, so that a plain reboot does not look like a loss.
	verdictPatience = 5 * time.Second
	// countedExactly bounds the time that an inventory takes, however long the history.
	countedExactly = 100_000
)

func (r *Repairer) list(request repair.List) {
	doubtful := r.config.MayBePutBack != nil && r.config.MayBePutBack()
	if doubtful && time.Since(r.start) < verdictPatience {
		return // the auditor asks again
	}
	disk := r.config.Store
	held, err := disk.Inventory(request.Slots.First, request.Slots.Last, repair.InventorySize)
	inventory := &repair.Inventory{Round: request.Round, Refs: held.Held, Unreadable: held.Unreadable, Floor: held.Floor, Writable: disk.Writable()}
	if from := disk.VouchesFrom(); from > 0 {
		// Voters with one retention delete a slot at slightly different times, and must not restore it in between.
		inventory.KeepsFrom = from + 1
	}
	if request.Count && held.Floor > request.Slots.First {
		older, _ := disk.Count(request.Slots.First, held.Floor-1, countedExactly) // listing those slots will meet any error
		inventory.Older = uint32(older)
	}
	if err != nil {
		r.config.Logger.Warn("cannot list the stored bids", "error", err)
		inventory = &repair.Inventory{Round: request.Round, Failed: true}
	}
	if doubtful {
		inventory.WholeFrom = repair.Refilling
	}
	r.step(func(m *repair.Machine, now time.Duration) { m.Listed(now, request.Auditor, inventory) })
}

// note travels with a copy.
type note struct {
	Auditor    roster.RelayID
	ReceivedAt int64 // Unix nanoseconds
}

func (r *Repairer) send(order repair.Copy) {
	record, err := r.config.Store.Record(order.Ref)
	if err != nil {
		return // the auditor's next look will show that this voter lacks it
	}
	r.payloads.Send(placement.At(order.To), order.Ref, codec.Marshal(&note{Auditor: order.Auditor, ReceivedAt: record.ReceivedAt.UnixNano()}), transport.Background, nil)
}

type arrivedCopy struct {
	note
	bid      *auction.Bid
	payload  payload.Payload
	newBytes int
}

// arrived waits for a writer, so that a slow disk holds further copies back.
func (r *Repairer) arrived(_ roster.RelayID, bid *auction.Bid, rawNote []byte, newBytes int) {
	c := arrivedCopy{newBytes: newBytes}
	if c.bid, c.payload = r.payloads.Cached(bid.Ref()); c.bid == nil || codec.Unmarshal(rawNote, &c.note) != nil {
		return
	}
	select {
	case r.copies <- c:
	case <-r.done:
	}
}

func (r *Repairer) write(c arrivedCopy) {
	if err := r.config.Store.Put(c.bid, c.payload, time.Unix(0, c.ReceivedAt)); err != nil {
		r.config.Logger.Debug("cannot store a repaired copy", "slot", c.bid.Key.Slot, "error", err)
		return
	}
	stored := repair.Stored{Ref: c.bid.Ref(), Bytes: uint32(c.newBytes)}
	r.step(func(m *repair.Machine, now time.Duration) { m.Copied(now, c.Auditor, stored) })
}

func (r *Repairer) scrubLoop(ctx context.Context) {
	for {
		rest := scrubRest/2 + rand.N(scrubRest)
		if err := r.scrub(ctx); err != nil {
			r.config.Logger.Warn("cannot check the stored bids", "error", err)
			rest = scrubRetry
		} else if ctx.Err() == nil {
			r.config.Store.MarkChecked()
		}
		if !wait.For(ctx, rest) {
			return
		}
	}
}

// scrub reads every stored byte, newest slot first.
func (r *Repairer) scrub(ctx context.Context) error {
	pace := func(bytes int) bool { return wait.For(ctx, time.Duration(bytes)*time.Second/scrubBytesPerSecond) }
	last := r.config.Closed()
	if r.config.Store.Unchecked() {
		last = math.MaxUint64
	}
	var failed error
	for ctx.Err() == nil {
		refs, floor, err := r.config.Store.Refs(0, last, 1)
		if err != nil || len(refs) == 0 {
			return cmp.Or(err, failed)
		}
		if err := r.config.Store.Scrub(refs[0].Slot, pace); err != nil {
			failed = fmt.Errorf("slot %d: %w", refs[0].Slot, err)
		}
		if floor == 0 {
			break
		}
		last = floor - 1
	}
	return failed
}
