package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
)

func (s story) bidOnWhatNobodyHeard() (breach error) {
	s.runFor(staleLimit)
	stopping(crash).strike(s.world, everyone, 100*ms)
	key := s.open(1)
	s.runFor(staleLimit + 200*ms)
	b := s.newBid(key, 5, 1)
	s.offer(b, s.follower(tokyo))
	if s.runFor(time.Second); !b.acked() {
		return fmt.Errorf("%v was not saved: %w", b, b.refusal)
	}
	return nil
}

func TestAnAuctionThatIsAnnouncedWhileEveryRelayIsDownTakesBids(t *testing.T) {
	tell(t, func(s story) {
		if breach := s.bidOnWhatNobodyHeard(); breach != nil {
			s.violate(Available, "%v", breach)
		}
	})
}

func TestAnAuctionThatNobodyHeardTakesBidsThoughNoNodeBuildsABlock(t *testing.T) {
	var breach error
	tell(t, func(s story) {
		for _, r := range s.relays {
			r.feed.buildless = true
		}
		breach = s.bidOnWhatNobodyHeard()
	})
	knownbug.Expect(t, "C15", breach)
}
