package recovery

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Gone returns the relays that an operator has told this run to do without, and when.
func (r *Recovery) Gone() (gone []roster.RelayID, at time.Duration) {
	return r.probe.gone, r.probe.waivedAt
}
