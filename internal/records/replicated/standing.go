package replicated

import (
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

var (
	errPartial  = errors.New("this voter's copy is still being refilled")
	errOutdated = errors.New("the peer knows of a later roster")
	errProposed = errors.New("this relay's roster is not in force yet")
)

// progress is what the refill and the disk must follow.
type progress struct {
	round   int
	settled bool
	lasting standing.Lasting
}

// ask reads the copy's standing.
func ask[R any](t *Table, question func(*standing.Copy) R) R {
	t.config.Group.lock()
	defer t.config.Group.mu.Unlock()
	return question(t.copy)
}

// tell changes it.
func (t *Table) tell(news func(*standing.Copy)) {
	t.config.Group.lock()
	defer t.config.Group.mu.Unlock()
	news(t.copy)
	t.wakeIfChanged()
}

func (t *Table) wakeIfChanged() {
	if now := (progress{t.copy.Round(), t.copy.IsSettled(), t.copy.Lasting()}); now != t.progress {
		t.progress = now
		t.changed.Raise()
	}
}

func (t *Table) lasting() standing.Lasting { return ask(t, (*standing.Copy).Lasting) }
func (t *Table) isWhole() bool             { return t.lasting().Whole }

// Round changes whenever the copy may have lost something, or must be compared anew.
func (t *Table) Round() int { return ask(t, (*standing.Copy).Round) }

// IsSettled reports whether the copy has been compared with enough others since it was opened, was damaged or the voters changed.
func (t *Table) IsSettled() bool { return ask(t, (*standing.Copy).IsSettled) }

// IsSure reports whether this relay's roster can be relied on to be the newest that it has taken part in.
func (t *Table) IsSure() bool { return ask(t, (*standing.Copy).IsSure) }

// SinceRefill returns how long ago another voter's copy may last have been refilled from this one.
func (t *Table) SinceRefill() time.Duration {
	return ask(t, func(c *standing.Copy) time.Duration { return c.Calm(standing.Holder) })
}

// Roster returns the relays with which the table is shared.
func (t *Table) Roster() *roster.Roster { return t.View().Roster }

// View returns all that is known of them.
func (t *Table) View() View { return t.config.Group.facts().View }

// InForce is View, but fails unless the roster's voters make a quorum.
func (t *Table) InForce() (View, error) {
	view := t.View()
	if view.Proposed {
		return view, errProposed
	}
	return view, nil
}

// Counts fails unless this copy may answer for a voter in a quorum's read.
func (t *Table) Counts() error {
	if !ask(t, (*standing.Copy).Counts) {
		return errPartial
	}
	return nil
}

// Vouch runs a read of this copy that is to count toward a quorum's answer.
func (t *Table) Vouch(read func() error) error {
	round := t.Round()
	if err := t.Counts(); err != nil {
		return err
	}
	err := read()
	if err == nil && t.Round() != round {
		return errPartial // the database may have been replaced under it
	}
	return err
}

// Under runs this relay's part in a roster's quorum, and fails unless that roster is the newest throughout.
func (t *Table) Under(serial uint64, work func() error) error {
	serves := func(*standing.Copy) bool { return t.config.Group.relay.Serves(serial) }
	if !ask(t, serves) {
		return errOtherRoster
	}
	err := work()
	if err == nil && !ask(t, serves) {
		return errOtherRoster
	}
	return err
}
