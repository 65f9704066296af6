package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestARelayThatWakesFromAPauseServesNothingFromItsOldSnapshot(t *testing.T) {
	tell(t, func(s story) {
		key, r := s.open(1), s.follower(tokyo)
		s.allServe(s.save(key, 1, usEast))
		s.pause(r, 1500*ms)
		s.cut(only(r).others, only(r), 3*time.Second)
		s.save(key, 2, usEast)
		s.runFor(staleLimit + 10*ms)
		answers := 0
		for range 20 { // it takes them and its own timers in any order
			s.askHeader(r, key, nil, func(host.Answer) { answers++ })
		}
		s.runFor(2 * time.Second)
		require.Equal(t, 20, answers)
	})
}
