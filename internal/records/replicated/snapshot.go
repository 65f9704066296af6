package replicated

import "errors"

// Snapshot makes a copy of each table that lies in dir as the table does in root.
func (g *Group) Snapshot(root, dir string) (err error) {
	for _, t := range g.all() {
		err = errors.Join(err, t.DB().Snapshot(root, dir))
	}
	return err
}
