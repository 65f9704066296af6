package membership

import (
	"fmt"
	"slices"
	"strings"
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
	// Note is empty when the installed roster is in force or Planned, and the one before has gone.
	Note string `json:"note,omitempty"`
	// Planned describes a change whose first slot is distant. It is apart from Note, since seats may move meanwhile.
	Planned string `json:"planned,omitempty"`
	// Waiting is the version that is installed here, and is due but not agreed.
	Waiting uint32 `json:"waiting,omitempty"`
	// Later is an installed version that may have taken over without this relay's knowing.
	Later uint32 `json:"later,omitempty"`
	// Stalled is set while this voter's disk is empty or a copy, and it waits for other voters or an operator.
	Stalled bool `json:"stalled,omitempty"`
	// Approves is the version that this relay's operator backs, until it is agreed or the slot ApprovesUntil is over.
	Approves      uint32       `json:"approves,omitempty"`
	ApprovesUntil auction.Slot `json:"approves_until_slot,omitempty"`
	// Moves counts the times that seats have moved since the file took over, and Voters has those who then vote.
	Moves  uint32   `json:"moves,omitempty"`
	Voters []string `json:"voters,omitempty"`
	// Seats says how the voters differ from the file's, and why. It is empty if they do not.
	Seats string `json:"seats,omitempty"`
}

// Progress describes the rosters, and any silent relays that repair waits for. It has no effects.
func (l *Epochs) Progress(now node.Time, awaited ...roster.RelayID) Progress {
	progress := Progress{Note: l.explain(now), Later: l.laterVersion(), Stalled: l.waiting() != nil}
	if len(awaited) > 0 && l.waiting() == nil {
		progress.Note = strings.TrimPrefix(progress.Note+"; "+l.lastCopyNote(awaited), "; ")
	}
	if c := l.next(); l.planned() {
		progress.Planned = fmt.Sprintf("version %d (%v) waits for its first slot, %d, and can be withdrawn or replaced until slot %d", c.Version, c.Fingerprint, c.NotBefore, c.NotBefore-agreeAhead-2)
	}
	if t := l.latest(); t != nil {
		progress.Version, progress.Fingerprint, progress.From = t.Version, t.Listing().Fingerprint, t.From
		if l.installed.Version > t.Version && !l.planned() {
			progress.Waiting = l.installed.Version
		}
		if l.installed.Version > t.Version && l.approves(l.installed) {
			progress.Approves, progress.ApprovesUntil = l.installed.Version, l.lastSlotOf(l.approval)
		}
		if progress.Moves = t.Seating.Turn - t.Seating.Rises; progress.Moves > 0 {
			progress.Voters, progress.Seats = t.names(t.Members.AllVoters()), describeSeats(t.File)
		}
	}
	return progress
}

// next returns the change that an operator waits for, if any.
func (l *Epochs) next() *File {
	if l.behindSeats() {
		return l.installed
	}
	if c := l.candidate(); c != nil {
		return c.File
	}
	return nil
}

func (l *Epochs) planned() bool {
	c, latest := l.next(), l.latest()
	return c != nil && latest != nil && l.distant(c) && c.CanReplace(latest.File) == nil
}

