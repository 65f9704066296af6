package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A run keeps the id with which it began. A leaver that is added again has two: repair asks for its copies
// under the old one, and the change that gives it the new one waits for that. No peer tells a leaver
// anything, so it goes by their packets, which it cannot open if they are meant for the id that it is not using.

// Callers returns the peers whose packets say which id is wanted: those of the roster that the installed file replaces,
// since they repair and vote on it, or else the file's own. Other leavers and newcomers may be as much in the dark as this relay.
func (l *Epochs) Callers() []roster.RelayID {
	file := l.installed
	for _, t := range l.list {
		if t.Listing().Fingerprint == l.installed.Replaces {
			file = t.File
		}
	}
	return slices.Sorted(maps.Keys(file.Keys))
}

// NeedsRestart reports whether a relay that has yet to serve must start again at once, to take up the installed file.
func (l *Epochs) NeedsRestart() bool { return l.corrected() && !l.mayBeAgreed() }

// NeedsCorrectedID is for a newcomer that has held back, and whose peers call the id of the corrected file.
// It takes how long such packets have kept coming.
func (l *Epochs) NeedsCorrectedID(misdialled time.Duration) bool {
	return misdialled > strandedAfter && l.corrected()
}

// mayBeAgreed reports whether this relay ran a file until a vote on it could begin. If that file is chosen,
// its quorum may need this relay, which can hear of that only under the id that it has.
func (l *Epochs) mayBeAgreed() bool {
	file, latest := l.letGo, l.latest()
	if file == nil || latest == nil || l.dropped == nil || l.dropped.Roster != file.Fingerprint {
		return false
	}
	return file.follows(latest.File) && file.NotBefore <= l.dropped.Record.Slot+1+agreeAhead // the voters may be a slot ahead
}

// corrected is true of a newcomer whom a corrected file gives another id, and of a founder whose first roster was corrected.
func (l *Epochs) corrected() bool {
	for id, key := range l.installed.Keys {
		if key != l.config.Key {
			continue
		}
		// A leaver's copies are asked for under its old id, until the next change is agreed.
		source := func(former Former) bool { return l.candidate() != nil && former.Keys[l.config.Node.Self] == key }
		member := slices.ContainsFunc(l.list, func(t *epoch) bool { return t.decided() && t.node != nil || slices.ContainsFunc(t.Former, source) })
		return l.installed.Fingerprint != l.config.Installed.Fingerprint && (l.IsDraft() || !member && id != l.config.Node.Self)
	}
	return false
}

// NeedsNewID reports whether peers have given up this run's id for the one in the installed file.
// It takes how long such packets have kept coming while none of them was heard.
func (l *Epochs) NeedsNewID(misdialledAlone time.Duration) bool {
	return misdialledAlone > strandedAfter && l.hasAnotherID()
}

// NeedsOldID returns an id under which this relay once voted, if it waits to join under a
// new one and peers still call the old. It takes how long such packets have kept coming.
func (l *Epochs) NeedsOldID(misdialled time.Duration) (id roster.RelayID, needed bool) {
	member := slices.ContainsFunc(l.list, func(t *epoch) bool { return t.decided() && t.node != nil })
	if misdialled <= strandedAfter || member || l.installed.Keys[l.config.Node.Self] != l.config.Key {
		return 0, false
	}
	for _, t := range slices.Backward(l.list) {
		for _, held := range append([]Former{{File: t.File}}, t.Former...) {
			for _, id := range held.Members.AllVoters() {
				if t.decided() && id != l.config.Node.Self && held.Keys[id] == l.config.Key {
					return id, true
				}
			}
		}
	}
	return 0, false
}

// hasAnotherID reports whether the installed file has this relay's key under an id that this run cannot take.
func (l *Epochs) hasAnotherID() bool {
	_, listed := l.installed.Keys[l.config.Node.Self]
	return !listed && slices.Contains(slices.Collect(maps.Values(l.installed.Keys)), l.config.Key)
}
