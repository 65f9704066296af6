package membership

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay runs the file that is installed, since a newcomer finds the network by it. It backs that file only
// at its operator's command, and only for a while, so no forgotten word completes a change that has been given up.

// Approved is an event: the operator backs the installed file, if that is still this Roster.
type Approved struct {
	Roster roster.Fingerprint
	// For counts from now, or from the file's first slot if that is later.
	For time.Duration
}

// Approval is an operator's word for the installed file. It ends with the slot Until, or when another file is installed.
type Approval struct {
	Roster roster.Fingerprint
	Until  auction.Slot
}

// of returns what is left of an approval once a file is installed.
func (a Approval) of(file *File) Approval {
	if a.Roster != file.Fingerprint {
		return Approval{}
	}
	return a
}

func (l *Epochs) approve(e Approved) {
	if head := l.Head(); head != nil && head.Version >= l.installed.Version {
		return
	}
	slots := 1 + auction.Slot(max(e.For-1, 0)/l.config.Node.Cadence().LengthOf(l.present())) //nolint:gosec // not negative
	l.setApproval(Approval{e.Roster, max(l.present(), l.installed.NotBefore) + slots})
}

func (l *Epochs) setApproval(a Approval) {
	if a = a.of(l.installed); a != l.approval {
		l.approval, l.unsaved = a, true
	}
}

func (l *Epochs) approves(file *File) bool {
	return l.approval.Roster == file.Fingerprint && l.present() <= l.approval.Until
}

// present goes by the clock too, since a relay that has just started has heard of no auction.
func (l *Epochs) present() auction.Slot {
	return max(l.newest(), l.slotByClock())
}

func (l *Epochs) slotByClock() auction.Slot {
	return l.config.Node.Cadence().SlotAt(l.now.Wall)
}
