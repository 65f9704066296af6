package sim

import (
	"fmt"
	"testing"
	"time"
)

// The region's last words prove a bid that has since been beaten. It hears of the better one before it has newer words.
func TestNoStaleTopBidIsShownAsACutHeals(t *testing.T) {
	t.Parallel()
	for cutAfter := 12 * ms; cutAfter < 26*ms; cutAfter += ms {
		t.Run(fmt.Sprint(cutAfter), func(t *testing.T) {
			for seed := range uint64(3) {
				s, key := nearSlot(t, seed, 10)
				s.offer(s.newBid(key, 2, 1), s.follower(usEast))
				s.runFor(cutAfter)
				s.partition(in(euWest), 600*ms)
				s.after(50*ms, func() { s.offer(s.newBid(key, 3, 2), s.follower(usEast)) })
				s.runFor(time.Second)
				s.demandNoViolation()
			}
		})
	}
}
