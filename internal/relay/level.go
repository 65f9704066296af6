package relay

import "github.com/tollgate-relay/tollgate/internal/core/level"

// level returns the level whose additions may be sent and written outside the nodes.
func (r *Relay) level() level.Level {
	return max(level.Level(r.risen.Load()), level.First) //nolint:gosec // it was stored from a level
}

func (r *Relay) levelRose(to level.Level) {
	r.risen.Store(uint32(to))
	r.log.Info("the level has risen", "to", to)
}
