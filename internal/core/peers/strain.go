package peers

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	// strainMemory outlasts the quiet between two bursts, so that roles do not move back for the next one.
	strainMemory = 30 * time.Second
	// A relay is short of CPU when its timer is usually lateLimit late. One stall counts for no more than four times that.
	lateLimit = 8 * time.Millisecond
	// busyGrades are enough for a busy voter to lose its roles to idle ones, and too few for it to lose them to starved ones.
	busyGrades = 3
	// quickRun is more syncs than a disk that is overloaded makes quickly in a row.
	quickRun = 8
	// Its cores are full when the timer is usually fullLimit late, and count as full for fullMemory, since that figure swings.
	fullLimit, fullMemory = 2 * time.Millisecond, 3 * time.Second
)

// strain is what a relay knows of how well it keeps up with its own work.
type strain struct {
	late, until, busyUntil, diskUntil, fullUntil, queueing, queuedUntil time.Duration
	// storing is how late most regions' receipts are, and overdue how late the launches of most that have none.
	storing, overdue time.Duration
	// told is the backlog that a voter had at toldAt.
	told, toldAt time.Duration
	quickSyncs   int
}

// Busy notes that this relay has enough to do with its own bids, so that its peers give their work to others for a while.
func (v *View) Busy(now time.Duration) { v.strain.busyUntil = now + strainMemory }

// StrainDisk has this voter passed over as a holder, for a while. A scheduler that moved for its disk would leave its timings behind, just when they matter.
func (v *View) StrainDisk(now time.Duration) {
	v.strain.diskUntil, v.strain.quickSyncs = now+strainMemory, 0
}

// Synced ends that after a run of quick syncs. Only a voter that is needed gets any, as when most disks have stalled together.
func (v *View) Synced(quickly bool) {
	if v.strain.quickSyncs++; !quickly {
		v.strain.quickSyncs = 0
	} else if v.strain.quickSyncs >= quickRun {
		v.strain.diskUntil = 0
	}
}

// Prompt returns the ways in which this relay has lately kept up, or not.
func (v *View) Prompt(now time.Duration) (prompt message.Abilities) {
	grade := v.lag.grade
	if now < v.strain.until {
		grade = message.Strained
	} else if now < v.strain.busyUntil {
		grade = min(grade+busyGrades, message.Strained-1)
	}
	prompt = message.Graded(grade)
	if now >= v.strain.diskUntil {
		prompt |= message.PromptDisk
	}
	if v.CoresFull(now) {
		prompt |= message.Full
	}
	return prompt
}

// Woke notes when a timer fired, and when it was due.
func (v *View) Woke(now, due time.Duration) {
	s := &v.strain
	v.lag.note(now, max(now-due, 0))
	if min(s.late, now-due) > fullLimit { // one late timer may be a pause
		s.fullUntil = now + fullMemory
	}
	if s.late += (min(max(now-due, 0), 4*lateLimit) - s.late) / 16; s.late > lateLimit {
		s.until = now + strainMemory
	}
	v.reckonQueueing(now)
	v.reckonStoring(now)
}

// CoresFull reports whether this relay has just now had no CPU to spare.
func (v *View) CoresFull(now time.Duration) bool { return now < v.strain.fullUntil }

// manyFull reports whether over a third of the voters in reach have full cores. Fewer are noisy hosts, which less load would not cure.
func (v *View) manyFull(now time.Duration) bool {
	full, up := 0, 0
	for region := range v.roster.Regions() {
		for _, abilities := range v.regions[region].voters {
			if abilities == 0 || !v.Reachable(region, now) {
				continue
			}
			if up++; abilities&message.Full != 0 {
				full++
			}
		}
	}
	return 3*full > up
}
