package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Voters that have lost their disks cannot tell a file that was only proposed from one that took over. So while any
// relay has such a file, no operator's word lets them go on under the roster before it, with its members and its wallet.

// laterVersion returns the installed file's, if that may have taken over without this relay's knowing.
func (l *Epochs) laterVersion() uint32 {
	file, t := l.installed, l.latest()
	if t != nil && (file.Version <= t.Version || file.follows(t.File) && file.NotBefore > l.present()+agreeAhead) {
		return 0
	}
	return file.Version
}

// CheckWaiver returns the reason, if any, why voters must not do without what they have forgotten.
// It takes what the relays that are not gone say of themselves, by name. One that did not answer has nil.
func (l *Epochs) CheckWaiver(heard map[string]*Progress) error {
	t, stalled := l.latest(), l.waiting() != nil
	for _, p := range heard {
		stalled = stalled || p != nil && p.Stalled
	}
	if t == nil || !stalled {
		return nil
	}
	var silent []string
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		if p := heard[name]; p == nil && slices.Contains(t.names(t.Members.AllVoters()), name) {
			silent = append(silent, name)
		} else if p != nil && max(p.Version, p.Later, p.Waiting) > t.Version {
			return errors.New(laterNote(max(p.Version, p.Later, p.Waiting), name, t.Version))
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("there is no word from %s, where a later roster may be installed: start them, or if they are gone for good, name them in --without", strings.Join(silent, ", "))
	}
	return nil
}

// laterNote must fit the 300 characters of a refusal that a command prints.
func laterNote(later uint32, at string, known uint32) string {
	return fmt.Sprintf("version %d is installed at %s, and the data folders end at version %d. "+
		"If no change ever took over, run `tollgate roster withdraw` there first. "+
		"If one did, and no relay remembers it, run `tollgate roster refound` as docs/recovery.md describes", later, at, known)
}

func (l *Epochs) rootlessNote() string {
	return fmt.Sprintf("version %d waits for word from a relay of the roster that it replaces: "+
		"if every voter has lost its disk since it took over, run `tollgate roster refound`, as docs/recovery.md describes", l.installed.Version)
}
