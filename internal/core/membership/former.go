package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Former is a roster whose slots ended before Until, and that had other voters. Its bids may be on no
// present voter, or on too few, so a voter keeps it until repair has shown that none depends on it.
type Former struct {
	*File
	Until auction.Slot
}

// FormerRecord is what the disk holds of a Former.
type FormerRecord struct {
	Document []byte
	Seating  roster.Seating `json:",omitzero"`
	Until    auction.Slot
}

// Sources returns an epoch's former rosters as repair sees them.
func (e Epoch) Sources() (sources []repair.Former) {
	for _, former := range e.Former {
		sources = append(sources, repair.Former{Roster: former.Members, Until: former.Until})
	}
	return sources
}

// leaveTo passes a retired roster's voters on to the next, as sources.
func (l *Epochs) leaveTo(next, t *epoch) {
	if next.node == nil {
		return
	}
	if !l.votesIn(next) {
		next.Former = slices.Concat(next.Former, t.Former) // it may be the last to know of them, and get its seat back
		return
	}
	all := slices.Concat(next.Former, t.Former)
	// An empty disk starts from the installed file, whose seats may have moved long ago.
	if neverRan := t.From == 0 && !t.Recovery.Witness && t.Recovery.Slot == 0; !neverRan || l.oldest <= next.From+1 {
		all = append(all, Former{t.File, next.From})
	}
	next.Former = nil
	for _, former := range all {
		known := func(other Former) bool { return other.Fingerprint == former.Fingerprint }
		if !slices.Equal(former.Members.AllVoters(), next.Members.AllVoters()) && !slices.ContainsFunc(next.Former, known) {
			next.Former = append(next.Former, former)
		}
	}
}

// IsNewcomer reports whether this relay joins with the next roster, and began before that took over. Its empty disk has then lost nothing.
func (l *Epochs) IsNewcomer() bool {
	if len(l.list) < 2 {
		return false
	}
	before, next := l.list[len(l.list)-2], l.list[len(l.list)-1]
	member := func(t *epoch) bool { return t != next && t.node != nil }
	return !slices.ContainsFunc(l.list, member) && next.follows(before.File) && next.node != nil && next.node.Predates()
}

// mayLack reports whether a bid of a slot may be on the disk of a relay that does not vote in a roster, and on no voter's.
func (l *Epochs) mayLack(t *epoch, slot auction.Slot) bool {
	if slot < t.From && t != l.list[0] {
		return true // the roster before has yet to be retired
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
