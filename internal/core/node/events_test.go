package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func TestARelayWhoseNodesAilTellsItsPeersThatItCannotPublish(t *testing.T) {
	n := New(Config{Roster: rostertest.Voters(1, 1, 1), SlotDuration: time.Second, Seed: 1}, Time{})
	for _, ailing := range []bool{false, true, false} {
		n.Step(Time{}, Observed{View: auction.FeedView{Connected: true, Ailing: ailing}})
		require.Equal(t, ailing, gossiped{n}.Abilities()&message.Publishes == 0)
	}
}
