package stake

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A policy is the settings that decide money. Members approve it with a roster, and so it starts at that roster's first slot.
// The rosters of releases up to v0.6.1 left it to each relay's file. Their voters adopt one policy, once, when the files match.

// AwaitSilent is how long voters wait for a relay that has never shown its file. It is longer than a restart, and a dead member must not stop the stake for good.
const AwaitSilent = 30 * time.Second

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
	// quorumSince is when a quorum had first shown its files.
	quorumSince *time.Duration
}

// Tally is where a poll stands.
type Tally struct {
	// Differ has the policies that are not this relay's own, and Awaited the relays that have shown none.
	Differ  map[roster.RelayID]string
	Awaited []roster.RelayID
	// Adopt lets a voter propose its own. Of rivals, one is chosen for good.
	Adopt bool
}

// Count takes in a round of answers from the relays that were asked.
func (p *Poll) Count(now time.Duration, members *roster.Roster, asked []roster.RelayID, own string, answers map[roster.RelayID]string) Tally {
	if p.shown == nil {
		p.shown = map[roster.RelayID]string{}
	}
	t := Tally{Differ: map[roster.RelayID]string{}}
	for _, id := range asked {
		if policy, answered := answers[id]; answered {
			p.shown[id] = policy
		}
		if policy, known := p.shown[id]; !known {
			t.Awaited = append(t.Awaited, id)
		} else if policy != own {
			t.Differ[id] = policy
		}
	}
	quorum := members.IsQuorum(func(id roster.RelayID) bool { _, answered := answers[id]; return answered })
	if quorum && p.quorumSince == nil {
		p.quorumSince = &now
	}
	t.Adopt = quorum && len(t.Differ) == 0 && (len(t.Awaited) == 0 || now-*p.quorumSince >= AwaitSilent)
	return t
}
