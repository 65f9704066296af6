package ledger

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A received bid's row may outlive the bid. No audit sees it then, so each voter remembers the slots whose rows it can
// vouch for. A slot's bids were each on a quorum, so its rows are all found unless the voters that do not vouch are a quorum too.
//
// That holds of the quorum that first stored a bid, and of the one that had it as it expired. Repair may have moved
// it in between, so the word of a first holder cannot be added to that of a last one.

// openSlots is how far beyond the last closed slot the first one lies that has yet to go on sale.
const openSlots = 3

// maxTenures is years of wipes and changes of roster. Beyond it, the shortest one's slots count as expired.
const maxTenures = 512

// v0.6.0 rewrites the first record without the fields that it does not know, so the second is a copy.
var tenuresKey, spareTenuresKey = []byte("TENURES"), []byte("TENURES-SPARE")

// tenure is some slots, from First to before End, whose bids were on a quorum of
// certain voters. One of them has lost none of its own since, and gave each a row before it deleted it.
type tenure struct {
	First, End auction.Slot
	Voters     []roster.Member
}

func (t tenure) has(slot auction.Slot) bool { return t.First <= slot && slot < t.End }

// inheritedFrom is for a folder that now has another id, since its relay has a new key or it was restored elsewhere.
// It names the voter that earned the tenure a second time, after the others.
func (t tenure) inheritedFrom(owner roster.RelayID) tenure {
	voters, owner := t.heldBy(owner)
	t.Voters = append(slices.Clip(voters), roster.Member{ID: owner})
	return t
}

// heldBy returns a tenure's voters and the one that earned it, given the relay that has it.
func (t tenure) heldBy(relay roster.RelayID) (voters []roster.Member, owner roster.RelayID) {
	last := len(t.Voters) - 1
	if last > 0 && slices.ContainsFunc(t.Voters[:last], func(m roster.Member) bool { return m.ID == t.Voters[last].ID }) {
		return t.Voters[:last], t.Voters[last].ID
	}
	return t.Voters, relay
}

// tenures is what the ledger keeps of them.
type tenures struct {
	// List counts only below Retired, the slot before which bids have been deleted.
	List    []tenure
	Retired auction.Slot
	// Growing is set while the last tenure goes on. It began under the roster of slot From, on a disk that was whole from WholeFrom.
	Growing         bool
	From, WholeFrom auction.Slot
	// Firsthand are the slots of which this voter has a row for each bid that it stored during the auction. No later loss of bids changes that.
	// Their Voters are not marked as such, which tells them from those of List in a reply.
	Firsthand []tenure
	// RowsFrom is the slot since which each bid that retention has deleted has a row. It is nil until the first review.
	RowsFrom *auction.Slot
	// Uncut is set until the first tenure begins, on a disk that was filled before it kept any traces.
	Uncut bool
	// Owner is the id under which the folder last ran.
	Owner *roster.RelayID
}

func (t *tenures) clip(first, end auction.Slot) {
	t.Growing = t.Growing && len(clipped(t.List[len(t.List)-1:], first, end)) > 0
	t.List = clipped(t.List, first, end)
}

func clipped(list []tenure, first, end auction.Slot) (left []tenure) {
	for _, t := range list {
		if t.First, t.End = max(t.First, first), min(t.End, end); t.First < t.End {
			left = append(left, t)
		}
	}
	return left
}

func appended(list []tenure, next tenure) []tenure {
	if len(list) >= maxTenures {
		shortest := 0
		for i, t := range list {
			if t.End-t.First < list[shortest].End-list[shortest].First {
				shortest = i
			}
		}
		list = slices.Delete(list, shortest, shortest+1)
	}
	return append(list, next)
}

func (t *tenures) addFirsthand(next tenure) {
	if last := len(t.Firsthand) - 1; last >= 0 && next.First <= t.Firsthand[last].End && slices.Equal(t.Firsthand[last].Voters, next.Voters) {
		t.Firsthand[last].End = max(t.Firsthand[last].End, next.End)
	} else if next.First < next.End {
		t.Firsthand = appended(t.Firsthand, next)
	}
}

// upgrade gives v0.6.0's record the Firsthand that its last review would have added, which a restored disk could not earn again.
func (t *tenures) upgrade(foundWholeFrom, expired auction.Slot) {
	if t.RowsFrom == nil && t.Growing && t.WholeFrom == foundWholeFrom && foundWholeFrom != repair.Refilling {
		last := t.List[len(t.List)-1]
		t.addFirsthand(tenure{max(t.WholeFrom+openSlots, t.From, expired), last.End - 1, marked(last.Voters, false)})
	}
}

func marked(voters []roster.Member, voter bool) []roster.Member {
	voters = slices.Clone(voters)
	for i := range voters {
		voters[i].Voter = voter
	}
	return voters
}

func (l *Ledger) readTenures() (t tenures, stored []byte, err error) {
	if stored, err = l.table.claim(tenuresKey); stored != nil {
		err = json.Unmarshal(stored, &t)
	}
	if err == nil && t.RowsFrom == nil && len(t.List) > 0 {
		err = l.undoRollback(&t)
	}
	if t.Owner != nil && *t.Owner != l.config.Self {
		for _, list := range [][]tenure{t.List, t.Firsthand} {
			for i := range list {
				list[i] = list[i].inheritedFrom(*t.Owner)
			}
		}
		t.Growing = false
	}
	t.Owner = &l.config.Self
	return t, stored, err
}

