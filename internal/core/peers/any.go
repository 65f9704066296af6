package peers

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// AnyAble reports whether Able is true of some voter.
func (v *View) AnyAble(job message.Abilities, now time.Duration) bool {
	for region := range v.roster.Regions() {
		voters := v.regions[region].voters[:len(v.roster.Voters(region))]
		if v.Reachable(region, now) && slices.ContainsFunc(voters, func(a message.Abilities) bool { return a&job == job }) {
			return true
		}
	}
	return false
}
