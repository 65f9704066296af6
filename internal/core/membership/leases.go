package membership

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
)

// LeaseTerm returns the roster whose voters lease a slot's leaves, as far as this relay knows.
func (l *Epochs) LeaseTerm(slot auction.Slot) leases.Term {
	t := l.ownerOf(slot)
	if t == nil || t.node == nil {
		return leases.Term{}
	}
	return leases.Term{
		Reign: leases.Reign{Roster: t.Fingerprint, From: t.From}, Members: t.Members,
		Open: t.node.Recalls() && slot < t.Paxos.Fence(),
	}
}
