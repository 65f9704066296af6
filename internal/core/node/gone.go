package node

import "github.com/tollgate-relay/tollgate/internal/core/roster"

// Gone returns the voters that an operator has told this run to do without.
func (n *Node) Gone() []roster.RelayID { return n.recovery.Gone() }
