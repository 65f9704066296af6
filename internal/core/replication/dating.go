package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A bid's date is the links' floor, and a slack for its copies and syncs. A late date delays every relay,
// and an early one only makes dated requests wait for receipts. So the slack covers only the quick copies.

const (
	// usualSync is the slack of a bid with no bytes, until some have been timed.
	usualSync = 4 * time.Millisecond
	// maxSlack keeps a stall from delaying the bids that follow it.
	maxSlack = 150 * time.Millisecond
	// timings is how many receipts the slack is learned from.
	timings = 12
)

// launch is this relay's first sending of a payload.
type launch struct {
	bid    *auction.Bid
	at     time.Duration
	bytes  int
	staged bool
	// untimed are the regions whose receipts have yet to come.
	untimed roster.Regions
}

// timing is how much longer than expected a receipt took.
type timing struct{ at, excess time.Duration }

func (r *Replicator) regionsOf(holders placement.Placement) (regions roster.Regions) {
	for _, group := range holders {
		regions = regions.With(r.Roster.RegionOf(group[0]))
	}
	return regions
}

// noteLaunch notes a payload's sending, unless its staged copies have gone ahead.
func (r *Replicator) noteLaunch(f *facts, upload Upload, holders placement.Placement, staged bool) {
	if f.launch != nil && f.launch.staged && !staged {
		return
	}
	if f.launch = (&launch{upload.Bid, r.Now, upload.NewBytes, staged, r.regionsOf(holders).Without(r.Self.Region)}); upload.Metered {
		f.launch.bytes = 0
	}
}

// time learns from the receipt for a copy that this relay sent to another region.
func (r *Replicator) time(f *facts, m *message.Receipt) {
	l, region := f.launch, m.Receipt.Region
	if l == nil || m.Write.Entry != r.Self.ID || m.Write.Staged != l.staged || !l.untimed.Has(region) {
		return
	}
	l.untimed = l.untimed.Without(region)
	took := r.Now - l.at - r.Peers.RoundTrip(region)
	r.timings = append(r.timings[max(len(r.timings)+1-timings, 0):], timing{r.Now, took - r.usualSlack(l.bytes)})
}

// usualSlack allows for half of the bytes, since most leave while the bid is uploaded and checked.
func (r *Replicator) usualSlack(bytes int) time.Duration { return usualSync + r.TransferTime(bytes)/2 }

// slack would have been enough for a quarter of this slot's last receipts. Those that it lacks count as usual, so one slow bid changes nothing.
func (r *Replicator) slack(bytes int) time.Duration {
	excesses := make([]time.Duration, timings)
	for i, t := range r.timings {
		if r.Now-t.at < r.SlotDuration {
			excesses[i] = t.excess
		}
	}
	slices.Sort(excesses)
	return min(max(r.usualSlack(bytes)+excesses[timings/4-1], 0), maxSlack)
}

// date dates a valid bid that has been launched to its holders.
func (r *Replicator) date(f *facts, holders placement.Placement) message.Date {
	l, to := f.launch, r.regionsOf(holders)
	floor := r.Peers.Floor(roster.Regions(0).With(r.Self.Region), to, r.Now)
	wait := l.at + floor + r.slack(l.bytes) - r.Now
	if !r.counts(message.Write{Slot: f.slot, Staged: l.staged}) {
		wait = max(wait, floor+r.slack(0))
	}
	seconded, doubtful := r.node.ForecastSecond(l.bid)
	if r.pace.Late { // its date counts on no receipt that has yet to come, so it is echoed only once it is stored
		to = roster.Regions(0).With(r.Self.Region)
	}
	return r.stamps.DateBid(l.bid, to, max(wait, seconded), doubtful)
}

// redate dates a bid that is sent to more regions, for voters that have given up on it by then.
func (r *Replicator) redate(x *replication, asked placement.Placement) message.Date {
	held := x.facts.receipts.Regions()
	to := held | r.regionsOf(asked)
	return r.stamps.DateBid(x.Bid, to, r.Peers.Floor(held.With(r.Self.Region), to, r.Now)+r.slack(x.NewBytes), x.facts.unseconded)
}
