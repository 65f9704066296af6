package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// outdated is an installed file that has no say.
var outdated = &config.Roster{}

// member is a voter in one of three regions.
func member(id roster.RelayID, key byte) config.Member {
	return config.Member{
		ID: id, Name: fmt.Sprint("relay-", id), Region: fmt.Sprint("region-", id%3), Voter: true,
		Address: fmt.Sprintf("relay-%d:9063", id), PeerKey: config.Key32{key}, SigningKey: config.PublicKey{key},
	}
}

func epochOf(t *testing.T, members ...config.Member) membership.Epoch {
	t.Helper()
	text, err := (&config.Roster{Name: "coop", Version: 1, Regions: []string{"region-0", "region-1", "region-2"}, Relays: members}).Marshal()
	require.NoError(t, err)
	file, err := Read(text)
	require.NoError(t, err)
	return membership.Epoch{File: file}
}

func TestHomeIsTheOldestRosterThatListsThisRelay(t *testing.T) {
	epochs := []membership.Epoch{epochOf(t, member(1, 1), member(2, 2), member(3, 3)), epochOf(t, member(1, 1), member(2, 2), member(6, 6))}
	for self, home := range map[roster.RelayID]int{1: 0, 3: 0, 6: 1, 9: 1} {
		d := New(member(self, byte(self)), epochs, outdated)
		assert.Same(t, d.Roster(epochs[home].Fingerprint), d.Home, "relay %d", self)
		assert.Len(t, d.Peers(), 4)
	}
	d := New(member(3, 3), epochs, outdated)
	assert.Equal(t, Nearby, d.peers[6].Region)
	assert.Equal(t, Distant, d.peers[1].Region)
}

func TestAJoinerCountsAndALeaverIsExcludedFromTheNewRostersFirstSlot(t *testing.T) {
	epochs := []membership.Epoch{epochOf(t, member(1, 1), member(2, 2), member(3, 3)), epochOf(t, member(1, 1), member(2, 2), member(6, 6))}
	epochs[1].From = 10
	stays, leaves := New(member(1, 1), epochs, outdated), New(member(3, 3), epochs, outdated)
	assert.Len(t, stays.RelaysIn(9), 3)
	assert.Equal(t, []config.Member{member(1, 1), member(2, 2), member(3, 3), member(6, 6)}, stays.RelaysIn(10))
	assert.False(t, stays.Excludes(10) || leaves.Excludes(9))
	assert.True(t, leaves.Excludes(10))

	epochs[1].From = membership.Undecided
	assert.False(t, New(member(3, 3), epochs, outdated).Excludes(membership.Undecided))
}

func TestAFileThatIsNotInForceCannotTakeAnID(t *testing.T) {
	rekeyed := epochOf(t, member(1, 1), member(2, 2), member(3, 33))
	rekeyed.From = membership.Undecided
	d := New(member(1, 1), []membership.Epoch{epochOf(t, member(1, 1), member(2, 2), member(3, 3)), rekeyed}, outdated)
	assert.EqualValues(t, config.Key32{3}, d.peers[3].Key)
}

func TestOnlyTwoFollowersKeepNoWarmLink(t *testing.T) {
	self, other := member(4, 4), member(5, 5)
	self.Voter, other.Voter = false, false
	epochs := []membership.Epoch{epochOf(t, member(1, 1), member(2, 2), member(3, 3), self, other)}
	assert.True(t, New(self, epochs, outdated).peers[1].Warm)
	assert.False(t, New(self, epochs, outdated).peers[5].Warm)
	assert.True(t, New(member(1, 1), epochs, outdated).peers[5].Warm)
}

func TestARemovedVoterStaysAPeerForRepairAlone(t *testing.T) {
	epoch := epochOf(t, member(1, 1), member(2, 2), member(6, 6))
	epoch.Former = []membership.Link{{File: epochOf(t, member(1, 1), member(2, 2), member(3, 3)).File, Until: 10}}
	d := New(member(1, 1), []membership.Epoch{epoch}, outdated)
	require.Len(t, d.Peers(), 4)
	for _, peer := range d.Peers() {
		assert.Equal(t, peer.ID == 3, peer.RepairOnly)
	}
}

func TestAFileThatWaitsBehindAMoveOfSeatsGivesTheAddresses(t *testing.T) {
	inForce := epochOf(t, member(1, 1), member(2, 2), member(3, 3))
	file, err := inForce.Reseated(roster.Seating{Turn: 1, Voters: "1 2 3"})
	require.NoError(t, err)
	epochs := []membership.Epoch{inForce, {File: file, From: membership.Undecided}}
	moved, rekeyed := member(2, 2), member(3, 33)
	moved.Address, rekeyed.Address = "moved:9063", "moved:9064"
	for version, address := range map[uint32]string{1: "relay-2:9063", 2: "moved:9063"} {
		d := New(member(1, 1), epochs, &config.Roster{Version: version, Relays: []config.Member{member(1, 1), moved, rekeyed, member(4, 4)}})
		assert.Equal(t, address, d.peers[2].Address)
		assert.Equal(t, "relay-3:9063", d.peers[3].Address)
		assert.Len(t, d.Peers(), 3)
	}
}
