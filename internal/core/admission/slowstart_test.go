package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestSlowUploadsOfAnUntriedSizeHoldTheRegionLongerOnlyIfSeveralBuildersHaveThem(t *testing.T) {
	waits := func(builders ...byte) time.Duration {
		r := newRelay()
		for _, bytes := range []int{0, 1_000_000} {
			for n, builder := range builders {
				r.hear(roster.RelayID(n), &message.Sent{Key: onSale, Rank: rank(uint64(1+n), builder), Bytes: bytes})
			}
			r.wait(70 * ms)
		}
		return 140*ms + r.untilGranted(true)
	}
	assert.Equal(t, uploadHold, waits(1))
	assert.Equal(t, uploadHold, waits(1, 1))
	assert.Equal(t, sharedHold, waits(1, 2))
}
