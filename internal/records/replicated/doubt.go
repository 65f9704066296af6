package replicated

import (
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

// Withhold keeps the copies from counting while peers may yet show that the data folder is an old one.
func (g *Group) Withhold(on bool) { g.learn(func(f *standing.Facts) { f.Withheld = on }) }

// Withheld reports whether they may.
func (g *Group) Withheld() bool { return g.facts().Withheld }

// Doubt says that they have. It returns once every table has that on its disk.
func (g *Group) Doubt() (err error) {
	for _, t := range g.all() {
		t.tell((*standing.Copy).Forget)
		err = errors.Join(err, t.db.Write(t.markLoss))
	}
	return err
}

// Forgot reports whether this relay is a voter with a copy that is not whole.
func (g *Group) Forgot() bool {
	return slices.ContainsFunc(g.all(), func(t *Table) bool {
		view, err := t.InForce()
		return err == nil && view.Roster.Votes(t.config.Self) && !t.isWhole()
	})
}
