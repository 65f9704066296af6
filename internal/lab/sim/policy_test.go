package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStakeIsBidByOnePolicyOrNone(t *testing.T) {
	t.Parallel()
	counts := playWithoutRelays(t, 5**stakeSeeds, (*world).runPolicy)
	for _, what := range []string{"checked: policy adopted", "checked: files that match are adopted", "checked: an edit is ignored"} {
		assert.Positive(t, counts[what], what)
	}
}
