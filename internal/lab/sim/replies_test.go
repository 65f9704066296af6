package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Their replies make the follower fresh, so the first must have the bid that it missed. Words would have it ask only in its next pull.
func TestVotersOnAForkPassOnTheBidsOfTheParentThatTheyLeft(t *testing.T) {
	tell(t, func(s story) {
		key, late := s.open(1), s.follower(tokyo)
		s.runFor(staleLimit)
		s.announce(s.newKey(1), only(s.voters(tokyo)...))
		s.runFor(staleLimit)
		s.cut(in(tokyo).others, only(late), never)
		for _, r := range s.voters(tokyo) {
			s.link(r, late).lag = 30 * ms
		}
		s.partition(only(late), 2*staleLimit)
		b := s.save(key, 1, usEast)
		for range 200 {
			s.askHeader(late, key, nil, nil)
			s.runFor(5 * ms)
		}
		s.serves(late, b)
	})
}

// A bid is saved within a few ms of the last reply that a far voter gets, which had waited for a poll.
func TestAHeldReplyVouchesForNothingThatWasSavedAfterIt(t *testing.T) {
	t.Parallel()
	const lag = 150 * ms
	sh := shape{slotDuration: 12 * time.Second, linkPercent: 10, regions: []region{{site: int(euWest), voters: 3}, {site: int(euNorth), voters: 3}, {site: int(tokyo), voters: 1}}}
	for seed := range uint64(40) {
		s := story{newWorld(sh, newDice(seed), Trace{}), t}
		far := s.voters(2)[0]
		for _, r := range s.list(in(0, 1)) {
			s.link(r, far).lag = lag
		}
		s.startAll()
		s.runUntil(0)
		key, entry := s.open(1), s.relays[0]
		s.runFor(settleTime + s.upTo(100*ms))
		b := s.newBid(key, 1, 1)
		s.offer(b, entry)
		s.runFor(lag)
		s.partition(only(far), never)
		s.runFor(staleLimit)
		require.True(t, b.acked())
		s.demandNoViolation()
	}
}
