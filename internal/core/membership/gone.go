package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// untraceable is an event: an operator's word that no relay has more of a partial chain.
type untraceable struct{}

// Waiver returns the event by which an operator has the voters go on without some
// present or former voters that are gone for good, or the reason why that cannot help.
func (l *Epochs) Waiver(gone []string) (node.Event, error) {
	t := cmp.Or(l.waiting(), l.latest())
	if t == nil {
		return nil, errors.New(l.rootlessNote())
	} else if t.node == nil || !l.votesIn(t) {
		return nil, errors.New("this relay is not a voter of a roster in force: run the command at one that is")
	}
	if l.chain.partial && len(gone) == 0 && l.waiting() == nil {
		return untraceable{}, nil
	}
	var waived node.Waived
	names := t.sourceNames()
	ids := slices.Sorted(maps.Keys(names))
	for _, name := range gone {
		at := slices.IndexFunc(ids, func(id roster.RelayID) bool { return names[id] == name })
		if at < 0 || ids[at] == l.config.Node.Self {
			return nil, fmt.Errorf("%q is not one of the other voters, nor a former voter that this one waits for", name)
		}
		waived.Gone = append(waived.Gone, ids[at])
	}
	if !t.Members.IsQuorum(func(voter roster.RelayID) bool { return !slices.Contains(waived.Gone, voter) }) {
		return nil, errors.New("the voters that remain are not a quorum: found the network again, as docs/roster-changes.md describes")
	}
	return waived, nil
}

// sourceNames names the present and former voters. One whose name has passed to a new key is told apart by its roster's version.
func (e Epoch) sourceNames() map[roster.RelayID]string {
	names, taken := map[roster.RelayID]string{}, slices.Collect(maps.Values(e.Names))
	for _, former := range append([]Link{{File: e.File}}, e.Former...) {
		for _, id := range former.Members.AllVoters() {
			if name := former.Names[id]; names[id] != "" || e.Names[id] != "" {
				names[id] = cmp.Or(names[id], e.Names[id])
			} else if slices.Contains(taken, name) {
				names[id] = fmt.Sprintf("%s@%d", name, former.Version)
			} else {
				names[id], taken = name, append(taken, name)
			}
		}
	}
	return names
}

// lastCopyNote tells an operator of silent relays that repair cannot do without.
func (l *Epochs) lastCopyNote(silent []roster.RelayID) string {
	named := File{Names: l.list[0].sourceNames()}
	return fmt.Sprintf("a disk is new or has lost bids, and the last copies may be at %s: start them, or if their disks are gone for good, see `tollgate recover --help`", named.namesOf(silent))
}

// Gone returns the relays that an operator has told this run to do without, under any roster in hand, and how long ago that began.
func (l *Epochs) Gone(now node.Time) (gone []roster.RelayID, age time.Duration) {
	for _, t := range l.list {
		if t.node == nil {
			continue
		}
		if named, at := t.node.Gone(); len(named) > 0 {
			gone, age = append(gone, named...), max(age, now.Mono-at)
		}
	}
	return gone, age
}