func (l *Epochs) explain(now node.Time) string {
	latest, waiting, file := l.latest(), l.waiting(), l.installed
	switch {
	case l.Outdated() != nil:
		return l.Outdated().Error()
	case latest != nil && latest.node == nil && l.candidate() == nil:
		return fmt.Sprintf("this relay is not in version %d: switch it off once the others have finished repair, or restart it with its new keys", latest.Version)
	case latest != nil && latest.Recovery.LostBids && l.votesIn(latest):
		return "this voter's bids/ was emptied or replaced, so it waits for a quorum that has its bids: " +
			"if there is none, stop it, put bids/ back unless it is lost for good, and delete voter.json"
	case waiting != nil && len(waiting.node.WaitsFor()) == 0 && l.looksNew(waiting):
		return "no voter remembers this network: if it is new, run `tollgate found`, and if a quorum has lost its disks, see `tollgate recover --help`"
	case waiting != nil && len(waiting.node.WaitsFor()) == 0 && l.laterVersion() > 0:
		return "a quorum has lost its disks, and `tollgate recover` does not go back on a roster: " + laterNote(l.laterVersion(), "this relay", latest.Version)
	case waiting != nil && len(waiting.node.WaitsFor()) == 0:
		return "a quorum has lost its disks, and may have forgotten a roster change: install the newest roster, or if this is it, see `tollgate recover --help`"
	case waiting != nil:
		return fmt.Sprintf("this voter's disk is empty or a copy, so it waits to hear from %s: start them, or if they are gone for good, see `tollgate recover --help`%s",
			waiting.namesOf(waiting.node.WaitsFor()), l.rekeyedNote(waiting))
	case now.Mono-l.answeredAt > strandedAfter:
		return "no voter answers: check the links, and ask another member whether this relay is in the current roster"
	case l.stranger != 0 && now.Mono-l.strangerAt < strangerMemory:
		return fmt.Sprintf("another relay runs roster %v, with the same version as this one: the network may be split, so see docs/roster-changes.md at once", l.stranger)
	case len(l.strays()) > 0:
		return l.strayNote()
	case latest == nil:
		return l.rootlessNote()
	case l.chain.partial:
		return "an earlier release did not record which former voters may have the last copies of bids: start every member, and if this note stays, run `tollgate recover --lost-disks` at a voter"
	case latest.Paxos.Chosen.To == latest.Fingerprint:
		return "a later roster has taken over: fetching it"
	case latest.Paxos.Accepted.Seating.RisesTo != 0:
		return fmt.Sprintf("a quorum has yet to agree to raise the level from slot %d", latest.Paxos.Accepted.From)
	case latest.Paxos.Accepted.Seating.Turn > 0:
		return fmt.Sprintf("a quorum has yet to agree to move seats from slot %d", latest.Paxos.Accepted.From)
	case latest.Paxos.Chosen.To != 0:
		return fmt.Sprintf("roster %v takes over from slot %d: fetching it, or install its file", latest.Paxos.Chosen.To, latest.Paxos.Chosen.From)
	case latest.Paxos.Accepted.To != 0:
		return fmt.Sprintf("a quorum has yet to promise slot %d to roster %v", latest.Paxos.Accepted.From, latest.Paxos.Accepted.To)
	case l.candidate() != nil && l.candidate().Seating.Turn == 0 && !l.planned():
		return l.candidateNote(now, latest, l.candidate())
	case l.list[0] != latest && latest.Seating.RisesTo != 0:
		return fmt.Sprintf("the level rises to %d at slot %d", latest.Level, latest.From)
	case l.list[0] != latest && latest.Seating.Turn > 0:
		return fmt.Sprintf("seats move at slot %d, and the voters before finish their slots", latest.From)
	case l.list[0] != latest:
		return fmt.Sprintf("version %d takes over from slot %d, and version %d finishes the slots before", latest.Version, latest.From, l.list[0].Version)
	case l.behindSeats() && !l.planned() && l.list[len(l.list)-1].Seating.RisesTo != 0:
		return fmt.Sprintf("version %d waits until the level has risen", file.Version)
	case l.behindSeats() && !l.planned():
		return fmt.Sprintf("version %d waits until seats have moved", file.Version)
	case file.Fingerprint != latest.Listing().Fingerprint && !l.planned():
		return fmt.Sprintf("the installed file (version %d, %v) is not the roster in force, and is ignored: `tollgate roster withdraw` installs the one in force", file.Version, file.Fingerprint)
	}
	return l.silenceNote(now, latest)
}

