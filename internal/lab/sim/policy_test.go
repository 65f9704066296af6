package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStakeIsBidByOnePolicyOrNone(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(500) {
		w := &world{dice: newDice(seed), counts: counts}
		w.play(w.runPolicy)
		assert.Empty(t, w.violations, "seed %d", seed)
	}
	for _, what := range []string{"checked: policy adopted", "checked: files that match are adopted", "checked: an edit is ignored"} {
		assert.Positive(t, counts[what], what)
	}
}
