package replicated

import "errors"

// Snapshot makes a copy of each table in a folder, under the name of the table's own.
func (g *Group) Snapshot(dir string) (err error) {
	for _, t := range g.all() {
		err = errors.Join(err, t.DB().Snapshot(dir))
	}
	return err
}