// rekeyedNote is for the voters of an old roster that are awaited there, and may already run on their next keys.
func (l *Epochs) rekeyedNote(t *epoch) string {
	rekeyed := slices.DeleteFunc(slices.Clone(t.node.WaitsFor()), func(id roster.RelayID) bool {
		heir, listed := l.installed.successorOf(id, t.File)
		return !listed || heir == id || l.installed.Version <= t.Version
	})
	if len(rekeyed) == 0 {
		return ""
	}
	return fmt.Sprintf(". This is version %d, in which %s can answer only on the old keys: put those back until version %d takes over, or if they are lost, count that voter as gone",
		t.Version, t.namesOf(rekeyed), l.installed.Version)
}

// silenceNote says what will become of the seats of silent voters.
func (l *Epochs) silenceNote(now node.Time, t *epoch) string {
	switch quiet, gone := l.roll.Missing(); {
	case len(gone) > 0 && l.Ready(now) != nil:
		return fmt.Sprintf("no word from %s for %v, and only a quorum can move seats: start them, or if they are gone for good, found the network again", t.namesOf(gone), t.ReplaceAfter)
	case len(gone) > 0 && !t.repaired:
		return fmt.Sprintf("no word from %s for %v: seats move once saved bids are repaired", t.namesOf(gone), t.ReplaceAfter)
	case len(gone) > 0:
		return fmt.Sprintf("no word from %s for %v: seats move once another relay of the region has been ready for as long, "+
			"and no saved bid depends on those who stand down", t.namesOf(gone), t.ReplaceAfter)
	case len(quiet) > 0:
		return fmt.Sprintf("no word from %s: a voter loses its seat after %v", t.namesOf(quiet), t.ReplaceAfter)
	}
	return ""
}

func describeSeats(c *File) string {
	listed, silent := c.Listing().Members, c.Seating.Silent.IDs()
	spare := slices.DeleteFunc(slices.Clone(listed.AllVoters()), func(id roster.RelayID) bool { return c.Members.Votes(id) || slices.Contains(silent, id) })
	var parts []string
	say := func(what string, relays []roster.RelayID) {
		if len(relays) > 0 {
			parts = append(parts, what+": "+c.namesOf(relays))
		}
	}
	say(fmt.Sprintf("unseated after %v of silence", c.ReplaceAfter), silent)
	say("stood down to keep the number of voters odd", spare)
	say("standing in", slices.DeleteFunc(slices.Clone(c.Members.AllVoters()), listed.Votes))
	return strings.Join(parts, "; ")
}

func (l *Epochs) candidateNote(now node.Time, latest, c *epoch) string {
	if err := c.CanReplace(latest.File); err != nil {
		return fmt.Sprintf("version %d cannot take over, as %v", c.Version, err)
	}
	if latest.awaitsRepair(c) && latest.Seating.Turn > 0 {
		return fmt.Sprintf("version %d waits until saved bids are repaired, as seats have moved or the level has risen", c.Version)
	}
	if latest.awaitsRepair(c) {
		return fmt.Sprintf("version %d waits until version %d has taken over and saved bids are repaired", c.Version, latest.Version)
	}
	if c.node != nil && c.node.Ready(now) != nil {
		return fmt.Sprintf("version %d (%v) waits for a quorum of its own voters to run it", c.Version, c.Fingerprint)
	}
	note := fmt.Sprintf("version %d (%v) waits for a quorum of the present voters to run `tollgate roster approve`", c.Version, c.Fingerprint)
	if latest.Paxos.Begun() {
		note += ", and for any pledged bid's slot to end"
	}
	return note
}

// waiting returns the newest roster in force under which this voter waits for others or an operator, if any.
// An older one's voters may have left it behind, and it is retired once the newer one runs.
func (l *Epochs) waiting() *epoch {
	for _, t := range slices.Backward(l.list) {
		if t.decided() && t.node != nil && (len(t.node.WaitsFor()) > 0 || t.node.NeedsConsent()) {
			return t
		}
	}
	return nil
}
