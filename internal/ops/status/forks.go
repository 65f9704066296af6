package status

import (
	"strings"

	"github.com/tollgate-relay/tollgate/internal/ops/rules"
)

func (f facts) forkUnsupported(found report) {
	if from := f.UnsupportedFrom; from != nil {
		found("", when(f.CurrentSlot >= *from, Jobs...), "this version cannot serve %s that begins at slot %d", strings.TrimSpace("the fork "+f.UnsupportedFork), *from)
	}
}

func (f facts) transactionUnsupported(found report) {
	if u := f.UnknownType; u != nil {
		found("", nil, "a bid of %s for slot %d had a transaction of the type 0x%02x, which this version does not know", u.Builder, u.Slot, u.Type)
	}
}

func (f facts) simulatorUnready(found report) {
	for _, node := range f.Simulators {
		if node.Unready != "" {
			found(node.URL, nil, "the block simulator at %s is not ready: %s", node.URL, node.Unready)
		}
	}
}

func (f facts) builderKeyEnding(found report) {
	if s := f.PQKey; s != nil && s.Due && s.Problem != "" {
		found("", nil, "%s", s.Problem)
	}
}

// leavesEnding gives a full key's owners five months, since a new builder needs a new key, a deposit and a roster.
func (f facts) leavesEnding(found report) {
	if l := f.PQLeaves; l != nil && l.Left <= l.Size/8 {
		found("", nil, "the builder's post-quantum key has %d leaves left, and signs nothing from slot %d on", l.Left, l.EndSlot)
	}
}

func (f facts) leavesUnleased(found report) {
	if l := f.PQLeaves; l != nil && l.Unleased {
		found("", nil, "this voter has been leased no leaf of the builder's key for three slots, so it signs no bid or envelope")
	}
}

func (f facts) beaconNodeOutdated(found report) {
	for _, gap := range rules.Gaps(f.BeaconNodes, f.Rules) {
		found(gap.Node+" "+gap.Rule, nil, "%v", gap)
	}
}

func (f facts) builderKeyUnread(found report) {
	if f.BuilderKeyProblem != "" {
		found("", nil, "a file in builder_keys was not loaded: %s", f.BuilderKeyProblem)
	}
}
