package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	ht "github.com/tollgate-relay/tollgate/internal/lab/history/historytest"
)

func TestALeafMaySignOnlyOneMessage(t *testing.T) {
	first := history.Leaf{From: "a", Slot: ht.Slot, Index: 300, Root: history.Hash{1}}
	for name, c := range map[string]struct {
		second     history.Leaf
		violations int
	}{
		"one signature seen twice":   {history.Leaf{From: "b", Slot: ht.Slot, Index: 300, Root: first.Root}, 0},
		"one message at two leaves":  {history.Leaf{From: "b", Slot: ht.Slot, Index: 301, Root: first.Root}, 0},
		"two messages in one slot":   {history.Leaf{From: "a", Slot: ht.Slot, Index: 300, Root: history.Hash{2}}, 1},
		"a later slot's envelope":    {history.Leaf{From: "b", Slot: ht.Slot + 9, Index: 300, Root: history.Hash{2}, Envelope: true}, 1},
		"the registration's leaf, 0": {history.Leaf{From: "a", Slot: ht.Slot, Root: history.Hash{2}}, 1},
	} {
		h := ht.Healthy()
		h.Add(first, c.second)
		require.Equal(t, c.violations, check.Judge(h).Check("one_message").Violations, name)
	}
}
