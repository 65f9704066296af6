package doctor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

func TestRetentionMustFitTheDisk(t *testing.T) {
	const oneDay = store.PlannedBytesPerDay
	for want, c := range map[string]struct {
		retention  time.Duration
		free, held uint64
	}{
		`^WARN .*needs .* room for .*\n.*set retention to "7h"`: {retention: 30 * day, free: oneDay / 3},
		`^ok .*enough to keep`:            {retention: 30 * day, free: oneDay, held: 30 * oneDay},
		`^WARN .*full in 47 hours`:        {free: 2 * oneDay},
		`^ok .*full in 39 days`:           {free: 40 * oneDay},
		`^FAIL .*no more bids are stored`: {retention: day, free: 1, held: 2 * oneDay},
	} {
		require.Regexp(t, want, findings(config.Relay{Retention: tomlfile.Duration{Duration: c.retention}}, func(e *exam) {
			e.setup.Self.Voter = true
			e.judgeSpace(c.free, c.held)
		}))
	}
}
