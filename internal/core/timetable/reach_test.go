package timetable_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
)

const slotLength = 12 * time.Second

// follow runs from slot 1,000 for some slots, with a clock and auctions that are some slots ahead in the last, and returns the reach.
func follow(head, slots, clockAhead, auctionAhead auction.Slot) (reached auction.Slot) {
	reach := timetable.Timetable{SlotDuration: slotLength}.NewReach(head, 0)
	for now := time.Duration(0); now < time.Duration(slots)*slotLength; now += time.Second {
		slot := 1000 + auction.Slot(now/slotLength)
		clock, newest := slot, slot+1
		if slot == 999+slots {
			clock, newest = clock+clockAhead, newest+auctionAhead
		}
		reached = reach.Follow(newest, time.Duration(clock)*slotLength, now)
	}
	return reached
}

func TestRetentionFollowsTheChainAndNoLeap(t *testing.T) {
	assert.EqualValues(t, 2000, follow(1000, 1000, 0, 0))
	assert.EqualValues(t, 2000, follow(500, 1000, 0, 0), "a node that was behind at the start")
	assert.EqualValues(t, 2000, follow(1000, 1000, 0, 200_000))
	assert.InDelta(t, 2001, uint64(follow(1000, 1000, 200_000, 200_000)), 1)
}
