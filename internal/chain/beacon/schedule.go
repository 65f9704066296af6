package beacon

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// specSlots is how long the spec of a node that no longer answers still counts.
const specSlots = 2

// keepSchedule reads the spec again each slot. A node that is upgraded ends its
// stream and is read as it reconnects, but one behind a proxy may change unseen.
func (f *follower) keepSchedule(ctx context.Context) {
	for range wait.Every(ctx, f.network.SlotDuration) {
		if err := f.refreshSchedule(ctx); err != nil {
			f.logger.Debug("cannot read the spec", "node", f.feed.node.name, "error", err)
		}
	}
}

func (f *follower) refreshSchedule(ctx context.Context) error {
	schedule, err := f.feed.node.readSchedule(ctx, f.network)
	if err != nil {
		return err
	}
	f.update(func() {
		f.feed.schedule, f.feed.scheduleAt = schedule, time.Now()
		if agreed := scheduleOf(f.feeds, time.Now().Add(-specSlots*f.network.SlotDuration)); !reflect.DeepEqual(agreed, f.network.Current()) {
			f.network.Revise(agreed)
			f.logger.Info("the chain's schedule has changed", "forks", agreed.Forks, "blob_limits", agreed.BlobSchedule)
			f.warnOfUnsupportedFork()
		}
	})
	return nil
}

func (c *Client) warnOfUnsupportedFork() {
	if s := c.network.Current(); s.UnsupportedEpoch != 0 {
		c.logger.Warn("the chain has scheduled a fork that this version cannot serve: upgrade Tollgate before it", "epoch", s.UnsupportedEpoch, "fork", s.UnsupportedName)
	}
}

// scheduleOf returns the schedule that most nodes have given since a time. Nodes are upgraded one at a time,
// so a tie goes to the schedule that knows of more changes, and then to the first node's.
// At least one feed must have given one.
func scheduleOf(feeds []*feed, since time.Time) *eth.Schedule {
	var given []*eth.Schedule
	for _, f := range feeds {
		if f.schedule != nil && !f.scheduleAt.Before(since) {
			given = append(given, f.schedule)
		}
	}
	votes := func(s *eth.Schedule) int {
		return len(slices.DeleteFunc(slices.Clone(given), func(other *eth.Schedule) bool { return !reflect.DeepEqual(s, other) }))
	}
	return slices.MaxFunc(given, func(a, b *eth.Schedule) int {
		return cmp.Or(cmp.Compare(votes(a), votes(b)), cmp.Compare(changesIn(a), changesIn(b)))
	})
}

func changesIn(s *eth.Schedule) int {
	changes := len(s.BlobSchedule) + len(s.Forks) + len(s.SlotLengths)
	if s.UnsupportedEpoch != 0 {
		changes++
	}
	return changes
}
