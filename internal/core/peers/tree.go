package peers

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Each region's followers hang below its voters in a tree, so that nobody's
// gossip grows with the roster. Two levels have room for 224 followers.
const (
	followersPerVoter    = 8
	followersPerFollower = 3
)

// Upstream returns the relay from which a follower normally pulls.
func Upstream(r *roster.Roster, follower roster.Member) roster.RelayID {
	voters, followers := r.Voters(follower.Region), r.Followers(follower.Region)
	place := slices.Index(followers, follower.ID)
	firstLevel := followersPerVoter * len(voters)
	if place < firstLevel {
		return voters[place%len(voters)]
	}
	return followers[(place-firstLevel)/followersPerFollower]
}
