package membership

import "github.com/tollgate-relay/tollgate/internal/core/roster"

// Gone returns the voters that an operator has told this run to do without, under any roster in hand.
func (l *Epochs) Gone() (gone []roster.RelayID) {
	for _, t := range l.list {
		if t.node != nil {
			gone = append(gone, t.node.Gone()...)
		}
	}
	return gone
}
