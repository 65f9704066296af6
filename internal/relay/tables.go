package relay

import (
	"fmt"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// shareTables moves the tables to a roster as soon as it is sure to take over, which is before its first slot.
// The old quorum is there to hand them on just then, and confirms nothing afterwards that the new one could miss.
func (r *Relay) shareTables(epochs []membership.Epoch) {
	r.tables.SetView(viewOf(r.setup.Self, epochs))
}

func viewOf(self config.Member, epochs []membership.Epoch) replicated.View {
	view := replicated.View{Roster: epochs[0].Members, Proposed: true}
	for _, e := range epochs {
		view.Elect = view.Elect || e.Members.Votes(self.ID) && lists(e, self)
		if e.From == membership.Undecided {
			continue
		}
		if !view.Proposed {
			view.Previous, view.Former = view.Roster, append(view.Former, view.Roster.AllVoters()...)
			view.Skipped = e.AfterGap
			view.Undrained = lists(epochs[0], self) && (epochs[0].Untraced || epochs[0].Former != nil)
		}
		for _, former := range e.Former {
			view.Former = append(view.Former, former.Members.AllVoters()...)
			if former.Until == e.From && !e.Untraced {
				view.Retired = former.Members
			}
		}
		view.Untraced = view.Untraced || view.Proposed && e.Untraced // a later roster's past is the one before it, and that one's
		view.Roster, view.Fingerprint, view.Serial, view.From, view.Proposed = e.Members, e.Fingerprint, serialOf(e.File), e.From, false
	}
	return view
}

func lists(e membership.Epoch, self config.Member) bool { return e.Keys[self.ID] == self.PeerKey }

// serialOf orders rosters as File.Compare does.
func serialOf(file *membership.File) uint64 {
	return uint64(file.Version)<<32 | uint64(file.Seating.Turn)
}

// refillNote names the voters without which a table cannot become whole, if it has waited a while.
func (r *Relay) refillNote() string {
	table, voters := r.tables.WaitsFor()
	if len(voters) == 0 {
		return ""
	}
	var names []string
	for _, voter := range voters {
		names = append(names, r.nameOf(voter))
	}
	return fmt.Sprintf("this voter's copy of the %s does not count until it has been refilled from %s: "+
		"start any that are down, or if they are gone for good, see `tollgate recover --help`", table, strings.Join(names, ", "))
}

// passOnHandover tells the tables how far a change has got. It must come before this voter says that it has accepted a successor.
func (r *Relay) passOnHandover(l *membership.Epochs) {
	if file := l.Yielding(); file != nil {
		r.tables.SetYielding(serialOf(file))
	}
	if file := l.Awaited(); file != nil {
		r.tables.SetAwaited(file.Fingerprint)
	}
}
