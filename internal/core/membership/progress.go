package membership

import (
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// strandedAfter is how long no voter may answer before the roster is suspected.
	strandedAfter = 10 * time.Second
	// strangerMemory outlasts the gaps between the inquiries that meet a rival roster.
	strangerMemory = time.Minute
)

// Progress tells an operator which roster is in force, and what a change is waiting for.
type Progress struct {
	// Version, Fingerprint and From describe the newest roster that is sure to take over.
	Version     uint32             `json:"version"`
	Fingerprint roster.Fingerprint `json:"fingerprint"`
	From        auction.Slot       `json:"from_slot"`
	// Note is empty when the installed roster is in force, and the one before has gone.
	Note string `json:"note,omitempty"`
}

// Progress describes the line. It has no effects.
func (l *Epochs) Progress(now node.Time) Progress {
	progress := Progress{Note: l.explain(now)}
	if t := l.latest(); t != nil {
		progress.Version, progress.Fingerprint, progress.From = t.Version, t.Fingerprint, t.From
	}
	return progress
}

func (l *Epochs) explain(now node.Time) string {
	latest, file := l.latest(), l.installed
	switch {
	case latest != nil && latest.node == nil && l.candidate() == nil:
		return fmt.Sprintf("this relay is not in version %d: switch it off once the others have finished repair, or restart it with its new keys", latest.Version)
	case now.Mono-l.answeredAt > strandedAfter:
		return "no voter answers: check the links, and ask another member whether this relay is in the current roster"
	case l.stranger != 0 && now.Mono-l.strangerAt < strangerMemory:
		return fmt.Sprintf("another relay runs roster %v, with the same version as this one: the network may be split, so see docs/roster-changes.md at once", l.stranger)
	case latest == nil:
		return fmt.Sprintf("version %d waits for word from a relay of the roster that it replaces", file.Version)
	case latest.pact.Done.To != 0:
		return fmt.Sprintf("roster %v takes over from slot %d: fetching it, or install its file", latest.pact.Done.To, latest.pact.Done.From)
	case latest.doubted:
		return fmt.Sprintf("this relay may have lost a promise with its disk, and waits for more voters of version %d", latest.Version)
	case latest.pact.Proposed.To != 0:
		return fmt.Sprintf("a quorum has yet to promise slot %d to roster %v", latest.pact.Proposed.From, latest.pact.Proposed.To)
	case l.candidate() != nil:
		return l.candidateNote(now, latest, l.candidate())
	case l.list[0] != latest:
		return fmt.Sprintf("version %d takes over from slot %d, and version %d finishes the slots before", latest.Version, latest.From, l.list[0].Version)
	case file.Fingerprint != latest.Fingerprint:
		return fmt.Sprintf("the installed file (version %d, %v) is not the roster in force, and is ignored: install a copy of that one, or make its successor with `tollgate roster next`", file.Version, file.Fingerprint)
	}
	return ""
}

func (l *Epochs) candidateNote(now node.Time, latest, c *epoch) string {
	if err := c.CanReplace(latest.File); err != nil {
		return fmt.Sprintf("version %d cannot take over, as %v", c.Version, err)
	}
	if c.node != nil && c.node.Ready(now) != nil {
		return fmt.Sprintf("version %d (%v) waits for a quorum of its own voters to run it", c.Version, c.Fingerprint)
	}
	return fmt.Sprintf("version %d (%v) waits for a quorum of the present voters to install it", c.Version, c.Fingerprint)
}