func (l *Ledger) undoRollback(t *tenures) error {
	var spare tenures
	stored, err := l.table.claim(spareTenuresKey)
	if stored != nil {
		err = json.Unmarshal(stored, &spare)
	}
	// Rows before the first tenure may have been removed meanwhile.
	t.Firsthand = clipped(spare.Firsthand, t.List[0].First, lastSlot)
	for i := range t.Firsthand {
		t.Firsthand[i] = t.Firsthand[i].inheritedFrom(*spare.Owner)
	}
	return err
}

// Retire gives a row to each bid that retention is about to delete, if rows are to outlive bids.
func (l *Ledger) Retire(before auction.Slot) {
	if !l.keepsTraces() {
		return
	}
	var err error
	for done := false; !done && err == nil; {
		done, err = l.indexSome(0, before-1)
	}
	if err == nil {
		err = l.reviewTenures(before, before)
	}
	if err != nil {
		l.config.Logger.Warn("some expiring bids leave no trace here", "before_slot", before, "error", err)
	}
}

// reviewTenures brings the tenures up to date. The bids before listed all have rows, and those before retired are about to be deleted.
func (l *Ledger) reviewTenures(retired, listed auction.Slot) error {
	return l.changeTenures(func(t *tenures) {
		disk, view, closed := l.config.Store, l.delivered.View(), l.config.Closed()
		wholeFrom, expired := disk.WholeFrom(), disk.ExpiredBelow()
		refilling := wholeFrom == repair.Refilling || l.isRefilling()
		t.upgrade(l.config.FoundWholeFrom, expired)
		if refilling || wholeFrom != t.WholeFrom || expired > t.Retired {
			t.clip(0, t.Retired)
			t.Growing, t.Uncut = false, false
		}
		if t.RowsFrom == nil || expired > t.Retired {
			t.RowsFrom, t.Uncut = &expired, t.RowsFrom == nil && !refilling && wholeFrom+openSlots < l.firstSlot
		}
		if last := len(t.List) - 1; t.Growing && t.From != view.From && view.Previous != nil && !view.Skipped &&
			slices.Equal(t.List[last].Voters, votersOf(view.Previous)) && t.List[last].End >= closed {
			t.List[last].End = max(t.List[last].End, view.From) // its roster has slots to finish
		}
		if l.keepsTraces() && !refilling && view.Roster.Votes(l.config.Self) && l.hasAllBids() {
			voters, missed := votersOf(view.Roster), l.missedBelow()
			if !t.Growing || t.From != view.From {
				// Repair has not restored what may have expired by now.
				first := max(l.config.KeepFrom(closed+openSlots-1), expired)
				if t.Uncut && view.From+openSlots < l.firstSlot {
					first = *t.RowsFrom
				}
				t.List = appended(t.List, tenure{First: max(first, missed), Voters: voters})
			}
			last := &t.List[len(t.List)-1]
			// Answers that come after a tenure has begun include what has expired since. Only more than that shows a shorter period.
			if last.End = closed + 1; missed > l.config.KeepFrom(closed+2*openSlots) {
				last.First = max(last.First, missed)
			}
			t.Growing, t.From, t.Uncut = true, view.From, false
			if l.delivered.IsSure() {
				t.addFirsthand(tenure{max(wholeFrom+openSlots, view.From, *t.RowsFrom), listed, marked(voters, false)})
			}
		}
		t.WholeFrom, t.Retired, t.RowsFrom = wholeFrom, max(t.Retired, retired, expired), new(max(*t.RowsFrom, l.tracesFrom()))
		t.clip(l.tracesFrom(), lastSlot)
		t.Firsthand = clipped(t.Firsthand, l.tracesFrom(), lastSlot)
	})
}

// disown gives up some slots, of which a bid has gone before it had a row.
func (l *Ledger) disown(first, end auction.Slot) error {
	return l.changeTenures(func(t *tenures) {
		t.Firsthand = append(clipped(t.Firsthand, 0, first), clipped(t.Firsthand, end, lastSlot)...)
		if t.RowsFrom != nil {
			*t.RowsFrom = max(*t.RowsFrom, end)
		}
	})
}

func (l *Ledger) changeTenures(change func(*tenures)) error {
	l.reviewing.Lock()
	defer l.reviewing.Unlock()
	t, stored, err := l.readTenures()
	if err != nil || stored == nil && !l.keepsTraces() {
		return err
	}
	change(&t)
	next, err := json.Marshal(t)
	if err != nil || bytes.Equal(next, stored) {
		return err
	}
	if err := l.table.setClaim(tenuresKey, stored, next); err != nil {
		return err
	}
	spare, _ := l.table.claim(spareTenuresKey) // setClaim reads it again
	return l.table.setClaim(spareTenuresKey, spare, next)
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

func (l *Ledger) isRefilling() bool { return l.config.Refilling != nil && l.config.Refilling() }

// keepsTraces reports whether rows may outlive their bids, by the settings or because retention was once shorter.
func (l *Ledger) keepsTraces() bool {
	return l.config.TraceSlots > 0 || l.config.KeepFrom != nil && l.lapsedBelow() > l.config.KeepFrom(l.config.Closed()+2*openSlots)
}
