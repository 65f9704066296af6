package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func TestAFloorCountsWhicheverMajorityOfReceiptsComesFirst(t *testing.T) {
	oneWay := [5][5]int{{0, 33, 35, 55, 75}, {33, 0, 63, 80, 50}, {35, 63, 0, 20, 88}, {55, 80, 20, 0, 90}, {75, 50, 88, 90, 0}}
	members := rostertest.Voters(1, 1, 1, 1, 1)
	self, _ := members.Member(0)
	v, now := NewView(members, self), time.Second
	hear := func(regions ...int) {
		for _, from := range regions {
			state := &message.State{Asked: message.Stamp{At: now - time.Duration(2*oneWay[0][from])*time.Millisecond}, Presence: make([]message.Presence, 5)}
			for to, way := range oneWay[from] {
				state.Paths = append(state.Paths, message.Path{RoundTrip: time.Duration(2*way) * time.Millisecond})
				if to != from {
					state.Presence[to].Age = time.Hour
				}
			}
			v.Heard(roster.RelayID(from), state, now) //nolint:gosec // one of five
		}
	}
	hear(1, 2, 3, 4)
	floor := func(from, holders roster.Regions) int { return int(v.Floor(from, holders, now) / time.Millisecond) }
	assert.Equal(t, 110, floor(0b00100, 0b01101))
	assert.Equal(t, 123, floor(0b00001, 0b00111))
	assert.Equal(t, 113, floor(0b00001, 0b10111))
	assert.Equal(t, 88, floor(0b00111, 0b00111), "stored at home in each")

	now += time.Second
	hear(1, 2, 3)
	assert.Equal(t, 113, floor(0b00001, 0b00111), "nobody waits for a region that has gone quiet")
}
