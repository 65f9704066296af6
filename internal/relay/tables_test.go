package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

func TestTablesGoByTheNewestRosterThatIsSureToTakeOver(t *testing.T) {
	epoch := func(regions roster.Region, from auction.Slot) membership.Epoch {
		var members []roster.Member
		for region := range regions {
			members = append(members, roster.Member{ID: roster.RelayID(region), Region: region, Voter: true})
		}
		all, err := roster.New(members)
		require.NoError(t, err)
		return membership.Epoch{File: &membership.File{Members: all}, From: from}
	}
	old, proposed, agreed := epoch(3, 0), epoch(5, membership.Undecided), epoch(5, 70)
	joiner := func(epochs ...membership.Epoch) replicated.View { return viewOf(config.Member{ID: 4}, epochs) }
	require.Equal(t, replicated.View{Roster: proposed.Members, Proposed: true, Elect: true}, joiner(proposed))
	require.Equal(t, replicated.View{Roster: old.Members, Elect: true}, joiner(old, proposed))
	require.Equal(t, replicated.View{Roster: agreed.Members, From: 70, Previous: old.Members, Former: old.Members.AllVoters(), Elect: true}, joiner(old, agreed))
	require.Equal(t, replicated.View{Roster: agreed.Members, From: 70, Elect: true}, joiner(agreed))

	undrained := agreed
	undrained.Former = []membership.Link{{File: old.File, Until: 70}}
	require.Equal(t, old.Members, joiner(undrained).Retired)

	agreed.AfterGap, old.Untraced = true, true
	view := joiner(old, agreed)
	require.True(t, view.Skipped && view.Untraced && view.Undrained)

	old.Version, old.Seating.Turn, agreed.Version = 1, 9, 2
	require.Greater(t, joiner(old, agreed).Serial, joiner(old, proposed).Serial+1)
}
