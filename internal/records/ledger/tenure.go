package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A received bid's row may outlive the bid. Nothing repairs it then, so each voter remembers the slots whose rows it can
// vouch for. A slot's bids were each on a quorum, so its rows are all found unless the voters that do not vouch are a quorum too.

// maxTenures is years of wipes and changes of roster. Beyond it, the oldest slots count as expired.
const maxTenures = 512

var tenuresKey = []byte("TENURES")

// tenure is some slots, from First to before End, whose bids were on a quorum of
// certain voters. One of them has lost none of its own since, and gave each a row before it deleted it.
type tenure struct {
	First, End auction.Slot
	Voters     []roster.Member
}

func (t tenure) has(slot auction.Slot) bool { return t.First <= slot && slot < t.End }

// tenures is what the ledger keeps of them.
type tenures struct {
	// List counts only below Retired, the slot before which bids have been deleted.
	List    []tenure
	Retired auction.Slot
	// Growing is set while the last tenure goes on. It began under the roster of slot From, on a disk that was whole from WholeFrom.
	Growing         bool
	From, WholeFrom auction.Slot
}

func (t *tenures) clip(first, end auction.Slot) {
	for i := range t.List {
		t.List[i].First, t.List[i].End = max(t.List[i].First, first), min(t.List[i].End, end)
	}
	isEmpty := func(t tenure) bool { return t.First >= t.End }
	t.Growing = t.Growing && !isEmpty(t.List[len(t.List)-1])
	t.List = slices.DeleteFunc(t.List, isEmpty)
}

func (l *Ledger) readTenures() (t tenures, stored []byte, err error) {
	if stored, err = l.table.claim(tenuresKey); stored != nil {
		err = json.Unmarshal(stored, &t)
	}
	return t, stored, err
}

// Retire gives a row to each bid that retention is about to delete, if rows are to outlive bids.
func (l *Ledger) Retire(before auction.Slot) {
	if l.config.TraceSlots == 0 {
		return
	}
	var err error
	for done := false; !done && err == nil; {
		done, err = l.indexSome(0, before-1)
	}
	if err == nil {
		err = l.reviewTenures(before)
	}
	if err != nil {
		l.config.Logger.Warn("some expiring bids leave no trace here", "before_slot", before, "error", err)
	}
}

// reviewTenures brings the tenures up to date. The bids before a slot all have rows.
func (l *Ledger) reviewTenures(retired auction.Slot) error {
	l.reviewing.Lock()
	defer l.reviewing.Unlock()
	t, stored, err := l.readTenures()
	if err != nil || stored == nil && l.config.TraceSlots == 0 {
		return err
	}
	disk, view, closed := l.config.Store, l.delivered.View(), l.config.Closed()
	refilling := l.config.Refilling != nil && l.config.Refilling()
	if refilling || disk.WholeFrom() != t.WholeFrom || disk.ExpiredBelow() > t.Retired {
		t.clip(0, t.Retired)
		t.Growing = false
	}
	if l.config.TraceSlots > 0 && !refilling && view.Roster.Votes(l.config.Self) && l.hasAllBids() {
		if !t.Growing || t.From != view.From {
			// Repair has not restored what may have expired by now. An auction opens up to two slots after the last has closed.
			t.List = append(t.List[max(len(t.List)+1-maxTenures, 0):], tenure{First: max(l.config.KeepFrom(closed+2), disk.ExpiredBelow()), Voters: votersOf(view.Roster)})
		}
		t.List[len(t.List)-1].End, t.Growing, t.From = closed+1, true, view.From
	}
	t.WholeFrom, t.Retired = disk.WholeFrom(), max(t.Retired, retired, disk.ExpiredBelow())
	t.clip(l.tracesFrom(), lastSlot)
	next, err := json.Marshal(t)
	if err != nil || bytes.Equal(next, stored) {
		return err
	}
	return l.table.setClaim(tenuresKey, stored, next)
}

const lastSlot = ^auction.Slot(0)

func votersOf(members *roster.Roster) (voters []roster.Member) {
	for _, id := range members.AllVoters() {
		voters = append(voters, roster.Member{ID: id, Region: members.RegionOf(id), Voter: true})
	}
	return voters
}

// tracesFrom returns the slot before which rows are removed.
func (l *Ledger) tracesFrom() auction.Slot {
	return max(l.config.Store.KeepsFrom(), l.config.TraceSlots) - l.config.TraceSlots
}

// expiry is what a voter says of the slots that it has deleted.
type expiry struct {
	Below   auction.Slot
	Tenures []tenure
}

// expiryFor must follow the reading of the rows, which may be removed at any time.
func (l *Ledger) expiryFor(q Query) (expiry, error) {
	below := l.config.Store.ExpiredBelow()
	if q.Kind != Received || q.Oldest >= below {
		return expiry{}, nil
	}
	t, _, err := l.readTenures()
	t.clip(q.Oldest, min(t.Retired, min(q.Newest, below)+1))
	return expiry{below, t.List}, err
}

var errExpired = auction.Refuse(auction.Expired, "this slot is past the retention period, and its bids can no longer all be listed")

// checkExpiry refuses an answer that deletions may have left short. One that spans slots lists whatever is left of those that have expired.
func (c *coverage) checkExpiry(q Query, rows []Row) error {
	if q.Oldest == q.Newest {
		return c.judge(q.Newest, c.rosters())
	}
	for i, row := range rows {
		if (i == 0 || row.Key.Slot != rows[i-1].Key.Slot) && errors.Is(c.judge(row.Key.Slot, nil), errIncomplete) {
			return errIncomplete
		}
	}
	return nil
}

// judge looks for a roster whose voters vouch for a slot, among some and those of the tenures.
func (c *coverage) judge(slot auction.Slot, rosters []*roster.Roster) error {
	var verdict error
	for _, h := range c.heard {
		if slot < h.Expiry.Below {
			verdict = errExpired
		}
		for _, t := range h.Expiry.Tenures {
			if !t.has(slot) {
				continue
			} else if members, err := roster.New(t.Voters); err == nil && !slices.ContainsFunc(rosters, members.SameQuorums) {
				rosters = append(rosters, members)
			}
		}
	}
	for _, members := range rosters {
		voters, inForce := votersOf(members), slices.ContainsFunc(c.rosters(), members.SameQuorums)
		vouches := func(id roster.RelayID) bool {
			h, heard := c.heard[id]
			return heard && inForce && slot >= h.Expiry.Below && !h.Partial ||
				slices.ContainsFunc(h.Expiry.Tenures, func(t tenure) bool { return t.has(slot) && slices.Equal(t.Voters, voters) })
		}
		mayYet := func(id roster.RelayID) bool {
			return vouches(id) || slices.Contains(c.voters(), id) && slot >= c.heard[id].Expiry.Below
		}
		if verdict == nil || members.KeepsACopy(vouches) {
			return nil
		} else if members.KeepsACopy(mayYet) {
			verdict = errIncomplete
		}
	}
	return verdict
}
