package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// Up to v0.6.1 each voter kept rows for its own bids only, and tenures that said for which slots it had them all.
// The rows move to the book from the newest down, as their slots are closed. The tenures stay, for slots that were closed without proof.

var (
	// earlierKey is in each ledger that this release has opened.
	earlierKey = []byte("EARLIER")
	// sweptKey has the slot from which on every bid had a row, unless the store says that it is unlisted.
	sweptKey = []byte("SWEPT")
	// v0.6.0 rewrote the first of these without the fields that it did not know, so the second is a copy.
	tenuresKey, spareTenuresKey = []byte("TENURES"), []byte("TENURES-SPARE")
)

// earlier is what is left of an earlier release's rows. They are all before End.
type earlier struct {
	End     auction.Slot
	Tenures []tenure
	// Owner is the id under which they were earned.
	Owner roster.RelayID
	// Filled is the slot of a refill after which v0.6.0 began a tenure, without asking what had been deleted by then.
	Filled auction.Slot
}

// tenure is some slots whose bids were on a quorum of certain voters, of which one has a row for each that it held.
// If they are marked as voters, those are the bids that it held as they expired, and otherwise those that it stored first.
type tenure struct {
	First, End auction.Slot
	Voters     []roster.Member
}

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

func clipped(list []tenure, slots span) (left []tenure) {
	for _, t := range list {
		if s := slots.within(span{t.First, t.End}); !s.isEmpty() {
			left = append(left, tenure{s.First, s.End, t.Voters})
		}
	}
	return left
}

func marked(voters []roster.Member, voter bool) []roster.Member {
	voters = slices.Clone(voters)
	for i := range voters {
		voters[i].Voter = voter
	}
	return voters
}

func votersOf(members *roster.Roster) (voters []roster.Member) {
	for _, id := range members.AllVoters() {
		voters = append(voters, roster.Member{ID: id, Region: members.RegionOf(id), Voter: true})
	}
	return voters
}

func (l *Ledger) tenuresIn(slots span, e *earlier, m marks) []tenure {
	// Deletions that today's period cannot explain show that it was once shorter.
	if missed := min(m.Deleted, e.Filled); l.config.KeepFrom != nil && missed > l.config.KeepFrom(l.config.Closed()+2*openSlots) {
		slots.First = max(slots.First, missed)
	}
	// The rows from End on have moved to the book, so those tenures hold only while it counts.
	if l.book.Counts() != nil {
		slots.End = min(slots.End, e.End)
	}
	list := clipped(e.Tenures, slots)
	for i := range list {
		if e.Owner != l.config.Self {
			list[i] = list[i].inheritedFrom(e.Owner)
		}
	}
	return list
}

// rostersOfTenures returns one roster, and then any others under which a slot has a tenure.
func (c *coverage) rostersOfTenures(slot auction.Slot, first *roster.Roster) []*roster.Roster {
	rosters := []*roster.Roster{first}
	for relay, h := range c.heard {
		for _, t := range clipped(h.Tenures, span{slot, slot + 1}) {
			voters, _ := t.heldBy(relay)
			if members, err := roster.New(marked(voters, true)); err == nil && !slices.ContainsFunc(rosters, members.SameQuorums) {
				rosters = append(rosters, members)
			}
		}
	}
	return rosters
}

// claims returns who has earned one kind of tenure of a slot, whichever relay has that folder now.
func (c *coverage) claims(slot auction.Slot, among *roster.Roster, retired bool) func(roster.RelayID) bool {
	owners, wanted := map[roster.RelayID]bool{}, marked(votersOf(among), retired)
	for relay, h := range c.heard {
		for _, t := range clipped(h.Tenures, span{slot, slot + 1}) {
			if voters, owner := t.heldBy(relay); slices.Equal(voters, wanted) {
				owners[owner] = true
			}
		}
	}
	return func(id roster.RelayID) bool { return owners[id] }
}

// storedTenures is the form in which earlier releases kept them.
type storedTenures struct {
	// List counts only below Retired, the slot before which bids had been deleted.
	List, Firsthand []tenure
	Retired         auction.Slot
	// Growing is set if the last of List went on. It began under the roster of slot From, on a disk that was whole from WholeFrom.
	Growing         bool
	From, WholeFrom auction.Slot
	// v0.6.0 wrote neither of these, nor Firsthand.
	RowsFrom *auction.Slot
	Owner    *roster.RelayID
}

func (l *Ledger) readClaim(key []byte, into any) (found bool, err error) {
	stored, err := l.table.claim(key)
	if stored == nil {
		return false, err
	}
	return true, json.Unmarshal(stored, into)
}

