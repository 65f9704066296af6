package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Rows that have outlived their bids are mended once the loss or replacement of a minority of regions' disks would end their list.
// A voter with no tenure of such a slot then fetches the whole list, and so earns one.
//
// A share would not do. If rows moved, a voter that is restored from a backup would vouch without those that it had been given.

const (
	// sparePercent is the share of the disk that mending leaves for bids.
	sparePercent = 5
	// mendBytesPerSecond bounds what it draws from peers.
	mendBytesPerSecond = 8 << 20
)

var (
	errNoTenure   = errors.New("this voter's bids have yet to be repaired")
	errUnrepaired = errors.New("another voter has yet to say what it has")
	errSafeAgain  = errors.New("other voters now vouch for the list")
	errNoRoom     = errors.New("the disk is too full")
)

// footing names the tenure that goes on. Mending is for the slots before its first.
type footing struct{ from, wholeFrom, first auction.Slot }

func (t *tenures) footing() (f footing, growing bool) {
	if !t.Growing {
		return f, false
	}
	return footing{t.From, t.WholeFrom, t.List[len(t.List)-1].First}, true
}

// Pending is 1 until this voter knows that no list needs mending here, and otherwise 0.
func (l *Ledger) Pending() int {
	view, mended := l.delivered.View(), l.mended.Load()
	if !l.keepsTraces() || !view.Roster.Votes(l.config.Self) || mended != nil && mended.from == view.From && mended.wholeFrom == l.config.Store.WholeFrom() {
		return 0
	}
	return 1
}

// HoldsRetention reports whether no bid should expire for now. A disk in doubt has no tenure, so its deletions may end lists.
func (l *Ledger) HoldsRetention() bool {
	if l.isRefilling() {
		l.doubted.Store(true)
	}
	return l.config.TraceSlots > 0 && l.doubted.Load() && l.delivered.Roster().Votes(l.config.Self) && l.hasRoom()
}

func (l *Ledger) hasRoom() bool {
	space := l.config.Store.Space()
	return l.config.Store.Writable() && space.Free >= space.Total/100*sparePercent
}

// watchTraces looks once a slot, since another voter's loss may call for mending here.
func (l *Ledger) watchTraces(ctx context.Context) {
	var looked auction.Slot
	for range wait.Every(ctx, closePoll) {
		if closed := l.config.Closed(); closed != looked || l.Pending() > 0 {
			if err := l.mend(ctx); errors.Is(err, errNoRoom) && closed != looked {
				l.config.Logger.Warn("cannot restore old traces", "error", err)
			}
			looked = closed
		}
	}
}

func (l *Ledger) mend(ctx context.Context) error {
	members := l.delivered.View().Roster
	if !l.keepsTraces() || !members.Votes(l.config.Self) {
		return nil
	}
	l.Retire(max(l.missedBelow(), 1)) // a tenure counts only for retired slots
	own, _, err := l.readTenures()
	on, growing := own.footing()
	if err != nil || !growing || on.from != l.delivered.View().From {
		return errors.Join(err, errNoTenure)
	}
	expired := min(l.config.Store.ExpiredBelow(), l.config.KeepFrom(l.config.Closed()+2*openSlots)) // retention may have been lengthened
	past := tenure{max(expired, l.config.TraceSlots) - l.config.TraceSlots, on.first, votersOf(members)}
	frail, err := l.findFrail(ctx, past, own)
	for _, slots := range slices.Backward(frail) {
		l.mended.Store(nil)
		err = errors.Join(err, l.fetchLists(ctx, slots, own))
	}
	if err == nil {
		l.mended.Store(&on)
		l.doubted.Store(false)
	}
	return err
}

// askOthers is ask, with this voter's word as it will stand once the slots before its present tenure have expired.
func (l *Ledger) askOthers(ctx context.Context, q Query, own tenures) ([]Row, *coverage, error) {
	l.config.AwaitLull(ctx)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	rows, heard, err := l.ask(ctx, q, func(int) {})
	if on, _ := own.footing(); err == nil {
		heard.note(l.config.Self, holding{Expiry: expiry{Below: on.first, Tenures: slices.Concat(own.List, own.Firsthand)}})
	}
	return rows, heard, err
}

