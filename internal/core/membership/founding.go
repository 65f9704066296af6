package membership

import (
	"errors"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// A first roster on empty disks is a new network, or one that has lost every disk and may have handed over before
// that. No relay can tell which, so the voters go on only at an operator's word. The command
// that made the file is that word for a few minutes: see recovery.NeedsConsent.

// Founding returns the event by which an operator starts a new network, or the reason why this is none.
func (l *Epochs) Founding() (node.Event, error) {
	switch t := l.waiting(); {
	case !l.votesIn(l.list[0]):
		return nil, errors.New("this relay is not a voter: run the command at one that is")
	case l.latest() == nil:
		return nil, errors.New("this network has been founded already, and " + l.rootlessNote())
	case t == nil || !l.looksNew(t):
		return nil, errors.New("this network has been founded already: see `tollgate status`")
	case len(t.node.WaitsFor()) > 0:
		return nil, fmt.Errorf("every voter must be running, and there is no word from %s", t.namesOf(t.node.WaitsFor()))
	}
	return node.Waived{}, nil
}

func (l *Epochs) looksNew(t *epoch) bool { return !l.founded && t.isFirst() && !t.node.KnowsOfAPast() }

// IsDraft reports whether this relay has only a first roster, which is not known to have run.
func (l *Epochs) IsDraft() bool {
	return !l.founded && l.installed.Replaces == 0 && l.latest() != nil && l.latest().Replaces == 0
}

// SawFounding reports whether this run began before the network's first roster took over. An empty disk alone does not show that.
func (l *Epochs) SawFounding() bool {
	first := l.list[0]
	return first.Replaces == 0 && first.Seating.Turn == 0 && first.node != nil && first.node.Predates()
}
