package doctor

import (
	"cmp"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

// checkPolicy has the later checks judge what the relay will do, and not an edit that it ignores.
func (e *exam) checkPolicy() {
	file := e.setup.Roster
	agreed := cmp.Or(e.agreedPolicy(), file.Policy())
	if agreed.RequireSimulator && len(e.setup.Relay.Simulators) == 0 {
		e.fail("settings", onchain.SimulatorRequired, "set simulators")
	}
	if edits := file.Policy().Contrast("in the roster file", agreed, "as agreed"); edits != "" {
		if e.running == nil || !e.running.Problems.Has("edit_ignored") {
			e.warn("settings", "the relay goes by what the members have agreed: "+edits, "install what `tollgate roster show` prints")
		}
		file.SetPolicy(agreed)
	}
}

// agreedPolicy returns nil if the roster file is the latest word, as a proposal is.
func (e *exam) agreedPolicy() *config.Policy {
	file := e.setup.Roster
	if held := file.AgreedIn(e.setup.Relay.DataDir); held != nil && held.CoversPolicy && held.Version >= file.Version {
		if inForce, err := config.ParseRoster("a saved roster", held.Document); err == nil {
			return inForce.Policy()
		}
	} else if e.running != nil && e.running.Agreed.Adopted != nil && !file.CoversPolicy() {
		if adopted, err := config.ParsePolicy(*e.running.Agreed.Adopted); err == nil {
			return adopted
		}
	}
	return nil
}

// checkURL says whether a proposer that comes to this relay by its own name would be served.
func (e *exam) checkURL() {
	file, self := e.setup.Roster, e.setup.Self
	switch policy := file.Policy(); {
	case policy.OnChainBuilder == nil:
	case policy.Lists(cmp.Or(self.URL, self.Address)):
		e.pass("url", "proposers may know this relay as "+cmp.Or(self.URL, "the host in "+self.Address))
	default:
		e.warn("url", fmt.Sprintf("the roster does not say which URL is this relay's, and from Gloas on it refuses a proposer that names none of %q", policy.URLs()),
			fmt.Sprintf("unless proposers reach it by one of those, have the members approve `tollgate roster next --url %s=URL`", self.Name))
	}
}
