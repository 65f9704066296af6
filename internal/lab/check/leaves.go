package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// oneMessage excuses nothing.
func oneMessage(x *evidence.Index, c *Check) {
	for _, seen := range evidence.GroupBy(x.Leaves, func(l *history.Leaf) uint32 { return l.Index }) {
		first := seen[0]
		switch other := slices.IndexFunc(seen, func(l *history.Leaf) bool { return l.Root != first.Root }); {
		case first.Index == 0:
			c.fail(first.Slot, "leaf 0 of the builder's key signed again, after its registration", first)
		case other >= 0:
			c.fail(seen[other].Slot, fmt.Sprintf("leaf %d of the builder's key signed two messages", first.Index), first, seen[other])
		default:
			c.pass()
		}
	}
}
