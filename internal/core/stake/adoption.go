package stake

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A policy is the settings that decide money. Members approve it with a roster, and so it starts at that roster's first slot.
// The rosters of releases up to v0.6.1 left it to each relay's file. Their voters adopt one policy, once, when every relay's file has been seen to match.
// No wait stands in for seeing one. Members get past a relay that never returns by approving a roster.

// InForce returns a slot's policy, given its roster's and the adopted one, either of which may be nil.
// The relay's own file is the last resort, and backs no bid.
func InForce[Policy any](approved, adopted, file *Policy) (policy *Policy, agreed bool) {
	switch {
	case approved != nil:
		return approved, true
	case adopted != nil:
		return adopted, true
	}
	return file, false
}

// Poll compares the relays' files. The zero value has heard nothing.
type Poll struct {
	// shown outlasts a silence, since a file that differed is not mended by stopping its relay.
	shown map[roster.RelayID]string
}

// See notes the policy in a relay's file.
func (p *Poll) See(id roster.RelayID, policy string) {
	if p.shown == nil {
		p.shown = map[roster.RelayID]string{}
	}
	p.shown[id] = policy
}

// Tally is where a poll stands.
type Tally struct {
	// Differ has the policies that are not this relay's own, and Awaited the relays that have shown none.
	Differ  map[roster.RelayID]string
	Awaited []roster.RelayID
	// Adopt lets a voter propose its own. Of rivals, one is chosen for good.
	Adopt bool
}

// Count takes in a round of answers.
func (p *Poll) Count(members *roster.Roster, own string, answers map[roster.RelayID]string) Tally {
	t := Tally{Differ: map[roster.RelayID]string{}}
	for region := range members.Regions() {
		for _, id := range slices.Concat(members.Voters(region), members.Followers(region)) {
			if policy, answered := answers[id]; answered {
				p.See(id, policy)
			}
			if policy, known := p.shown[id]; !known {
				t.Awaited = append(t.Awaited, id)
			} else if policy != own {
				t.Differ[id] = policy
			}
		}
	}
	quorum := members.IsQuorum(func(id roster.RelayID) bool { _, answered := answers[id]; return answered })
	t.Adopt = quorum && len(t.Differ) == 0 && len(t.Awaited) == 0
	return t
}
