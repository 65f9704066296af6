package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// mostWatched is several seconds of the network's launches.
	mostWatched = 256
	// A launch may be in a queue once it has had no receipt for usualReceipt. Any receipt within promptReceipt shows that it was not.
	usualReceipt, promptReceipt = 50 * time.Millisecond, 100 * time.Millisecond
)

// watched is a launch from any region, whose receipts tell this relay of the network's queues.
type watched struct {
	id    auction.Hash
	slot  auction.Slot
	entry roster.RelayID
	// leftAt is when it had left its entry relay.
	leftAt time.Duration
	held   roster.Regions
	// prompt is set if any region has stored it in good time, so that only a fault explains the rest.
	prompt bool
}

// watch has the launches that a relay has heard of, oldest first.
type watch struct {
	*host.Host
	list []watched
}

func (w *watch) add(bid *auction.Bid, entry roster.RelayID) {
	leftAt := w.Now - w.Peers.OneWay(w.Roster.RegionOf(entry), w.Self.Region)
	w.list = append(w.list[max(len(w.list)+1-mostWatched, 0):], watched{id: bid.StepID(), slot: bid.Key.Slot, entry: entry, leftAt: leftAt})
}

func (w *watch) forget(oldest auction.Slot) {
	w.list = slices.DeleteFunc(w.list, func(l watched) bool { return l.slot < oldest || w.Now > l.leftAt+timedFor })
}

// late returns how much later than the links explain a region's receipt would be if it came now.
func (w *watch) late(l *watched, holder roster.Region) time.Duration {
	return w.Now - l.leftAt - w.Peers.OneWay(w.Roster.RegionOf(l.entry), holder) - w.Peers.OneWay(holder, w.Self.Region)
}

func (w *watch) time(m *message.Receipt) {
	for i := range slices.Backward(w.list) {
		if l, holder := &w.list[i], m.Receipt.Region; l.entry == m.Write.Entry && l.id == m.Write.ID {
			late := w.late(l, holder)
			l.held, l.prompt = l.held.With(holder), l.prompt || late < promptReceipt
			w.Peers.Stored(holder, late, w.Now)
			w.reckon()
			return
		}
	}
}

// overdue returns, for each entry region, how late its oldest launch is of those that may be in queues.
// One that has been stored promptly clears all that left before it.
func (w *watch) overdue() (late [roster.MaxRegions]time.Duration) {
	for i := range slices.Backward(w.list) {
		l := &w.list[i]
		stored := w.Roster.MostRegions(l.held.Has)
		if stored && l.prompt || w.Now > l.leftAt+waitLimit {
			break
		}
		if home := w.Roster.RegionOf(l.entry); !stored && !l.prompt {
			late[home] = w.late(l, home)
		}
	}
	return late
}

func (w *watch) anyQueued() bool {
	late := w.overdue()
	return slices.Max(late[:]) > usualReceipt
}

// reckon tells of a backlog before any receipt can. It takes launches from most regions, since a dead entry relay's are overdue too.
func (w *watch) reckon() {
	late := w.overdue()
	slices.Sort(late[:])
	w.Peers.Overdue(late[len(late)-w.Roster.Majority()])
}
