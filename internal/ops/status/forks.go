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

func (f facts) beaconNodeOutdated(found report) {
	for _, gap := range rules.Gaps(f.BeaconNodes, f.Rules) {
		found(gap.Node+" "+gap.Rule, nil, "%v", gap)
	}
}
