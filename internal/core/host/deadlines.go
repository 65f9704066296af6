package host

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// Deadlines returns a slot's, counted from its start.
func (h *Host) Deadlines(slot auction.Slot) auction.Deadlines {
	return auction.DeadlinesOf(h.Cadence().LengthOf(slot), h.AttestationsDue(slot), h.PayloadDue(slot) > 0)
}
