package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

type nodeless struct{ soundNode }

func (nodeless) FeedVouches() bool { return false }

func (nodeless) FeedConnected() bool { return false }

// hears tells the bench what the voters of each region can do.
func (b *bench) hears(regions ...message.Abilities) {
	state := &message.State{Asked: b.Stamp()}
	for _, able := range regions {
		state.Presence = append(state.Presence, message.Presence{Voters: [roster.MaxVotersPerRegion]message.Abilities{able, able, able}})
	}
	b.Peers.Heard(0, state, b.Now)
}

func TestNoHeaderIsSignedThatCannotBeDelivered(t *testing.T) {
	const keyless, down, sound = message.Publishes, message.SignsEnvelopes, message.Publishes | message.SignsEnvelopes
	const grandine = sound | message.Unvouching
	for _, c := range []struct {
		regions       []message.Abilities
		before, gloas bool
	}{
		{[]message.Abilities{sound, sound, down}, true, true},
		{[]message.Abilities{sound, keyless, keyless}, true, false},
		{[]message.Abilities{sound, keyless, down}, true, false},
		{[]message.Abilities{grandine, sound, sound}, true, true},
		{[]message.Abilities{grandine, sound, down | message.Answers}, true, true},
		{[]message.Abilities{grandine, down, down}, false, false},
		{[]message.Abilities{grandine, grandine, sound}, false, true},
		{[]message.Abilities{grandine, grandine, down}, false, true},
		{[]message.Abilities{down, down, down}, false, false},
	} {
		for b, signs := range map[*bench]bool{newBench(): c.before, newGloasBench(0): c.gloas} {
			b.Node = nodeless{}
			b.hears(c.regions...)
			require.Equal(t, signs, b.WhyNotDeliver(key.Slot) == nil, c)
		}
	}
}
