package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

func TestEachAcknowledgedBidForOneBlockCanBeReadBack(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		key, entry := s.open(1), s.follower(usEast)
		s.runFor(time.Second)
		first := s.save(key, 1000, usEast)
		require.Empty(t, s.answerTo(s.rebid(first, 2000, first.builder), entry))
		require.Empty(t, s.violations)
		require.Empty(t, s.askBack(first, entry))
		if len(s.violations) == 1 && s.violations[0].Property == Secret {
			breach, s.violations = errors.New("the builder got its other bid"), nil
		}
	})
	knownbug.Expect(t, "X4", breach)
}
