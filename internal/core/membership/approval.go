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

// Approval is an operator's word for the installed file. It ends with its last slot, or when another file is installed.
type Approval struct {
	Roster roster.Fingerprint
	// Until is the last slot by the forks that were known when it was given.
	Until auction.Slot
	// It lasts For from the end of the slot From. Earlier releases wrote neither.
	From auction.Slot  `json:",omitzero"`
	For  time.Duration `json:",omitzero"`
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
	a := Approval{Roster: e.Roster, From: max(l.present(), l.installed.NotBefore), For: e.For}
	a.Until = l.lastSlotOf(a)
	l.setApproval(a)
}

// lastSlotOf counts afresh, since a fork that shortens slots may have been scheduled meanwhile.
func (l *Epochs) lastSlotOf(a Approval) auction.Slot {
	cadence := l.config.Node.Cadence()
	return max(a.Until, a.From+1, cadence.SlotAt(cadence.Start(a.From+1)+max(a.For-1, 0)))
}

func (l *Epochs) setApproval(a Approval) {
	if a = a.of(l.installed); a != l.approval {
		l.approval, l.unsaved = a, true
	}
}

func (l *Epochs) approves(file *File) bool {
	return l.approval.Roster == file.Fingerprint && l.present() <= l.lastSlotOf(l.approval)
}

// present goes by the clock too, since a relay that has just started has heard of no auction.
func (l *Epochs) present() auction.Slot {
	return max(l.newest(), l.slotByClock())
}

func (l *Epochs) slotByClock() auction.Slot {
	return l.config.Node.Cadence().SlotAt(l.now.Wall)
}
