package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestVotersThatAreShortOfCPUTakeUpABlockOneAfterAnother(t *testing.T) {
	const able = message.Answers | message.Full | message.Publishes | message.SignsEnvelopes
	secondWaits := func(into, late time.Duration, first message.Abilities) (waited time.Duration) {
		b := newGloasBench(into)
		presence := slices.Repeat([]message.Presence{{Voters: [roster.MaxVotersPerRegion]message.Abilities{first, able, able}}}, 3)
		b.Peers.Heard(2, &message.State{Asked: b.Stamp(), Abilities: able, Presence: presence}, b.Now)
		for range 100 {
			b.Peers.Woke(b.Now, b.Now-late)
		}
		b.Self, _ = b.Roster.Member(1)
		for b.sees(false); len(b.blocks) == 0 && waited < time.Second; b.sees(false) {
			b.runFor(lookEvery)
			waited += lookEvery
		}
		return waited
	}
	const late = 20 * time.Millisecond
	assert.Equal(t, seatGap, secondWaits(0, late, able))
	assert.Zero(t, secondWaits(0, 0, able))
	assert.Zero(t, secondWaits(0, late, able&^message.Publishes))
	assert.Zero(t, secondWaits(2400*time.Millisecond, late, able), "the block is nearly too late")
}
