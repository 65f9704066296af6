package membership

import (
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// A roster has the level of the one that it replaced, unless its seating raises that. So the agreement
// on a handover settles the level too. Nodes talk only at one level, so a relay that has
// missed a rise, and takes a candidate for lower than it is, can do nothing under it.

// Risen is an effect: what a level adds may now be sent and written outside the nodes. The
// disk has that level, so no release that lacks it will start on this folder.
type Risen struct{ To level.Level }

// Levels tells an operator which level is in force, and what a rise is waiting for.
type Levels struct {
	// InForce is that of the newest roster that is sure to take over.
	InForce level.Level `json:"in_force"`
	Offers  level.Range `json:"offers"`
	// Note is empty unless this voter offers more than that.
	Note string `json:"note,omitempty"`
}

// Outdated says why this relay must stop, if the network has left it behind.
func (l *Epochs) Outdated() error {
	if t := l.latest(); t != nil {
		return l.config.Offers.Admit(t.Level)
	}
	return nil
}

// LevelOn returns the level that a disk's records have reached.
func LevelOn(records []Record) level.Level {
	reached := level.Unnamed
	for _, record := range records {
		reached = max(reached, record.Level)
	}
	return reached
}

// savedLevel names no rise until it is agreed, so that the release before can still open the folder.
func (t *epoch) savedLevel() level.Level {
	if t.decided() {
		return t.Level
	}
	return level.Oldest
}

// passLevelsOn raises each roster to the level of the one before.
func (l *Epochs) passLevelsOn() {
	for i, t := range l.list[1:] {
		l.raise(t, l.list[i].Level)
	}
}

func (l *Epochs) raise(t *epoch, to level.Level) {
	if to <= t.Level {
		return
	}
	if t.Level, l.changed, l.unsaved = to, true, true; to > l.config.Offers.Newest {
		t.node = nil
	}
	l.stepNode(t, node.TakesOver{From: t.From, Level: to})
}

func (l *Epochs) noteRisen() {
	if t := l.ownerOf(l.newest()); t != nil && l.risen < t.Level && t.Level <= l.levelOnDisk && l.Outdated() == nil {
		host.Assert(t.Level <= l.config.Offers.Newest, "no roster has a higher level than a later one")
		l.risen, l.effects = t.Level, append(l.effects, Risen{t.Level})
	}
}

// Levels has no effects.
func (l *Epochs) Levels() Levels {
	levels, t := Levels{Offers: l.config.Offers}, l.latest()
	if t == nil {
		return levels
	}
	levels.InForce = t.Level
	switch to, awaited := l.roll.Offered(); {
	case levels.Offers.Newest <= t.Level || !l.votesIn(t) || to > levels.Offers.Newest:
	case len(awaited) > 0:
		levels.Note = fmt.Sprintf("it rises once a higher one is offered by %s", t.namesOf(awaited))
	default:
		levels.Note = fmt.Sprintf("it rises to %d once every voter is ready and has checked the saved bids", to)
	}
	return levels
}
