package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
)

// Former is a roster whose slots ended before Until, and that had other quorums. Its bids may be on no
// present voter, or on too few, so every relay keeps it until some voter's repair has shown that none depends on it.
type Former struct {
	*File
	Until auction.Slot
}

// FormerRecord is what the disk holds of a Former.
type FormerRecord = message.Former

// Past returns an epoch's former rosters as repair sees them.
func (e Epoch) Past() repair.Past {
	past := repair.Past{Untraced: e.Untraced}
	for _, former := range e.Former {
		past.Former = append(past.Former, repair.Former{Roster: former.Members, Until: former.Until})
	}
	return past
}

// leaveTo passes a retired roster's voters on to the next, as sources. That traces the next one's past only if no roster came between.
func (l *Epochs) leaveTo(next, t *epoch) {
	direct, all := next.replaced(t), slices.Concat(next.Former, t.Former)
	if !direct || !t.Members.SameQuorums(next.Members) {
		all = append(all, Former{t.File, next.From})
	}
	l.setPast(next, all, t.Untraced || !direct)
}

// replaced reports whether it is known that no roster came between. A file follows the one before
// it however its seats have moved, so only the voters' agreement shows which seating it replaced.
func (t *epoch) replaced(before *epoch) bool {
	return t.follows(before.File) && (t.Seating.Turn > 0 || t.after == before.Fingerprint || before.Paxos.Accepted.To == t.Fingerprint)
}

func (l *Epochs) setPast(t *epoch, all []Former, untraced bool) {
	var kept []Former
	for _, former := range all {
		if !slices.ContainsFunc(kept, func(other Former) bool { return other.Fingerprint == former.Fingerprint }) {
			kept = append(kept, former)
		}
	}
	if len(kept) != len(t.Former) || untraced != t.Untraced {
		t.Former, t.Untraced, l.changed, l.unsaved = kept, untraced, true, true
	}
}

// isNewcomer reports whether this relay joins with the next roster, and began before that took over. Its empty disk has then lost nothing.
func (l *Epochs) isNewcomer() bool {
	if len(l.list) < 2 {
		return false
	}
	before, next := l.list[len(l.list)-2], l.list[len(l.list)-1]
	member := func(t *epoch) bool { return t != next && t.node != nil }
	return !slices.ContainsFunc(l.list, member) && next.follows(before.File) && next.node != nil && next.node.Predates()
}

// mayLack reports whether a bid of a slot may be on the disk of a relay that does not vote in a roster, and on no voter's.
func (l *Epochs) mayLack(t *epoch, slot auction.Slot) bool {
	if slot < t.From && (t != l.list[0] || t.Untraced) {
		return true // the roster before has yet to be retired, or to be heard of
	}
	if t.node.Self.Voter && !t.node.HasRecovered() {
		return true // it may have forgotten a later roster
	}
	return slices.ContainsFunc(t.Former, func(former Former) bool { return slot < former.Until })
}

func (t *epoch) formerRecords() (records []FormerRecord) {
	for _, former := range t.Former {
		records = append(records, FormerRecord{Document: former.Document, Seating: former.Seating, Until: former.Until})
	}
	return records
}

func (l *Epochs) readFormer(records []FormerRecord) (all []Former, err error) {
	for _, record := range records {
		file, err := l.read(record.Document, record.Seating)
		if err != nil {
			return nil, err
		}
		all = append(all, Former{file, record.Until})
	}
	return all, nil
}