// findEarlier reads what an earlier release has left, the first time that this one opens the folder.
func (l *Ledger) findEarlier() (*earlier, error) {
	var t, spare storedTenures
	_, err := l.readClaim(tenuresKey, &t)
	_, also := l.readClaim(spareTenuresKey, &spare)
	if t.RowsFrom == nil && len(t.List) > 0 {
		// Rows before the first tenure may have been removed since a rollback.
		for _, own := range clipped(spare.Firsthand, span{t.List[0].First, lastSlot}) {
			t.Firsthand = append(t.Firsthand, own.inheritedFrom(*spare.Owner))
		}
		if found := l.config.FoundWholeFrom; t.Growing && t.WholeFrom == found && found != repair.Refilling {
			last := t.List[len(t.List)-1]
			t.Firsthand = append(t.Firsthand, tenure{max(found+openSlots, t.From, l.config.Store.ExpiredBelow()), last.End - 1, marked(last.Voters, false)})
		}
	}
	e := &earlier{Tenures: append(clipped(t.List, span{0, t.Retired}), t.Firsthand...), Owner: l.config.Self}
	if t.Owner != nil {
		e.Owner = *t.Owner
	}
	if t.Growing && t.WholeFrom == l.config.Store.WholeFrom() && l.config.Store.Bookmark(store.MissedAt) == 0 {
		e.Filled = max(t.WholeFrom+openSlots, t.From)
	}
	rows, unread := l.table.find(Query{Kind: Received, Newest: lastSlot, Limit: 1})
	if len(rows) > 0 {
		e.End = rows[0].Key.Slot + 1
	}
	for _, t := range e.Tenures {
		e.End = max(e.End, t.End)
	}
	return e, errors.Join(err, also, unread)
}

func (l *Ledger) saveEarlier(e *earlier) error {
	next, err := json.Marshal(e)
	stored, unread := l.table.claim(earlierKey)
	if err = errors.Join(err, unread); err == nil {
		err = l.table.setClaim(earlierKey, stored, next)
	}
	return err
}

// checkEarlier gives up the tenures if their rows have gone with a damaged database.
func (l *Ledger) checkEarlier(e *earlier) error {
	stored, err := l.table.claim(earlierKey)
	if err != nil || stored != nil {
		return err
	}
	l.earlier.CompareAndSwap(e, new(earlier))
	return l.saveEarlier(new(earlier))
}

// listedSlots are those in which each stored bid has an old row, unless the store says that it is unlisted.
func (l *Ledger) listedSlots(e *earlier) (span, error) {
	swept, err := l.table.claim(sweptKey)
	if len(swept) != 8 || slotIn(swept) >= e.End {
		return span{}, err
	}
	return span{slotIn(swept), e.End}, nil
}

func (l *Ledger) earlierRows(q Query, e *earlier) ([]Row, error) {
	if e.End == 0 {
		return nil, nil
	}
	rows, err := l.table.find(q)
	return rows, errors.Join(err, l.checkEarlier(e))
}

// dropEarlier deletes some old rows that have expired or whose slots are closed, and reports whether there may be more.
func (l *Ledger) dropEarlier(ctx context.Context, closed spans, horizon auction.Slot) (more bool, _ error) {
	e := l.earlier.Load()
	if e.End == 0 {
		return false, nil
	}
	var floor auction.Slot
	if gaps := closed.gaps(span{horizon, e.End}); len(gaps) > 0 {
		floor = gaps[len(gaps)-1].End
	}
	rows, err := l.table.find(Query{Kind: Received, Oldest: floor, Newest: lastSlot, Limit: fileBids})
	if err == nil {
		err = l.write(ctx, l.book.newsIn(rows))
	}
	if err != nil {
		return false, err
	}
	// A claim goes before its rows do. It stays at 1 until all have gone, so that this goes on after a crash.
	next := *e
	if next.End = floor; len(rows) > 0 {
		next.End = min(e.End, max(rows[len(rows)-1].Key.Slot, 1))
	}
	if next.End != e.End {
		if err := l.saveEarlier(&next); err != nil || !l.earlier.CompareAndSwap(e, &next) {
			return false, err
		}
	}
	if len(rows) == 0 && horizon > 0 {
		rows, err = l.table.find(Query{Kind: Received, Newest: horizon - 1, Limit: fileBids})
	}
	return len(rows) > 0, errors.Join(err, l.table.change(Received, removeRow, rows))
}