// findFrail returns the parts of a tenure that this voter should earn, oldest first. With an error there may be more.
func (l *Ledger) findFrail(ctx context.Context, past tenure, own tenures) (frail []tenure, _ error) {
	if past.First >= past.End {
		return nil, nil
	}
	_, heard, err := l.askOthers(ctx, Query{Kind: Received, Oldest: past.First, Newest: past.End - 1}, own)
	if err != nil {
		return nil, err
	}
	for _, part := range heard.split(past) {
		switch claims := heard.claims(part.First, past.Voters); {
		case !claims(l.config.Self) && heard.isFrail(part.First):
			frail = joined(frail, part)
		case errors.Is(heard.without(l.config.Group.Gone()).judge(part.First, heard.rosters()), errIncomplete):
			err = cmp.Or(err, errUnrepaired)
		}
	}
	for _, h := range heard.heard {
		if h.Partial {
			return frail, cmp.Or(err, errUnrepaired)
		}
	}
	return frail, err
}

// fetchLists works down from a tenure's last slot, and claims each once it has all of its rows.
func (l *Ledger) fetchLists(ctx context.Context, left tenure, own tenures) error {
	q := All(Received)
	for q.Oldest = left.First; left.First < left.End; {
		q.Newest = left.End - 1
		copies, heard, err := l.askOthers(ctx, q, own)
		if err != nil {
			return err
		}
		rows, read, done := merge(q, copies), left, left
		if len(rows) >= q.Limit {
			q.After = &rows[len(rows)-1]
			read.First, done.First = q.After.Key.Slot, q.After.Key.Slot+1
		}
		for _, part := range heard.split(read) {
			if err := heard.judge(part.First, heard.rosters()); err != nil {
				return err
			}
		}
		if !heard.isFrail(q.Newest) {
			return errSafeAgain
		} else if err := l.keepLists(rows, done, own); err != nil {
			return err
		}
		left.End = done.First
		wait.For(ctx, time.Duration(len(copies))*rowSize*time.Second/mendBytesPerSecond)
	}
	return nil
}

func (l *Ledger) keepLists(rows []Row, done tenure, own tenures) (err error) {
	if len(rows) > 0 && !l.hasRoom() {
		return errNoRoom
	} else if err := l.table.change(Received, addRow, rows); err != nil || done.First == done.End {
		return err
	}
	began, _ := own.footing()
	unsaved := l.changeTenures(func(t *tenures) {
		if on, growing := t.footing(); !growing || on != began {
			err = errNoTenure // the earlier pages may have been lost
			return
		}
		last := len(t.List) - 1
		t.List = append(joined(slices.Clone(t.List[:last]), done), t.List[last])
	})
	return errors.Join(err, unsaved)
}

// joined adds a tenure to a list, as part of one that it touches if it can.
func joined(list []tenure, next tenure) []tenure {
	for i, t := range list {
		if next.First <= t.End && t.First <= next.End && slices.Equal(t.Voters, next.Voters) {
			list[i].First, list[i].End = min(t.First, next.First), max(t.End, next.End)
			return list
		}
	}
	return appended(list, next)
}

// split cuts a tenure wherever some voter's word changes.
func (c *coverage) split(whole tenure) (parts []tenure) {
	cuts := []auction.Slot{whole.End}
	for _, h := range c.heard {
		cuts = append(cuts, h.Expiry.Below)
		for _, t := range h.Expiry.Tenures {
			cuts = append(cuts, t.First, t.End)
		}
	}
	slices.Sort(cuts)
	for _, cut := range cuts {
		if whole.First < cut && cut <= whole.End {
			parts, whole.First = append(parts, tenure{whole.First, cut, whole.Voters}), cut
		}
	}
	return parts
}

// isFrail reports whether a slot's list is whole, but would not be if a minority of regions were wiped. A silent one may have been.
func (c *coverage) isFrail(slot auction.Slot) bool {
	if c.judge(slot, c.rosters()) != nil {
		return false
	}
	return slices.ContainsFunc(c.rosters(), func(members *roster.Roster) bool {
		return c.endsWithout(slot, members, 0, int(members.Regions())-members.Majority())
	})
}

// endsWithout tries the loss of each choice of some regions, from one on.
func (c *coverage) endsWithout(slot auction.Slot, members *roster.Roster, from roster.Region, regions int) bool {
	if regions == 0 {
		return c.judge(slot, c.rosters()) != nil
	}
	for region := from; region < members.Regions(); region++ {
		if c.without(members.Voters(region)).endsWithout(slot, members, region+1, regions-1) {
			return true
		}
	}
	return false
}

func (c *coverage) without(wiped []roster.RelayID) *coverage {
	rest := &coverage{previous: c.previous, newest: c.newest, heard: maps.Clone(c.heard)}
	for _, id := range wiped {
		rest.heard[id] = holding{Expiry: expiry{Below: lastSlot}}
	}
	return rest
}
