package config

import (
	"cmp"
	"math"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// Offers returns the levels at which the relay will work.
func (r *Relay) Offers() level.Range {
	offers := level.Supported()
	offers.Newest = min(max(offers.Newest, r.PretendLevel), cmp.Or(r.MaxLevel, math.MaxUint8))
	return offers
}

func (r *Relay) validateLevels(f *tomlfile.File) {
	f.Require(r.MaxLevel == 0 || r.MaxLevel >= level.Oldest, "max_level",
		"is %d, to keep the way back to an earlier release open, and this one has none: it works only at level %v. Remove the line, and follow docs/upgrades.md", r.MaxLevel, level.Supported())
	f.Require(r.PretendLevel == 0 || r.FaultInjection, "pretend_level", "is only for test networks, and needs fault_injection")
}
