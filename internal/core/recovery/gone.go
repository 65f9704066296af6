package recovery

import "github.com/tollgate-relay/tollgate/internal/core/roster"

// Gone returns the voters that an operator has told this run to do without.
func (r *Recovery) Gone() []roster.RelayID { return r.probe.gone }
