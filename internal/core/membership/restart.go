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

// NeedsRestart reports whether a relay that has yet to serve can take up the installed file only by starting again.
// That is a newcomer whom a corrected file gives another id, or a founder whose first roster was corrected.
func (l *Epochs) NeedsRestart() bool {
	for id, key := range l.installed.Keys {
		if key != l.config.Key {
			continue
		}
		// A leaver's copies are asked for under its old id, until the next change is agreed.
		source := func(former Former) bool { return l.candidate() != nil && former.Keys[l.config.Node.Self] == key }
		member := slices.ContainsFunc(l.list, func(t *epoch) bool { return t.decided() && t.node != nil || slices.ContainsFunc(t.Former, source) })
		draft := !l.founded && l.installed.Replaces == 0 && l.latest() != nil && l.latest().Replaces == 0
		return l.installed.Fingerprint != l.config.Installed.Fingerprint && (draft || !member && id != l.config.Node.Self)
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
