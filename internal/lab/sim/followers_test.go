package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// One region has as many followers as at 1,000 relays. They share 20 machines, some of which stall after a reorg.
func TestNoneOfACrowdOfFollowersRefusesThoughItsMachineStalls(t *testing.T) {
	t.Parallel()
	const machines, stallEvery = 20, 8
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 100, drift: usualDrift, farLoss: 0.005}
	sh.regions = []region{{site: int(usEast), voters: 7, followers: 193}, {site: int(euWest), voters: 1}, {site: int(tokyo), voters: 1}}
	s := story{newWorld(sh, newDice(1), Trace{}), t}
	s.startAll()
	s.runUntil(0)
	s.open(1)
	s.runFor(staleLimit)
	key, refused := s.newKey(1), map[string]int{}
	s.reorg(key)
	for round := range 3 * stallEvery {
		s.offer(s.newBid(key, uint64(1+round), 1), s.relays[0])
		for _, r := range s.relays {
			if !r.Voter && round%stallEvery == 0 && int(r.ID)%machines == round {
				s.pause(r, 350*ms)
			}
			date := s.now
			s.askHeader(r, key, &date, func(a host.Answer) {
				if r.paused.absentSince(date) {
					assert.Nil(t, a.Refusal, "%v was not stalled", r)
					assert.LessOrEqual(t, s.now-date, 200*ms, "%v was not stalled", r)
				} else if a.Refusal != nil {
					refused[a.Refusal.Detail]++
				}
			})
		}
		s.runFor(50 * ms)
	}
	s.runFor(500 * ms)
	assert.Empty(t, s.violations)
	var breach error
	if len(refused) > 0 {
		breach = fmt.Errorf("requests that waited out a stall were refused: %v", refused)
	}
	knownbug.Expect(t, "Y6", breach)
}
